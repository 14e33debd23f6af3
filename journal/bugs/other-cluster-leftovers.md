# other-cluster-leftovers: leftover trackers stop a new cluster that has another `cluster_id`

Status: fixed

The lead was that leftover trackers with a quorum take over a deliberately new cluster. With the same `cluster_id` and keys they do, and must: the disks and messages are those of [control-1](control-1.md), and nothing is lost.
So a new cluster needs another `cluster_id`. I tried that on five processes, and it reported "founded twice" and refused every write.

**Cause.** A connection compared the founding ids before the cluster ids. The caller also took the refusal for that of a member with an empty disk.

**Fix.** A hello that names another cluster is refused as such, at both ends.

**Test.** `TransportTest.anotherClusterIsNoSecondFounding` fails without the fix. On real processes, the new cluster now stays ready, accepts a map, and gets none of the leftovers' titles.
