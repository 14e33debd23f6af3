# starved-survivor: after a zone's loss, a starved tracker replies late

Status: open

Found in runs with 2M viewers. A survivor has little headroom, and its shards have fewer trackers to move to. [starved-trackers.md](../starved-trackers.md) has what was changed and what remains.

**Test.** `LeaderPlacementTest.survivorThatIsStarvedAfterAFailoverRepliesWithinThreeSeconds` is an expected failure. It counts every need without a reply in 3 s, also one with a time to return.
`sim` moves no shard for load, so the test starves both survivors.
