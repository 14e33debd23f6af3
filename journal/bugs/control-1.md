# control-1: emptied founders found a second cluster

Status: fixed

**Found** by a model testing the control group. Trackers 1 to 3 founded the cluster, 4 and 5 joined, and the founders then restarted with empty disks while cut off.
They founded a new cluster, and acknowledged a title under an id in use. After the partition both halves reported ready, and id 0 named two titles.

**Cause.** Nothing identified a founding. The two histories had the same terms, indexes and revisions, so Raft and the control copies took one's entries for the other's.

**Fixed: the silent merge.** The first control leader commits a random founding id. Connections carry it in a keepalive frame, which earlier releases ignore, and close if the ids differ.
A cluster that is called by another founding reports that in `HEALTH`, and refuses writes. The first cluster loses nothing. I followed the runbook's repair once on five processes:
they were ready 11 s after the restart, with all of the first cluster's titles and its map.

**Why a second founding is not prevented.** Up to the first contact, the founders have the same files, configuration and messages as at a first start, in which they must accept writes.

| Option | Why not |
|---|---|
| An explicit founding command | It would close the bug, but every documented installation and restore would stop working until changed |
| A delay before founding | A longer partition defeats it |
| A marker outside `data_directory` | It is lost with the machine |

**Fixed: titles that the second cluster acknowledged, and the repair by hand.** The first cluster's control leader seals the second's table, commits its titles under their ids, and only then tells its trackers to
set their data aside and rejoin (`FoundingMerger`). A first attempt had rejected this for two reasons:

- Both catalogues begin at title id 0, and an id is in file names and signed records. So founders that all shared one zone started at a random id below 2^19.
- The caller may be a leftover from before a restore. So it needed a quorum and a proper superset of the members, and a restored cluster never yields.

**A wrong guess.** I expected the first cluster to have a leader. If its trackers have restarted too, they wait for an answer from every voter, which the founding ids prevent. A refusal by another founding now counts
as the answer of an empty disk.

**Fixed: other writes, and several zones.** A reviewer called that merge fitted to its reproduction, and was right.

- Titles now go through the restore's code, which orders withdrawals, deletions and replacements by their times. That replaced the merge's own rules.
- Each guard key has the time of its write. For each lever and each map source, the later write wins.
- A rejoined tracker's old data has the form of a backup. It merges the maps from there (`DiscardedFoundings`), so no map crosses between foundings. The result gets a version above both.
- Founders with any zone start at a random id. The documented deployment sets zones.

**A failed attempt: merging without a quorum.** Unless the founders share a zone, they usually hold the control quorum. I let the member with the latest table seal the second cluster once all members answered,
and its trackers merge their table after rejoining. That passed the reproduction with three zones, but testers found four bugs in 15 minutes ([moves-2](moves-2.md), [moves-3](moves-3.md), [merge-1](merge-1.md), [merge-2](merge-2.md)), so I removed it.
The last has no fix: one stale table cannot tell a survivor from a removed tracker.

**Who else knows of the first founding.** Servers, account services and content directories do, and already make the second cluster skip the ids that they know. They cannot prevent the founding: they may be behind the same partition,
and they have the same evidence after a total loss, when a new cluster must accept writes.

**Fixed: the falling map version.** The maps can be merged only after the rejoin, since a version needs a majority of the members. Meanwhile the founders answered with versions 3, 0 and 1.
Viewers were safe, since they send the highest version that they have seen, but operators, backups and ALTO clients were not. The merge of the table now commits a minimum above both versions.
Reads of maps wait for it, and `/v1/maps/version` answers 503. Polled every 20 ms, all three founders then went from 3 to the merged version. `status` and the metrics still show what each node has loaded.
If no tracker merges the maps within 2 minutes, their copies count as lost, and the first cluster's map is served.

That wait stays: the first cluster's map would lack an acknowledged push and lower the version. With the founders killed in mid-merge, the version got 503 for 120 s while shards went on ranking.
Their map was merged 6 s after they returned.

**Fixed: shared title ids.** The second founding's title gets a new id, as a returned one does in [K7](K7.md), and servers rename its file. A follower that returns it meanwhile leads to the same id.
For 400 random histories, the merged names and states equalled those with disjoint ids. My first version left a name on an id without a file, if the second founding had itself renumbered the title; only the run with real servers showed that.

**Fixed: splits, nodes and shards.** I had assumed that they must be replayed after the rejoin. They are only intentions in the layout, so they commit in the merge's last transaction (`LayoutMerger`).
A tracker that joined only the second founding becomes a member, and is then told to rejoin. So the second's members need no longer be a subset: it suffices that most of its control group are the first's members, and not the reverse.
A tester found three gaps: [fork-2](fork-2.md), [fork-4](fork-4.md) and [fork-5](fork-5.md).

**Open.** The clusters stay apart, and the repair by hand discards the second's writes, in these cases:

| Case | Is a fix possible? |
|---|---|
| The first cluster has no control quorum | No: a survivor and a removed tracker with its old disk have the same table ([merge-2](merge-2.md)). Only the operator knows which cluster to keep |
| Each published other content under one name, and they have no title of it in common | No: a name gives one title, and neither client asked to replace the other's |
| The second was restored or recovered | No: that is also what a restored cluster looks like beside leftovers, and it must not yield to them |
| Most of the second's control group is on trackers that the first does not know or has removed | Not from the layouts: each cluster can then have a member in the other, and would seal it |

Founders without zones start at id 0, as programs written for both releases expect, so ids collide unless a server, an account service or a content directory reports the used ones first.
With zones and n titles in both together, the probability is about n / 524,288. One id cannot name both titles, so one acknowledged id changes.

Leftover trackers with a quorum accept writes until they reach a restored cluster. No fix is possible: until then they see only a partition, in which they must accept writes.
Likewise, only the wall clocks can order two writes that no message connects.

**Cost.** A cluster founded with zones leaves up to half of its 1,048,576 title ids unused. A leftover tracker from before a restore stops the restored cluster's writes until 10 s after it is stopped.
Clock skew can reverse two writes to one subject. A map source is one subject, so a later patch on one side discards a push on the other. A renumbered title's viewers must open it again.
A merged split has at most as many partitions as the first cluster had shards, and all splits are divided anew. A tracker that the second founding added and removed again stops writes while it runs.

**Fixed by removing the cause.** The first table's objection to a founding command was the upgrade step, which costs less than these losses. Only [`cluster init`](../explicit-founding.md) founds a cluster now, and all the merging above is deleted.

**Tests.** `ClusterInitTest.emptiedFoundersAcknowledgeNothingAndRejoinTheirCluster` has the faults of the former expected failure `foundingsWithoutZonesOrQuorumKeepBothTitles`.
`TransportTest.establishedConnectionEndsOnceFoundingIdsDiffer` fails if ids are not compared.
