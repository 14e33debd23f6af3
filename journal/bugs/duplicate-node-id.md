# duplicate-node-id: a second process with a running tracker's id joins the cluster

Status: fixed

**Found** by a model following the runbook. Started with node 3's id and other addresses, the process rewrote that node's entry in turn with the real one: 57 control revisions in about 15 s.
`status` named either address, and always said "ready".

**Cause.** Any difference between a tracker's configuration and the layout counted as a change of address.

**Fix.** Such a tracker first asks the members which process they reach under its id (`DuplicateIdDetector`). If that is another, it is not ready, logs why, and neither announces itself nor starts the layout's replicas.
Once the other stops, it counts as that tracker on a new address with an empty disk.

**Cost.** A tracker whose addresses have changed starts its replicas up to 2.5 s later.

**Test.** `NodeAnnouncerTest.secondProcessOwnsNodeIdOnlyOnceFirstIsGone` fails without the check. On processes, the same 15 s had no revision.
