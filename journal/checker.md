# The promise checker

## Problem
The promises must be checked from what viewers and sources sent and received, for 2M viewers on 32 threads, with the same result
for the same seed. Slots, silence and coverage compare what one source sent with what many viewers received, on other threads or
machines.

## Bringing a source's history together
| Option | Assessment |
|---|---|
| Log everything, check afterwards | About 400M exchanges in a full run. Rejected on size, without a measurement |
| One locked record for each source | Cheapest, but the verdict depends on the order in which threads run |
| Route observations by source, one batch for each second and pair of partitions | Chosen. A second is checked once every partition has published it, so no barrier is needed and the order is fixed |

In a 12 s profile of 100,000 viewers in cluster mode, the checks by source took 65 of 1,134 samples (6%). They first ran on the
generator's thread once a second, which would have delayed about 1% of replies, exactly the percentile that is reported. They now
run on an executor; `sim` still runs them inline.

On many machines the observations of a sample of whole sources go into the result file and are checked at the merge. Sending them to
an owner during the run would check everything, but adds about as much traffic as the trackers receive.

## What the checker may conclude
It does not know when a shard decided, only that it was between the viewer's first send and the reply's arrival.
- Coverage accepts any holdings from the value acknowledged before the request to the latest one sent.
- Silence uses the arrival time, the strict end. The protocol's 15 s + 3 s leaves 2 s for the network.
- A lower map version is a violation only if the request was sent after the higher one arrived. If they overlapped, using it is.
- Sorting releases before grants within a millisecond looked safer and was wrong: a viewer can receive and drop a lease in one
  millisecond, which would then count for 30 s. The sort is stable by time alone.

## Durability with resending off
A source repairs a loss with its next heartbeat, so a later read proves nothing. Two checks replace that.
- Every acknowledgement carries the stored sequence. A fall is a loss. This covers all sources and costs nothing.
- It cannot see wrong content under a right number, so a sample also audits. A separate audit client would need its own leader search.
  Instead the recorder withholds each of the source's exchanges and sends an audit to the same tracker, and passes `NOT_LEADER` on.
  Audits have their own sequence numbers: with the withheld exchange's number, a duplicated audit reply would confirm a budget that
  the shard never saw.

## Stalls
A stall could start at a piece's turn or 4 s after it. The second keeps later turns earlier, so it is the stricter reading, and was
chosen.

## List latency after a refusal
A list that was refused during the warm-up was scored as 30 s of latency. By reading, two things could cause that: the clock ran on after a refusal that the viewer had no need to retry,
and a wait that began in the warm-up counted in full. d99d0df ends the first at the refusal, and counts the second from the start of scoring. A viewer that keeps retrying is charged as before.
Both only lower the high percentiles, so those of runs with refusals are not comparable across that commit.

## Showing that it fires
`BrokenSystemTest` runs the production shard and viewers with eleven defects, at least one for each counter, and twice without any.
`ClusterCrashTest` requires evidence in each phase that the promise was at stake: corrupt transfers, leases that fill a source, audits.

## Not checked
Leaked slots and a ban by one accuser only remove a source from lists, which ranking may do too. A source that a partition hides from
the trackers still counts as sending.
