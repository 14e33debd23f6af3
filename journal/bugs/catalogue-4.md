# catalogue-4: the account service keeps a name's previous title

Status: fixed

Found by a model testing publishing and the title lifecycle. After `--replace`, or a deletion and a new publication, a paused tracker made the account service answer with the old title, or with 410 for a live one.

**Cause.** `LocationCache` was keyed by name and warmed only names that it lacked, so nothing replaced an entry until a request reached a tracker in time.

**Fix.** Locations are cached by name and id. A name resolves to its highest cached id that the `CatalogueFollower` does not know as deleted, and `LocationWarmer` locates every available id of the follower. A late answer, or a stale tracker's, cannot take a name back to a lower id. Resolving a name to the follower's latest id alone would be wrong: until a server has the successor, the replaced title must play.

**Cost.** The warmer refreshes up to 20 locations a second, where it used to be idle.

**Test.** `LocationOutageTest.newTitleOfANameIsLocatedWithoutARequest` and `staleTrackerDoesNotTakeANameBack` fail without the fix. On real processes with a paused tracker, 0 of 10 requests got the wrong title, against 10 of 10.
