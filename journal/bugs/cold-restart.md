# cold-restart: a rolling restart gave load to trackers that had not compiled their code

Status: fixed

Found by a model that followed the runbook with trackers that were 30% busy: goodput fell to 20 to 30%, and the server share rose from 2% to 40%.

**Cause.** A tracker was ready before it was warm, and its own warm-up starved its compiler. A stopping tracker also left most of its clients to find a closed port.

**Fix.** A tracker is not ready, and gets no shard, while it warms up; see [warm-start.md](../warm-start.md). A stopping one redirects its clients for up to 5 s.

**Test.** `WarmUpPhaseTest`, `LoadPlacementTest.nodeGetsNoShardUntilItHasWarmedUp`, and the system test `load/rolling_restart_overloads_cold_trackers`.
