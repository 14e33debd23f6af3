# Distributing maps

## Problem

A delta is up to 144 MB. Every tracker must serve it within seconds, it must not delay Raft heartbeats, and no crash may expose a partial or older map.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Deltas in the control group's log | 144 MB of entries queue ahead of heartbeats, and every log snapshot would carry the map |
| Each tracker follows the upstream server itself | Tags have no order and patches name no base, so trackers could not agree on version numbers. 1 GB would be parsed once for each tracker |
| Commit first, then trackers pull from the publisher | If the publisher dies, the committed version exists nowhere |
| **Store on a majority, then commit a tag by compare-and-set** | Chosen. The log carries about 20 bytes a version |

Trackers decode a candidate *before* the commit, in parallel, so activation is a rename. A snapshot is a delta from the empty map, which leaves one format and one decoder.

## Cases that shaped it

- **Two candidates for one number.** A failed publisher leaves a staged file behind. The committed tag therefore has a random id, and a delta names its parent's id.
- **Retries.** The admin client moves to another tracker after a lost response, and a JSON patch is not idempotent. The version header records the request's id, and a retry returns that version.
- **No control group.** A shard's new leader may need a version that it lacks while the control group is down. Any tracker's *active* version is committed, so trackers also probe a random peer each second.
- **An unresponsive peer.** Fetching and activation are on separate threads, so that a probe's 5 s timeout cannot hold up a staged version.
- **A deposed follower.** The old control leader may still hold older upstream data. It publishes only if the source is still what it last saw, so it cannot overwrite its successor.
- **Tags that lie.** A patch need not change the cost map's tag. Quoting such a tag on reconnect would skip the missed patches for good, so a tag that was seen with two contents is never quoted.
- **Feeds as layers.** Folding a feed into the matrix would lose it at the operator's next full push, and lose the operator's range to scale into. A version stores the operator's maps and each feed apart,
  at the price of a second copy of the columns that feeds touch.
- **Slow readers.** A response holds its version in memory. An update stream has no queue but sends the difference from what it last sent, and readers of a fifth distinct version disconnect the oldest.
- **All copies lost.** The committed tag would then block every later update, so `map push --as-version` publishes a snapshot that needs no parent.

## Checks at full size

One cluster of three followed another over an update stream; the first 1 GB copy took 23 s. Eight full cost replacements each had one SIGKILL: of an upstream tracker while it wrote or had staged the candidate,
and of the upstream or a follower during the stream. Each push made exactly one version, and 15,641 samples of three columns from all six trackers showed no mixed map and no falling version.

The protocol keeps maps away from Raft, but the collector does not: a new version is 144 MB of young objects that all survive. With a heap that grew and shrank on demand, the first full push gave G1 pauses of
463 and 516 ms, and leaders lost their leases. With `-Xms2g -XX:+AlwaysPreTouch`, two runs had no pause above 100 ms and no lost lease. List p99 still reached 60 and 85 ms for 5 s during an update, on a busy machine;
the cause was not isolated. Not tried: columns outside the heap, and ZGC.

## Known limits

The majority is that of the members at the time of the update. Maps are not part of a membership change, so a joining tracker fetches by itself, within seconds; do not remove a majority of the trackers before their replacements show the map version.
Two updates of one source that overlap in time conflict, even if they touch different costs.
