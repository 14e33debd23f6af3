# Seeing the servers

**Problem.** With every server dead, `status` said "ready".

Shards know servers, but only those heard in the current term, and only for 330 s. Reading just them, a dead fleet soon looks like a new cluster that has none. So the control leader records
each live server in the control table, writing only on a change, and a server that is missing from the shards shows as down for 7 days.

| Rule for "degraded" | Why not |
|---|---|
| Any server is down | Always true with 3,000 of them |
| Any title lacks a live server | True just after each publication, and for a title that was removed from servers on purpose. Rolling restarts, which wait for exit status 0, would hang |
| **A server is down and a title has no other** | Chosen. The other cases are a warning line, and the alert fires on the title alone |

Metrics come from the shards that the scraped tracker leads, so a scrape sends no request to other trackers. A new leader has heard no server yet, so alerts take the minimum over trackers.
A sample visits every server's titles on a serving thread; callers share one for 2 s.

`max by (group) (is_leader) == 0` cannot fire for a group whose three replicas are all down, because the series vanish. Trackers now export the number of groups, and a second rule counts the missing ones.

## 63-bit ids
Writing every `long` as a string would have broken readers of byte counts and versions. Ids are always strings, and the mapper writes any other integer beyond 2^53 as a string, so a forgotten field cannot be rounded.
