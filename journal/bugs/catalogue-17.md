# catalogue-17: during a tracker outage, viewers of a replaced title cannot renew their pass

Status: fixed

Found by a model testing publishing and the title lifecycle. The account service answered 503 for the name with the old id, and playback ended when the pass expired.

**Cause.** A renewal names the id, and the cache had warmed only the bare name.

**Fix.** Locations are cached by id, and replaced titles are warmed too ([catalogue-4](catalogue-4.md)). A replacement raises the record's version, as an undone withdrawal does, but keeps the cached servers.

**Test.** `LocationOutageTest.replacedTitleIsLocatedByIdDuringAnOutage` fails without the fix. On real processes, a read 125 s into the outage succeeded with passes of 120 s.
