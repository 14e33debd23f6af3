# upgrade-window: servers of dc6fd203 are not ready once the trackers are upgraded

Status: fixed

Found by a model testing on real processes. They also missed new titles and undone withdrawals.

**Cause.** Their poll route had been deleted.

**Fix.** Trackers answer it read-only, and as not current. Calling it current would need the old checksums, and would let those servers return records and delete files.

**Test.** `restore/upgrade_leaves_earlier_servers_not_ready.py`.
