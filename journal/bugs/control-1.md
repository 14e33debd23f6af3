# control-1: emptied founders found a second cluster

Status: open

**Found** by a model testing the control group. Trackers 1 to 3 founded the cluster, 4 and 5 joined, and the founders then restarted with empty disks while cut off.
They founded a new cluster, and acknowledged a title under an id in use. After the partition both halves reported ready, and id 0 named two titles.

**Cause.** Nothing identified a founding. The two histories had the same terms, indexes and revisions, so Raft and the control copies took one's entries for the other's.

**Fixed: the silent merge.** The first control leader commits a random founding id. Connections carry it in a keepalive frame, which earlier releases ignore, and close if the ids differ.
A cluster that is called by another founding reports that in `HEALTH`, and refuses writes. The first cluster loses nothing. I followed the runbook's repair once on five processes:
they were ready 11 s after the restart, with all of the first cluster's titles and its map.

**Open: writes before the first contact.** They are acknowledged, and discarded by the repair. Up to that contact, the founders have the same files, configuration and messages as at a first start,
in which they must accept writes. So no rule on them alone can refuse in one case only.

| Option | Why not |
|---|---|
| An explicit founding command | It would close the bug, but every documented installation and restore would stop working until changed. It is the remaining candidate |
| Merge the two catalogues | Both begin at title id 0, and an id is in file names and signed records |
| Let the newer cluster discard itself | The caller may be a leftover from before a restore, and the newer cluster the real one |
| A marker outside `data_directory` | It is lost with the machine |

**Cost.** A leftover tracker from before a restore stops the restored cluster's writes until 10 s after it is stopped.

**Tests.** `TransportTest.establishedConnectionEndsOnceFoundingIdsDiffer` and `MembershipFaultTest.secondFoundingIsReportedAndRefusesWrites` fail if ids are not compared.
`MembershipFaultTest` has the expected failure. The reproduction still fails, because of that one write.
