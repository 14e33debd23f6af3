# announcement-source: a host with several addresses announced the wrong one

Status: fixed

Found by a model [testing the fix](../testing-outage-and-disk-fixes.md) of [K25](K25.md), which listed it as open. No descriptor named the moved server within 45 s.

**Cause.** Recipients record the request's source address, which the routing table chose.

**Fix.** Announcements leave from `listen_address`, as datagrams to trackers do. Two moves in one outage were named after 3 and 2 s.

**Cost.** None.

**Tests.** `MovedServerTest` and `viewer/moved_server_is_found`.
