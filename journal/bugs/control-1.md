# control-1: emptied founders found a second cluster

Status: open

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

- Both catalogues begin at title id 0, and an id is in file names and signed records. Now founders that all share one zone start at a random id below 2^19. Only those can all be emptied by the loss of one zone.
  That is the reproduction's setup, and the only one within the promise to survive a zone: otherwise three failure domains must lose their disks at once.
  Random ids for every founding would help there too. I left those at 0 because both releases start there, and the lab and most reproductions rely on it.
- The caller may be a leftover from before a restore. Now it needs a quorum and a proper superset of the members, and a restored cluster never yields.

**A wrong guess.** I expected the first cluster to have a leader. If its trackers have restarted too, they wait for an answer from every voter, which the founding ids prevent. A refusal by another founding now counts
as the answer of an empty disk.

**Open.** The clusters stay apart, and the repair by hand discards the second's writes, in these cases:

- It accepted a map, a policy lever, a split or a change of members. Those have no order relative to the first cluster's writes. A merge of the subjects that only one side wrote was not built.
- Both wrote to one title name, or used one id. With n titles in both together, random ids collide with a probability of about n / 524,288. With founders in several zones or none, both start at 0.
- The first cluster has no control quorum.

**Cost.** A cluster founded in one zone leaves up to half of its 1,048,576 title ids unused. A leftover tracker from before a restore stops the restored cluster's writes until 10 s after it is stopped.

**Tests.** `TransportTest.establishedConnectionEndsOnceFoundingIdsDiffer` and `MembershipFaultTest.secondFoundingIsReportedAndRefusesWrites` fail if ids are not compared.
`MembershipFaultTest.secondFoundingRejoinsFirstWithItsTitles` fails without the merge. `SecondFoundingTest` has the refusals, and expected failures for a policy lever and for founders without a common zone.
The reproduction passes in 4 of 4 runs of each variant.
