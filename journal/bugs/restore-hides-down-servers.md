# restore-hides-down-servers: after a restore, `status` exits with 0 while a title's only server is down

Status: fixed

Found by a model testing restores.

**Cause.** `status` failed only if a title had no server *and* some server was recorded as down, and a restore dropped that record. The same rule hid a title whose server had been down for 7 days or was drained, and one whose only file was lost on a live server.

**Fix.** A restore keeps the record of the servers. The control table also has a bitmap of the titles that a live server has held, and `status` fails while one of those has none. It also fails if no shard has answered.

**Rejected.** Failing for every title without a server. A title is registered before its file arrives, so `status` would fail during each `publish`, and on trackers that are set up before their servers. Such a title still gives a warning and `SowatchTitleHasNoServer`.

**Cost.** One bit for each title id. On a drill cluster, the backup's servers show as down.

**Tests.** `restore/status_ready_without_title_servers`, `FleetTest.titleWhoseFileIsLostDegradesTheStatusAlsoAfterARestore`.
