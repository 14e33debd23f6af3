# masked-server-alerts: a cut-off shard silences the alerts for dead servers and unplayable titles

Status: fixed

Found by a model that tested each alert beside a cut-off tracker, after [masked-withdrawal-alert](masked-withdrawal-alert.md).

**Cause.** `SowatchTitleHasNoServer` and `SowatchServersDown` take the minimum over the trackers, to ignore a new leader that has yet to hear from the servers. Trackers that keep a shard's quorum without the control group report 0 for every later title and server.

**Fix.** The minimum is over the trackers whose `control_is_current` is 1, or over all if none is.

**Tests.** `deploy/monitoring/cut-off.test.yaml` fires every alert in `promtool` beside a cut-off tracker's series, and `MonitoringTest` checks that it omits none. `operations/cut_off_shard_masks_server_alerts` uses real trackers and Prometheus.
