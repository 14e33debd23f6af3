# init-ignores-timeout: `cluster init --timeout 10` waits for 30 minutes

Status: fixed

Found by a model testing the operator's tools. The first seed was paused while it handled the founding, and the command neither ended nor tried another URL. `report` and `map` had a known issue of the same kind.

**Cause.** A founding from a large backup takes minutes without a byte of response, so the request had a timeout of 30 minutes. `--timeout` was checked only between requests, and a paused host closes no connection.

**Fix.** `TrackerConnections` probes `/health` every 5 s while it waits for any request whose timeout exceeds 30 s. After 10 s without an answer, or [40 s beside an upload](probe-cancels-upload.md), it cancels the request, and the next tracker is tried with the same request id. A response's body, which `report` and `map` read without any limit, now has an idle timeout.
Limiting the request to `--timeout` was rejected: a healthy restore of 40,000 titles takes longer than its default.

**Cost.** A silent tracker is noticed after up to 15 s, or 45 s, and the other trackers are then asked in turn, so `--timeout` can be exceeded: with `--timeout 10`, the system test ended after 54 s.

**Tests.** `LongRequestTest` and `restore/init_outlasts_its_timeout`. The bodies' idle timeout has no test of its own beyond that of `IdleWatchdog`.
