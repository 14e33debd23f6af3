# reused-id-holdings: a peer is listed for content that it lacks

Status: open

Recorded as a limit of [pass binding](../pass-binding.md), and reproduced on real processes by a model. A cluster was founded again with the same keys, another title got id 0, and a running viewer that had cached the first was listed for it.

**Cause.** A report of holdings names title ids, and not their content.

**Effect.** That peer answers 403, so a viewer loses one attempt and gets no wrong byte. A restore skips ids, which makes a reuse rare.

**Fix, for viewers that reach the trackers first.** An authentic pass for an id that the catalogue lacks proves a lost history. The tracker that sees one reserves that id, as for a follower's report, and the next registration also skips the gap that follows a loss. One playing viewer so protects the ids in every cache. Passes reserve [only the lower half](pass-exhausts-ids.md) of the ids. It costs one MAC for a pass with a higher unknown id.

| Option | Why not |
|---|---|
| Reserve the ids in holdings | Any viewer could then use up all ids |
| Drop an id's holdings when it is registered | The viewer reports them again after its next restart |
| A content tag for each holding | The complete fix. Not built: 6 more bytes for each title in datagrams, shard records and every peer's table, since the id may be registered after the report. Released viewers would send none |

**Open.** If the id is assigned before any follower or playing viewer of the lost cluster reaches the new one, a peer that has only cached the earlier title is listed.

**Tests.** `UsedTitleIdTest` and `restore/peer_is_listed_for_reused_id`. `restore/peer_is_listed_for_reused_cached_id` is the expected failure.
