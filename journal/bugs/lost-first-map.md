# lost-first-map: a rollback to before the first map leaves viewers without lists

Status: fixed

Found by a model testing on real processes. The map version stayed 0, below that of the viewers.

**Cause.** Renumbering waited for a map to exist.

**Fix.** If a follower has returned a higher version, an empty map is published above it.

**Test.** `restore/rollback_before_first_map_strands_viewers.py`.
