# silent-origin: an origin that drops packets is never reported

Status: fixed

Found by a model testing origins. A read failed with only "timed out", and `status` stayed ready.

**Cause.** A viewer recorded a failure only when the HTTP client threw one, after 20 s. The agent cancels a request without a connection after 2.8 s.

**Fix.** A request that is cancelled after 2.5 s without a byte is a failure too. The reader's error names it, and the account service is asked to check. That covers an origin that accepts connections and hangs.

**Cost.** A slow origin gets a check, at most one for each title in 10 s.

**Tests.** `origins/unreachable_origin_is_not_reported` and `OriginLifecycleTest.originThatSendsNothingIsReported`.
