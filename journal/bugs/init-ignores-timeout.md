# init-ignores-timeout: `cluster init --timeout 10` waits for 30 minutes

Status: fixed

Found by a model testing the operator's tools. The first seed was paused while it handled the founding, and the command neither ended nor tried another URL. `report` and `map` had a known issue of the same kind.

**Cause.** A founding from a large backup takes minutes without a byte of response, so the request had a timeout of 30 minutes. `--timeout` was checked only between requests, and a paused host closes no connection.

**Fix.** `TrackerConnections` probes `/health` every 5 s while it waits for any request whose timeout exceeds 30 s. After 10 s without an answer, or [40 s beside an upload](probe-cancels-upload.md), it cancels the request, and the next tracker is tried with the same request id. A response's body, which `report` and `map` read without any limit, now has an idle timeout.
Limiting the request to `--timeout` was rejected: a healthy restore of 40,000 titles takes longer than its default.

**Second fix.** With `--timeout 10`, the system test still ended only after 54 s, since the other trackers were asked in turn. The timeout now interrupts any request, except the restore of a backup on a tracker that still answers; no other starts after it. The polls of `--wait` in `node`, `withdraw-title` and `subject revoke` end at their deadline too.

**Tests.** `LongRequestTest`, `FoundingClientTest` and `restore/init_outlasts_its_timeout`. The bodies' idle timeout has no test of its own beyond that of `IdleWatchdog`.
