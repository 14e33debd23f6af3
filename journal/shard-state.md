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
until they have echoed it: peers enter the index as their heartbeats arrive. A successor made that pass [in advance](failover.md#a-faster-failover) until [the tables became flat](flat-tables.md#the-standby).

## Retention across leaders
Holdings must outlast 5 minutes of silence, and a heartbeat that changes nothing is not logged. Each new leader therefore restarted the 330 s of every record, and a shard whose terms were all shorter
never removed one. I saw it in [the heap after a change of leader](saturation-detector.md#the-heap-after-a-change-of-leader).

My first plan was a replicated clock alone, with no write for any source. It cannot work: a server that was acknowledged just before the election and one that left an hour earlier have
the same log. Something must tell them apart before the acknowledgement, so the options differ in how rarely it is written. Only the last was built.

| Option | Added log traffic | Verdict |
|---|---|---|
| Wall-clock time in each record | As in the third row | A clock step ends retention early |
| Mark a source once it is silent, and clear the mark when it returns | A record for each departure and return, always | Doubles the writes of a mass departure |
| Replicated leader time in each record, refreshed every minute | 8 bytes in every report, and a record a minute for each idle source, always | The tightest bound, 390 s, but a stable shard pays for it |
| A Bloom filter of the sources heard, logged periodically | The filter | Unsound: it omits those heard after the last filter of a term |
| **An epoch that ends only at an election, and only after 330 s** (bbe0501) | After such an election: 18 bytes a second for 330 s, and one record for each source that reports no change. None under a stable leader | Chosen. The epoch's number takes 6 spare bits of the record's flags |

The bound is three retention periods: an epoch can last almost two, and the next must last one. One election after a long term still doubles the records for 330 s, as before.

A second leak was behind the first. An inherited lease got a full 32 s from each leader, and a source with a lease is not removed, so terms under 32 s still kept it.
An inherited lease now counts from no later than 47 s after its source was last heard, when the source itself has reclaimed the budget. A dead viewer's lease on a live source still needs a term of 32 s;
the source's slots bound those.

The most source records of one shard in virtual time, with 100 sources a second that report once and leave:

| Terms | Before: first 30 minutes, second 30 | After |
|---|---|---|
| No election | 33,000, 33,000 | 33,000, 33,000 |
| 10 s | 180,000, 360,000 | 66,000, 66,000 |
| 60 s | 180,000, 360,000 | 69,000, 69,000 |
| 300 s | 180,000, 360,000 | 93,000, 93,000 |

Seeds 1 to 300 of `fault-base` had no violation, but they last 170 s and never end an epoch. So I also ran `lab faults` on a variant of `long-silence`: 60 viewers, 1,200 s, a tracker killed for 5 s
every 45 s, and half of the sources paused for 294 s at 480 and 800 s. Seeds 1 to 100 had no violation in 131,829 audits. Without the rewrite of an idle source's record, all of 5 seeds failed.
`ShardRetentionTest` fails with that defect, without the inherited silence, without the bound on leases, and with a silence that is 5 s too long. [A later run on real trackers](retention-check.md#a-gap-in-the-faults) crossed the ends of two epochs.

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

## Heap accounting

A departed source's record is removed after 330 s under a stable leader, and within about 990 s of time with a leader however often it changes. Size the heap for
up to three times the departed sources of a stable shard. A new leader counts up to 32 s again for the leases that it inherits, so however often it changes, a dead viewer's slot is freed within about 100 s of time with a leader.

A peer may register 2,048 titles and 8,192 ranges with a shard. Peers with over 256 ranges have a rate each and one together, beyond which they get `OVERLOADED`, the most frequent and the largest first.
A shard's share of the heap is [what the other parts leave](heap-budget.md), over the tracker's replicas. During `shard grow`, and for about 400 s after it, the earlier shards get more, since they still hold the records of the titles that have moved. Double the shards before they are 60% full.
A leader counts 1,150 bytes for a member, 240 for a lease, 160 for a range, 512 for an indexed title, 8 for each of a peer's former viewers beyond 64, and its counts of copies:

| State, of the share | Effect |
|---|---|
| 47.5%; 50% | New members without a demand, such as dormant peers, get `OVERLOADED`; exchanges without a demand add no range |
| 55% | Dormant peers are [evicted](bugs/dormant-blocks-joins.md) |
| 66.5%; 70%, not counting up to 20% of dormant peers | New viewers get `OVERLOADED`; further ranges stay unacknowledged, and only servers are leased |

A peer with an unacknowledged range is not listed. Servers are refused only [for the size of their titles](bugs/server-titles-heap.md).

A shard remembers a peer's last 64 viewers, and 8,192 more within 1/32 of its heap.
