# paused-first-byte: after a pause, a viewer waited as long for a dead server

Status: fixed

Found by `lab faults scenarios/fault-loaded.yaml`, seed 200198, as a `live_source` violation. After a pause of 20 s, a viewer waited 21 s for a dead server beside a free one. It was not reproduced on real processes.

**Cause.** Two transfers were checked just after the pause, before their bytes had been read. `PathLatency` took two equal delays for the path's own, and made them the connect timeout.

**Fix.** A check that runs late counts at most 250 ms beyond its due time as silence. That viewer now leaves the server after 1.2 s.

**Test.** `TransferPolicyTest.pauseOfTheViewerIsNoDelayOfItsSources`.
