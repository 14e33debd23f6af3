# The replicated state is a key-value table; only the leader has an index

## Problem
A leader must see its own uncommitted reservations, or two lists in one batch take the same slot. Followers must be able to take
over within 1.5 s. And every change is applied on three replicas, so the cost of applying counts three times.

## Options (compared by reasoning; only the last was built)
1. **Decide, log, then apply to one full state on every replica,** with tentative reservations in an overlay. Every read in ranking
   consults two structures, and followers maintain a ranking index that they never search.
2. **Apply at once, with an undo log or versioned collections** for a lost election. The rollback path is large and rarely run.
3. **Log the exchanges themselves and rank on every replica.** Three times the ranking, and ranking must be deterministic across versions.
4. **Two states.** All replicas hold opaque records by key. The leader builds a working state from them when its term starts, changes
   it as it decides, and emits the changed records. When the term ends, it drops the working state.

## Choice
Option 4. Nothing is ever rolled back. A follower's apply is one hash lookup and a copy, on a thread that serves no datagrams.
A snapshot is the same format as a batch. Ranking can change between releases without touching the stored format. The simulator needs
one table for each shard, not three.

The costs: a leader holds its members twice; a heartbeat rewrites the peer's whole record (about 40 bytes) where a delta would be
about 24 (a server's record, which is large, is patched: see [tracker-speed.md](tracker-speed.md#a-new-title)); and a takeover starts with one pass over the table. That pass builds no ranking index, because a new leader may list nobody
until they have echoed it: peers enter the index as their heartbeats arrive.

## The holder index
Ranking needs "the nearest free holder of piece p" in a swarm of up to a million, while every holder's range advances every 4 s.

| Option | Problem |
|---|---|
| Lists by (location, position) at group, metro, ISP and world level | Each heartbeat moves a holder in four lists |
| The same with coarse position buckets | In a premiere nearly everyone is in one bucket, and the free holders are mostly behind the viewer, so a bounded scan misses the few that qualify |
| Sort by position minus time, which is constant for a playing peer | Wrong for paused peers and cached titles |
| **A trie on location only, with packed ranges in the leaves and range bounds in the nodes** | Chosen: a heartbeat is two stores, and the bounds prune the premiere case exactly |

Only peers with a free slot are in the trie, so a saturated swarm is a small one. Silent peers are removed by the search that meets
them, so no timer runs for each peer.
