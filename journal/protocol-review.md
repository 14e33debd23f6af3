# Review of the source and viewer logic

## Problem
`com.sowatch.source` and `com.sowatch.client.logic` were written in one pass, with no test, and every runtime depends on
them. They were checked independently in three ways: reading against the shard and the promises,
seeded random faults on real shards and agents (`RandomFaultTest`), and a Spin model (`model/`).

## Bugs
Each test below was also run with its fix reverted, and failed.

| # | Bug | Found by | Fix | Test |
|---|---|---|---|---|
| 1 | **Slots.** A source reclaims a silent shard's slots and offers them elsewhere. The shard returns with an inherited lease still charged; the source copied that count into its lease limit, so the lease could be renewed on a slot that had moved | Reading; the model reproduces it (`NO_OWNERSHIP_CHECK`) | A share's lease limit is its *owned* count, which grows only into slots that no other shard reserves | `forbidsRenewalOfInheritedLeasesWhoseSlotsWereReclaimed` |
| 2 | **Slots.** The fix for 1 let a restarted source own slots for the first shard to answer, before the others had reported their leases | The model, in 28 steps (`NO_OWNERSHIP_HOLD`) | Ownership does not grow during the restart hold | `forbidsRenewalOfLeasesThatExceedSlotsAfterRestart` |
| 3 | **Blame.** The source of the last segment of a corrupt stitched piece was released while only suspected. The later accusation was ignored as unassigned, and the source was listed again | Reading | The shard remembers each viewer's last released source | `stitchedPieceBlamesOnlyCorruptLastSegmentAndShardCountsIt` |
| 4 | **Liveness.** After `leave`, playing the same title opened no link, so the viewer never got a list | Reading | `leave` clears the title | `viewerRejoinsSameTitleAfterLeaving` |
| 5 | **Liveness.** A cache with more titles than a shard accepts made every exchange `INVALID`, list requests included | Reading | A viewer shares its 128 most recent titles | `peerWithHugeCacheRegistersAndPlays` |
| 6 | **Liveness.** Next to a busy shard, a quiet shard's share of a server's idle slots rounded to 0. Demand is counted in grants, so it could not grow | Reading | A server gives each shard one idle slot first | `idleShardKeepsOneSlotBesideBusyShard` |
| 7 | **Liveness.** Superseding an exchange reset the search for the leader, so a viewer with frequent new needs kept sending to a dead one | Reading | Only an answer resets the timeout count | `searchForLeaderContinuesAcrossSupersededExchanges` |
| 8 | **Liveness.** A failure still unreported to a dead shard made the viewer discard that source from the fallback shard's lists, and ask for repairs whenever its lease was merely busy | Reading | A pending failure filters only its own shard's lists | `unreportedFailureExcludesSourceOnlyFromListsOfItsShard` |
| 9 | **Load.** Each refused list request was followed at once by a heartbeat, which doubled the load of an overloaded shard | Reading | The heartbeat waits until it is due | `refusedListRequestAddsNoExchangeBeforeHeartbeatIsDue` |
| 10 | **Load.** Each redirected join sent a closing heartbeat, and so a log record, to the shard that the split was meant to relieve | Reading | A link that has only been refused closes silently | `redirectedJoinSendsOneExchangeToWrongShard` |
| 11 | **Load.** Above 500 ms of round trip, no sample was ever taken, so every exchange was sent at least three times | Reading | Every answer is a sample, capped at twice the timeout | `timeoutAdaptsToLongRoundTrip` |
| 12 | **Load.** A reader with a two-piece window looked idle at each heartbeat, so it gave up its lease and took a new one | Reading | The piece after the window counts as demand for 20 s past its turn | `readerWithShortWindowKeepsItsLease` |
| 13 | **Exception.** With 8 slots, transfers under replaced leases plus a new list exceeded `MAX_HELD_LEASE_COUNT`, and `poll` threw | Reading | New leases that do not fit are left unused | `heldLeasesFitInOneExchange` |
| 14 | **Exception.** Adding slots to a viewer without an upload port made every later `poll` throw | Reading | `setSlotCount` rejects it | `rejectsSlotsWithoutUploadPort` |
| 15 | **Corruption.** `addPieces` with a negative start changed the eviction order before it threw | Reading | Arguments are checked first | `invalidRangeChangesNothing` |

Bugs 1 and 2 need a viewer to claim a lease that has just lapsed, which an honest one does for about a second: its
exchange may be answered for 3 s, and the drift margin is 2 s. The random test is unlikely to hit that window. The model
lets any charged lease be renewed, so it does.

`RandomFaultTest` fails on the code as first written. With every fix but 2 and 6 it passed 3,000 seeds (69 s, one core
of a shared machine) and found nothing new. CI runs 50 seeds.

## Options and wrong guesses
- **Bug 1: cap the lease limit at the slots that no other shard reserves.** Rejected. When 10 fully leased slots in two
  shards are lowered to 5, it gives both a limit of 0 and moves ten viewers instead of five or six.
- **The first test for bug 2 passed without the fix.** It copied the model's one-slot trace, which the code masks with
  a rule that the model omits: limits shrink in proportion when leases exceed slots, and 1/2 rounds to 0. With two slots
  the code has the bug. Run every regression test against the old code.
- **Bug 3: hold the suspect's lease until the verdict.** Rejected. The shard would list the suspect again for an urgent
  refetch. Remembering one id costs 8 bytes a member.
- **Bug 6 for peers too.** Not done, and not measured. It would pin two of a three-slot peer's slots to cached titles
  while the title that it watches has a crowd.
- **Model size.** Messages are one latest and one delayed exchange per link, not channels, and leases are counts by age.
  One slot with every fault has 1.6M states; two slots with lowering but no other fault have 4.4M.
  Two slots with every fault did not finish: it was stopped at 11.6 GB after 11 minutes and 108M states, with no violation.

## Known gaps
- A shard remembers one released source per viewer, so a multi-slot viewer's late accusation can still be ignored.
- A restarted server ends its hold once every shard that it knows has confirmed. That assumes that some shard tells it
  of any shard that its earlier process knew.
- A stall does not move the turns of pieces whose jobs already exist, so the viewer's own count of late pieces can be high.
- The tests share one clock among all nodes, and the model has no drift.
