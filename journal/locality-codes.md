# Locality codes

## Problem

Ranking keeps the holders of a title in a radix trie, and hot titles are split along prefixes of the same key. Both need each metro and each ISP to be exactly one prefix.
An ALTO map has no hierarchy: PID names are opaque, and costs may have any unit, jitter, asymmetry and gaps. A change of any code makes every shard re-index its holders,
so codes must survive ordinary cost updates. They are recomputed for each version, inside a 1 s budget, over 36 million costs.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Parse `ISP:METRO:GROUP` names | Real servers name PIDs freely, and names can disagree with costs |
| The single-linkage dendrogram itself | It is a chain within each tier: 20 groups take up to 19 bits, and any jitter reorders it |
| Round links to fixed classes, such as powers of 4 | Depends on the unit. With 20% jitter, a tier near a boundary falls into two classes |
| Classes at the gaps between sorted links | Continuous costs, such as delays, have no gaps and give a flat hierarchy. One ISP's costs would move the classes of all others |
| **Divide each cluster at every link within a factor of its longest** | Chosen: independent of the unit, and local to the cluster |

## Details that matter

- **The factor is 1.75.** Jitter of 20% spreads one tier over a ratio of 1.2 / 0.8 = 1.5, and the closest reference tiers are 8 / 3.6 = 2.2 apart.
  Ordinal maps use 1.1, because the ranks 3 and 4 are different tiers. A numerical map with tiers 1, 2, 3, 4 merges the upper two; costs still rank correctly, but splits follow metros and not ISPs.
- **A link is the higher of its two directions.** With the lower, one server PID that is cheap for everyone joins all ISPs into one cluster.
- **Prim's algorithm gives the clusters for free.** Each single-linkage cluster is contiguous in its visit order, so there is no union-find and no tree.
- **The reverse cost is read only when the forward one improves a link.** The forward cost is contiguous in memory and the reverse is a cache miss, so this avoids nearly all of 18 million misses.
- **Siblings are ordered by their lowest PID and halved by group count.** The order of merges, which jitter decides, has no effect on a code.
- **The group of unmapped addresses is a sibling of the ISPs.** As a cluster at infinite distance it would take the first bit for itself, and the first split of a title would separate nobody.

Groups deeper than 32 bits share a code. `LocalityCodesTest` checks the prefix property and stability under new jitter on random topologies.

## Stateless codes were not stable enough

I assumed that tolerance to jitter was enough. The `cost-change` scenario on real trackers (40,000 viewers) showed otherwise: it multiplies the largest ISP's costs by 0.5 to 2 for each pair of metros,
the tiers then overlap, and thousands of codes can change. List p99 went from 25 ms to about 4.4 s and stayed there for the remaining 30 s of the run. New codes move the viewers of split titles to other partitions, which is the likely cause.

A version with the same PIDs now keeps its predecessor's codes while they fit. Fit is the cost of the groups in search order, weighted by 1/rank, over 64 viewers, with the old codes relative to fresh ones:

| Change | 100 groups | 300 | 6,000 | Codes that would change at 6,000 |
|---|---|---|---|---|
| Largest ISP repriced by 0.5 to 2 | 1.000 | 0.998 | 0.999 | 1,435 |
| Repriced by 0.25 to 4 | 1.009 | 1.010 | 0.990 | 5,925 |
| Flat costs replaced by real ones | 1.206 | 1.073 | 1.096 | 5,939 |
| Groups permuted | 2.156 | 1.703 | 1.788 | 6,000 |

So fresh codes gain nothing after a repricing. My first threshold, 1.15, kept the meaningless codes of a flat map; it is 1.05. Averaging logarithms separated the cases only slightly better.
Codes now depend on history, so the publisher computes them once and they travel with the version.
In two later runs p99 was back under 30 ms within 10 s of the update. A cap on datagram reads was fixed in between, so that gain cannot be credited to this change alone.

## Adding and removing PIDs

Removing one PID of 6,000 changed 638 codes, because siblings are halved by group count. The remaining PIDs now keep their codes, subject to the same test of fit, and an added PID takes the next free code after
its nearest old PID. That holds only if it is as close to that PID as that PID's other neighbours are. Otherwise a new ISP would be scattered over the old ones, and 64 sampled viewers would not notice.

Any change of locations made a shard re-index each swarm on its next use. I had assumed that this spread the work, but the large swarms, which have most holders, are all used within the first batch.
A holder now moves at its next heartbeat. Until then a search meets it at its old key, and looks up its new group, which a version beside the stored group asks for. So costs are right at once,
and only the search order is stale, for up to 5 s.

One shard with 170,000 viewers, 3,000 servers and 500,000 prefixes, without I/O, in 20 ms batches; four changes each, with 638 changed codes:

| | Longest batch, ms | Mean batch over the next 4 s, ms | Steady mean, ms |
|---|---|---|---|
| Each swarm at once | 83, 77, 97, 104 | 3.4 to 3.9 | 2.6 to 3.0 |
| Each holder at its heartbeat | 9, 7, 6, 7 | 2.7 to 2.9 | 1.5 to 1.9 |

The second build also had cheaper heartbeats, which explains the steady means. With no changed code, its longest batches were 7 to 10 ms, so stable codes do not shorten the stall; they only keep viewers in their partitions.
