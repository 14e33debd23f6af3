# title-id-probing: a join cost ten times the CPU after many deletions or a restore

Status: fixed

Found by a model testing the limits. With 40,000 deleted titles, about 90% of a premiere's joins got no list, at 200 µs each instead of 18.

**Cause.** `Set.copyOf` and `Map.copyOf` probe linearly from the unmixed hash, and an `Integer` is its own hash. A lookup that starts in a run of consecutive ids walks the rest of it. Each exchange made two such lookups: in the unavailable ids, and in the titles' content tags, whose runs can overlap after a restore.

**Fix.** Guava's immutable collections, which mix the hash. They also replace the JDK's for excluded sources, server-only titles, splits, withdrawals by name, and a server's unavailable and mismatched titles.

**Cost.** None measured.

**Tests.** `ShardPolicyTest` counts a lookup's comparisons. `core/deleted_titles_slow_premiere` and `core/restore_slows_premiere` run the crowd.
