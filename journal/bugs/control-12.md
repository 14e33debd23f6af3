# control-12: a tracker whose disk hangs stays a ready voter

Status: fixed

**Found** by a model testing the control group. With one disk hung for 40 s, `status` exited with 0, so another tracker was restarted. It waited for the hung voter, and 5 of 7 groups had no leader 45 s later.

**Cause.** Only a failed write quarantined a replica, and this write never returned.

**Fix.** A write of the [disk probe](control-9.md) that takes over 10 s makes the tracker not ready, and its replicas are fenced 15 s later. The probe has its own thread, and needs none of JRaft's locks, which the hung writes hold.

**Two more triggers,** from a model testing membership.
- After an election, a vote's write hung under JRaft's lock, and the tracker's report waited for that lock. The failure was never reported, and the tracker kept its shards. A replica's status now takes no such lock;
  `DiskFaultTest.statusDoesNotWaitForHungWrite` failed before.
- `map push` blocked on the hung tracker for over 120 s. Map changes now get 503 there, so the command tries the next. `DiskFailureTest` checks that for a failed probe.

**Cost.** Until the fencing, up to 27 s after the hang, a restart of another tracker is still [K12](K12.md); `status` warns from 12 s on.

**Tests.** `DiskProbeTest`. `VoterPlannerTest.replicaOnFailedDiskIsFenced` fails if the report is ignored. The reproduction passes (2 runs).
