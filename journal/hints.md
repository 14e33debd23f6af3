# Hints in place of polling

**A viewer of `steady` sends 0.10 datagrams a second, down from 0.22, and `homes-sample` costs 0.07 points more.** The loss of a zone exceeds the
send rate's allowance of 0.20 by up to 0.005.

## Problem
Viewers polled, so that a shard could move them to a better source. [Longer intervals alone](fewer-exchanges.md) cost a point of delivery
cost. Now a source sends every 10 s and another viewer every 20 s, and the shard sends a [hint](../docs/protocol.md#hints) when an earlier
exchange would help.

## When a shard searches again
`sim`, one seed, 20,000 viewers in swarms of full size. Searches are per 1,000 viewers and second. The timer was a local experiment.

| Variant | `steady`: exchanges; cost; searches | `homes`: exchanges; cost; searches |
|---|---|---|
| Polling | 0.218; 24.94% | 0.267; 25.02% |
| Long intervals without hints | 0.097; 25.40% | |
| Hints for claims only | Cost 25.25% | |
| Also a search for each costly viewer, on a timer | 0.097; 25.04%; 17.3 | Cost 25.33%; 15.2 searches |
| **Also a search when a peer enters an index** | 0.097; 25.11%; 0.5 | 0.133; 24.94%; 4.1 |

With the final intervals, `steady` has 0.099 exchanges and 0.0012 hints, and costs 25.08%. A real tracker with 40,000 viewers also got 0.099.
Of 1,000 viewers, each second 53 send on a source's timer, 14 on another viewer's, 10 because they have a close follower, 8 near the end of a
range, 9 without a demand and 4 for an early assignment.

`homes-sample` at 3783d0e2, seed 11, against `polling_share: 1`: cost 18.41 against 18.34%, exchanges 0.145 against 0.280, and 0.0039 hints in the
worst 5 s.

**The prototype had lost 0.6 points on `homes`.** It searched on a timer, which costs 0.39 points here. It also assumed 4 s for every piece, and
remembered a shortage for 10 s, which together cost 0.25. I added these to my code, and did not remove them from the prototype.

## Faults
| Fault, in `sim` | Worst 5 s send rate; with polling | Notes |
|---|---|---|
| `packet-limit`, 30,000 viewers, cuts of 10, 20 and 60 s | 0.287 to 0.291; 0.32 | Gate met. The server share rises by 0.2, 0.8 and 0.9 points, against 0.1 to 0.3. Hints peak at 0.015 |
| A zone with 4 of 12 shards is lost | **0.202 to 0.205**; 0.264 | Servers send 0.009 of it here, and half of that at full size. `zone-faults` itself was not run |

- **Waves.** After an outage, the send rate kept a wave of 50% with a period of 20 s, and a cut of 10 s at 1.2 times the load paced 4,046 replies.
  `IntervalSpreader` shortens intervals that would end in a full second, and no reply was paced.
- **Return times.** At three times the capacity, 8.5% of the needs were unanswered with two return times, and 0.2 to 0.5% with six.
  A paced client's timeout of 600 ms took late replies under a CPU limit from 4.9% to 0. [A packet limit](bugs/limit-probe.md) still makes some late.
- **Schedules.** `fault-base` had no failure in 650 new seeds (from 700001 and 730001), or in 100 with 70% of protocol viewers. `fault-loaded` had no
  violation in 100 (from 710001), but seed 710082 stayed overloaded after a crowd. After later changes to pacing, it and 80 more (from 740001) passed.

## What the tests found
- A failure report that waited 20 s for a heartbeat was downgraded to a suspicion. A report now hastens the heartbeat.
- Viewers in lockstep stayed on servers, so those still poll.
- A polling viewer did not mark its source as followed.
- The detector of an isolated leader took sparse senders for a partition.
- A new leader does not know the age of a lease, so the viewer times its own refresh.

## Not built
A search when a source's range grows, and an echo that advances during an outage.
