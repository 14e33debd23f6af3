# guards-2: a copier made the leader throw

Status: fixed

Found by a model testing the trackers. A copy order was taken for counted holdings; a flag now records those. The reproduction passes. It has no test of its own; `ExtremeExchangeTest` sends copiers' exchanges.
