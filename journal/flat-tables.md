# A shard's state in flat tables

## Problem
A member was eleven objects with public fields, which classes in ten cyclic packages wrote. A leader held its members twice, and so did its successor. Three rounds of
[tuning](tracker-speed.md) had gained nothing, and a synthetic flat shard suggested that the layout would halve the shard's logic. The budget for 400,000 viewers a core is about 5 µs an exchange.

**Memory fell to 43%, and young pauses to about a fifth. CPU fell by only about 5%, and a takeover takes longer than a standby's did.**

## How it was measured
`tools/benchmark-shard` records the calls to one simulated leader, and replays them on that shard alone, in groups of 64, without cryptography or I/O. `shard-sample` is one of the 12 shards of `steady`:
167,000 viewers and 3,000 servers. For `homes`, it is the first shard of `homes-sample`, with 66,000 members. Clients and senders are the simulator's, and the shard is the product's.

The host had 32 vCPUs of an Intel Xeon, all busy with other work. A dependent load took 7 ns within 1 MB, and **150 ns from 16 MB on**, so its last-level cache of 300 MB hid nothing. Independent loads took 15 ns each.
One build's time varied from 7.5 to 10.8 µs with the host's load. Each gain below is therefore of one pair of builds that took turns on one thread, in two class loaders, batch by batch.

## Design
- A member, a lease and a trie node are each the index of a row in an int array. A member has 456 bytes. Lists (ranges, histories, leaves) are blocks of one long array.
- A row is divided into segments, and each segment's columns are private constants of one class. `ArchitectureTest` checks that, the layers of packages, and that no class writes another's fields.
- Indexes are reused. Leases pin their members, and everything else that may outlive a row keeps its generation too: timers, claims, candidates.
- Times take 32 bits, relative to a base that moves every 12 days. Slot counts are bit-sliced, so an idle source stores none.
- State that few members have (reputations, claims, failed pairs) stays in objects, behind a flag in the row.
- A replica's records lie in one array for each length, with an index of 8-byte slots. Their format is unchanged.

## Equivalence
A digest covers every reply, notice and log record. The commit before the conversion (9b9b91af) changed the order in which a new leader loads records, so it is the reference, with hints turned on in both.

| Runs | Equal digests |
|---|---|
| The two traces: 167,000 viewers for 180 s, and `homes` for 330 s | Both, after each step below |
| `fault-base`, seeds 1 to 60 | 59 |
| The same with routers and returning devices, 24 seeds | 24 |
| That for 800 s with copies, so that records expire and indexes are reused, 8 seeds | 8 |

Seed 53 moves prefixes during a crowd, and then picks another holder of the same group. A leaf that splits now sorts its holders by their current keys, not by those of their insertion; I took that for the cause without isolating it.
Twice, digests differed everywhere or in a third of the seeds. Both times the two builds had different runtimes.

The checker found no violation in seeds 700,001 to 700,400 of `fault-base`, before the conversion or after it. Nor did it in 1,200 further seeds at 4918b596, or in 40 of the runs of 800 s.

## Results

| `shard-sample` | Objects | Flat |
|---|---|---|
| Leader; successor's standby; each replica's table, MB | 227; 162; 59 | 171; none; 24 |
| **All three replicas, bytes a viewer** | **3,380** | **1,450** |
| The same for `homes`, bytes a member | 3,420 | 1,480 |
| Young pauses in the middle of the replay, ms | 35 to 111 | 5 to 24, and 5 to 9 once the joins are over |
| Allocated for an exchange, bytes | 1,250 | 495 |
| Exchange; timers, µs an exchange | 7.9; 0.46 | 7.5; 0.40 |
| The same for `homes` | 7.6; 0.78 | 7.7; 0.58 |
| Snapshot, ms | 27 to 42 | 17 to 25 |
| Takeover without a standby, warm; a JVM's first, ms | 230 to 710; 310 to 620 | 150 to 220; 360 to 580 |
| Takeover from a standby, ms | 26 | |

The memory on the left is from before hints and relays, which added 33 MB to the leader. Times are of the same trace, with hints: 17,750 exchanges a second, 46% of them lists.
What is still allocated is almost all the reply's records. They die young, and a reusable writer was not built.

## Each step

| Change | Commit | Gain by itself |
|---|---|---|
| Records in arrays by length | 9b9b91af | 59 to 24 MB a replica. Applying takes 0.3 µs an exchange; no gain was shown |
| Rows in pages of 1,024 | 265957ce | Leader 260 to 160 MB. **10% slower** |
| Price a window without positioning it | dcd54fe9 | 4% |
| One array in place of pages | b8ca66af | 10%, for 11 MB of slack and a copy, whose pause was not timed, when a table grows by a quarter |
| Number the ids before a takeover touches rows | cd0378ee | About 200 to 160 ms |

## What failed
My guess was that cache misses were the cost. The profile suggests about a third of it. An exchange makes 680 reads and writes of rows, 1.7 searches, and scans 54 ranges, of which it scores 9 and visits 1.2.
No method has over 7% of the profile.

| Tried | Result |
|---|---|
| Prefetch every lease, the swarm, its candidates and each source's sender | 0.3%. A line fetched in advance still costs 15 ns, and many are not needed. 8c873282, removed by dad10a93 |
| Scan a leaf without branches, and fetch its costs together | 1%; the same two commits |
| Cache a request's peer score, and scan short holdings without a binary search | 0.6%. "Cache a request's peer score", removed by the next commit |
| Pages of 8,192 rows | None, and 28 MB of humongous regions' waste |
| The row's length as a constant; no bounds checks, through `Unsafe`; forced inlining; the parallel collector | None |

One-byte scores were not built. Reading costs is 6 to 8% of the profile, a smaller matrix would still miss this host's cache, and it would change replies.

## The standby
A flat standby would take about 120 MB, which makes 64% of the earlier memory instead of 43%, and it cost the successor 0.75 µs an exchange. It was removed, so a shard of 167,000 viewers starts its term
about 140 ms later than from a standby. `JitWarmUp` now compiles the loader; that was not timed. Two ways back were not built:

- A standby of only the durable segments, in a table of their own: about 43 MB.
- Filling the tables during the election, when the follower's table stands still. It needs the code that unloads a record again.

## Distance to the budget
A shard's logic and its three tables take about 8.7 µs an exchange on this host, or 1.85 cores for 2M viewers, against a budget of 5 µs. Searches are a third of that, and choosing and writing a list another quarter.
A refresh searches even when its viewer has a near peer, since the second choice sets the lease's price and lead: 22% of the profile. Doing less there is the next lever, and it trades against delivery cost.
