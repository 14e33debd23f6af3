# maps-6: a followed feed starved the operator's pushes

Status: fixed

Found by a model testing maps and ALTO. With a feed that changed twice a second, 4 of 4 full pushes failed.

**Cause.** A push had five optimistic attempts, each slower than the feed's interval.

**Fix.** A publisher that loses a race takes an advisory lease in the control table, and others wait before their next attempt. They remove a lease after watching it for 30 s on their own clock. Exhausted attempts now give 503, so the next URL is tried.

**Rejected.** Forwarding pushes to the control leader sends up to 8 GiB twice. More attempts lose the same race.

**Cost.** A publisher that dies with the lease delays the next version by 30 s.

**Test.** `MapReplicationTest.pushThatLosesARaceMakesOtherPublishersWait`.

The test fails when the fix's deciding line is removed, and the reproduction exits with 0.
