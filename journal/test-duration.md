# The duration of `.ci/run` on two cores

Single runs. All but the last used two vCPUs of a 32-vCPU guest that was busy with other work, and tests were being added throughout.

The sequential script took 15 min 31 s and 1,205 CPU-seconds; about a minute of that was a hung test and other work on the same vCPUs. Style and model checks took 70 s,
compilation about 140 s, simulations about 100 s, and tests of real processes most of the rest. Those wait for leases and heartbeats, so a third of the CPU time was idle.

| Change | Gain |
|---|---|
| C1 and the serial collector for Maven, the test compiler and the test JVMs, except simulations | Replication tests 38 to 27 s, `BytesRunTest` 46 to 33 s |
| Compile everything first, three modules at a time (replaced by the next row) | About 140 to 85 s |
| Compile in Maven's own JVM; run Error Prone once over all modules, at idle priority | 160 CPU-seconds to 23 + 48, and 85 to 19 s on the critical path. With Error Prone in each module it still took 100 s, since its classes load anew each time. `mvn verify -pl MODULE` no longer runs it |
| Linters, Spin and the tests that read no clock run at idle priority beside the rest | About 200 s leave the critical path. At idle priority they do not delay a real-time test |
| Tests that mostly sleep (`service`, `source`, the SDK, `DeliveryTest`) run as a third group | About 100 s leave the critical path |
| The style check skips unchanged files, and uses C1 | 35 to 5 s before a commit; CI still checks every file |

With the three groups it took 9 min 36 s, then 11 min 17 s once more tests had been added. After the change to compilation it took 9 min 8 s and 925 CPU-seconds on two
vCPUs of an idle guest. That run lacked Spin, the linters, ffmpeg, Chromium and promtool, which need about 90 CPU-seconds more. No seed or limit changed. The critical path
is now the tests of real processes, one after another: about 8 minutes.

The overlap exposed two races: the style check walked into directories that a test run was deleting, and `MultiHostTest` required a refusal of which its scenario
produced 0 to 2. Its servers now have a third of the slots, which gave 118.

Not done:

- **Spin's verifier at `-O1`:** 4 s less for each of the two large mutants, 1 s more for each of the others.
- **A class data archive for child JVMs:** a tracker starts in about 3 CPU-seconds, a quarter of it class loading. The tests' class path has directories, which an archive does not allow.
- **Two forks for the crash tests:** both would compete at normal priority with trackers whose election timeout is 500 ms.

## On 32 cores

At dc6fd203 the script took 1,251 s on an idle 32-core machine, because each group ran one test class at a time. With one Surefire fork for every five cores it took 415 s and passed,
at idle priority on a machine whose load average was 30 to 90 (one run each). Below ten cores nothing changes. Ports come from `PortBlock`, which already locks across processes.
