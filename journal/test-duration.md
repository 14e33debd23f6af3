# The duration of `.ci/run` on two cores

All runs used two vCPUs of a 32-vCPU guest that was busy with other work, which makes them slower than on a quiet machine. Single runs.

The sequential script took 15 min 31 s and 1,205 CPU-seconds; about a minute of that was a hung test and other work on the same vCPUs. Style and model checks took 70 s,
compilation about 140 s, simulations about 100 s, and tests of real processes most of the rest. Those wait for leases and heartbeats, so a third of the CPU time was idle.

| Change | Gain |
|---|---|
| C1 and the serial collector for Maven, the test compiler and the test JVMs, except simulations | Replication tests 38 to 27 s, `BytesRunTest` 46 to 33 s |
| Compile everything first, three modules at a time | About 140 to 85 s |
| Linters, Spin and the tests that read no clock run at idle priority beside the rest | About 200 s leave the critical path. At idle priority they do not delay a real-time test |
| Tests that mostly sleep (`service`, `source`, the SDK, `DeliveryTest`) run as a third group | About 100 s leave the critical path |
| The style check skips unchanged files, and uses C1 | 35 to 5 s before a commit; CI still checks every file |

No test, seed or limit changed. The run is now bound by CPU, so only cheaper tests shorten it further.

Not done:

- **Spin's verifier at `-O1`:** 4 s less for each of the two large mutants, 1 s more for each of the others.
- **A class data archive for child JVMs:** a tracker starts in about 3 CPU-seconds, a quarter of it class loading. The tests' class path has directories, which an archive does not allow.
- **One Error Prone pass over all modules** would save most of its warm-up in each of 11 JVMs, but `mvn verify -pl MODULE` would no longer run it.
- **Two forks for the crash tests:** both would compete at normal priority with trackers whose election timeout is 500 ms.
