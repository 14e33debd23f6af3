# memory-rollback: a rollback of trackers with their memory lets a lost request overwrite later writes

Status: open

Found by a model reading [the design of the write headers](../write-headers.md). If all virtual machines return to a snapshot that includes memory, the leader's term goes on and reuses its positions.
A delayed request from the lost history was then accepted once the new history had reached its base, and could undo a write in between.

The processes resume in a state that they really had, so nothing in them shows the rollback. But clients choose request ids, and the table stores those.

**Fix.** `WriteBases` mixes 16 bits of a hash of the last admin write's revision and request id into the base. A tracker recomputes them from the subjects' claims. If the new history has another write at or before the base, they differ, and the request gets 409.

| Option | Why not |
|---|---|
| Start a term when the wall clock jumps | The clock is rolled back too, and is corrected only later, if at all |
| A term, or a slot in a ring, for each admin write | Writes through different trackers would conflict on the ring's head, and a bulk publication would expire every base within seconds |
| Refuse a base whose tag cannot be recomputed | Eight quick writes to one subject would fail every other request in flight |

**Cost.** No new data for a write. Bases are tagged only once no member runs 92c502a9, which the control leader records in one key; plain positions stay valid.
A lost base passes with a probability of 2^-16. Where the tag cannot be recomputed, a foreign base is told by 36 bits instead of 52.

**What remains open.**
- A subject keeps 8 claims. If one has had 8 writes since the base, the tag is unknown and the base is accepted. The expected failure is `WriteBasesTest.baseOfALostHistoryIsUnknownAfterClaimsWereEvicted`.
- Trackers compare their copies by plain positions, so one that kept the lost history sees no fork. The base of `node recover` is a plain position too. Sending the tag with each fetch was not tried. The expected failure is `TermHistoryTest.positionOfALostHistoryIsUnknownAfterARollbackWithinATerm`.

Reboot the machines after such a rollback, before they accept requests. That starts a term, and deletes the [watermarks](K12.md), which a restart would trust.

**Test.** `WriteBasesTest`, on tables. No virtual machine was rolled back.
