# members-5: a tracker with a hung disk keeps its shards

Status: fixed

**Found** by a model testing the membership fixes. If an election fell into the first 10 s of the hang, the tracker was unreachable but still led, and was never fenced there.

**Cause.** A vote's write hung under JRaft's lock, and the tracker's report waited for that lock, so the failure of [control-12](control-12.md) was never reported.

**Fix.** A replica's status reads the voters without that lock, through one more private member of JRaft.

**Tests.** `DiskFaultTest.statusDoesNotWaitForHungWrite` failed before. The reproduction passes in 3 of 3 runs.
