# core-6: a copier made the leader throw

Status: fixed

Found by a model testing the trackers. A copy reused a lease with the role EARLY; the role is now reset. The reproduction passes. It has no test of its own; `ExtremeExchangeTest` sends copiers' exchanges.
