# reused-id-holdings: a peer is listed for content that it lacks

Status: open

Recorded as a limit of [pass binding](../pass-binding.md), and reproduced on real processes by a model. A cluster was founded again with the same keys, another title got id 0, and a running viewer that had cached the first was listed for it.

**Cause.** A report of holdings names title ids, and not their content.

**Effect.** That peer answers 403, so a viewer loses one attempt and gets no wrong byte. A restore skips ids, which makes a reuse rare.

**No fix yet.** It needs a content tag for each title in the holdings' wire format and in the shards' records.

**Test.** `restore/peer_is_listed_for_reused_id`, an expected failure.
