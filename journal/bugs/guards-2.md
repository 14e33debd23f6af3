# guards-2: a copier that turned to HTTPS made the leader throw

Status: fixed

Found by a model testing the guards. A peer with a copy order sent its next heartbeat over HTTPS, and the leader stepped down with `ArrayIndexOutOfBoundsException`.

**Cause.** Over HTTPS the peer's holdings are not counted, but its order is. `RetentionAdvisor` took any counted range for counted holdings, and subtracted the peer's own copy from 0.
**Fix.** `CacheState.areHoldingsCounted` records what was counted.

**Tests.** `ShardCopierTest.copierWithAnOrderMayTurnToHttps`. `ExtremeExchangeTest` searches for other exchanges that throw.
