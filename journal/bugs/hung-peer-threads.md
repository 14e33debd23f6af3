# hung-peer-threads: a paused tracker made another run out of threads

Status: fixed

Found by a model testing the limits. While one of three trackers was paused, a script registered titles on origins. The tracker that took the requests gained about 2,400 threads for each batch of 500, and exited at systemd's default limit.

**Cause.** A file is acknowledged by two copies, and its transfer to the third tracker goes on alone. Nothing bounded those transfers. Each also probed the silent tracker with an HTTP client of its own.

**Fix.** A tracker with 128 such transfers outstanding counts as failed for further files, and copies them later by its own repair. Requests that wait for one tracker share a probe.

**Cost.** A tracker that is that far behind gets some files late, and `status` exits with 3 until it has them.

**Tests.** `FileSenderTest.silentHostGetsABoundedNumberOfTransfersUntilTheyEnd`, `LongRequestTest.waitingRequestsShareAProbe` and `origins/hung_tracker_exhausts_threads`.
