# load-1: a lagging generator made the checker report silence that did not happen

Status: fixed

Found by a model testing the lab against a packet capture. After the generator was stopped for 14 s and then starved, the report had 67 `silence` violations and the capture none.

**Cause.** The hosts' clock stands still during a lag, and then runs faster than real time. The checker subtracted two of its readings, so recovered lag counted as silence.

**Fix.** A message carries the lag at which it was sent. The listing does not, because its reply may have waited in the socket for the generator: the measured silence is a lower bound. It is now also measured for each shard, which closes the lead that a message to any shard counted.

**Left.** A message that the lab's own network drops still counts as sent, as the promise is worded. During a steady lag, silence is understated by that lag; such a run is void.

**Measured.** The reproduction gave 0 violations in the report and in the capture of 80,365 listings, at a lag of 24.8 s. An earlier attempt ended without a report, because other work on its cores pushed the lag over 30 s.

**Test.** `SourceCheckerTest`, which fails without the fix.
