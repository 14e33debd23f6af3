# Times to return, given before the overload

## Problem
[Pacing](pacing.md) missed promise 5 twice under a packet limit. With admitted viewers at three times the limit, real trackers were explicit for 79% of the needs, fell to 52% of their goodput, and expired 13 servers.
Of 10,000 loaded fault schedules, 24 ended overloaded. `OverloadTest` skipped the onset, and small changes of the clients broke it.

| Cause | Evidence |
|---|---|
| A pace in a reply cannot reach a viewer whose exchange was dropped | Telling every viewer once takes 13 s at this load |
| A retry reported a loss of 3 to 13 s earlier | So the estimator needed windows of 8 s, and ignored loss below 15% |
| Every second attempt went to a follower | It took the packets of an equally overloaded tracker |
| A storm's first 2 s of joins preceded any delay | As many viewers as the shard already had |
| Real trackers moved a shard into another overload, and back 5 s later | Their logs. `sim` has no moves for load |

## Design
| Part | Idea |
|---|---|
| Return times | Each acknowledgement says how long after a lost exchange to return: 3.8 or 8 s for a source, 11 or 15.2 s for another viewer, twice. If two thirds of a round are dropped, they fill the next rounds evenly, and sources return within their stamps |
| A current loss signal | List requests, servers' heartbeats and paced exchanges are repeated within a second. A retry counts only if its echo is recent and the first copy did not arrive. Page's test on those finds a threefold overload within a second |
| A whole round at once | At saturation the queue jumps to the time that all viewers need. It then grows by 0.7 s a round until the loss ends. Under random loss that lowers the rate, which disproves the limit |
| A short pace | Up to 6 s, a viewer without a source still asks, and a few joins pass |
| Join rates | Descriptors always admit joins at a rate: what is spare, and at most a fifth of the load |
| Moves | None into a tracker that would be overloaded, or that had a crowd in the last minute |

**What counts as explicit.** The checker counts a need as postponed only if its link held a time that was more than 3 s away, and sent nothing from then until that time. The return is a new need.
A viewer that returns early for a missing source makes its need unanswered. So a cut of 60 s still leaves 10% unanswered, and the check can fail. The benchmark also prints the share that had a reply within 3 s.

## Each mechanism's own gain
`sim`, 2,000 viewers on one shard, 100 s at three times a packet limit, seeds 1 and 2; one mechanism off at a time, at "End a pace that a pause left, and find a limit from few retries".
Goodput is the worst 10 s over the peak. At 140 exchanges a second it is noisy, and the first window includes the policer's burst.

| Off | Explicit | A reply within 3 s, from 50 s on | Goodput | Peers' time unlisted |
|---|---|---|---|---|
| Nothing | 99.5%, 99.4% | 100% | 90%, 92% | 1.6% |
| Return times | 89.9%, 89.5% | 99.1%, 99.6% | 94% | 2.8%, 3.8% |
| Their spread: all 3.8 s | 98.2%, 98.5% | 100% | 92%, 91% | 1.9% |
| The repetition under a pace | 96.9%, 97.1% | 73%, 75% | 89%, 93% | 4.8% |
| The whole round at once | 96.2% | 100% | 74%, 75% | 11%, 10% |
| The growth while saturated | 99.5%, 99.4% | 98.7%, 91.8% | 89%, 93% | 2.5%, 3.6% |
| A server's four attempts at the leader | 99.5%, 99.4% | 100% | 90%, 92% | 1.6% |
| In a join storm: nothing | 99.94%, 99.95% | 99.5%, 99.4% | 95%, 97% | 0 |
| In a join storm: the fifth of the load | 98.7%, 98.9% | 99.8%, 98.6% | 96%, 97% | 0, 0.02% |

No server expired in any of these runs, so the servers' order of attempts shows no gain here. The build before the redesign had 77% in this setting.

## Options
| Option | Result |
|---|---|
| Return times without end | Explicit by definition, even in an outage. Not built |
| One return time | 98.2 to 99.1% over several spreads. A longer first pace gained 0.3 points and cost 9 to 17 of goodput |
| No early return for a missing source | 0.4 points more explicit. But in a failover such viewers would wait up to 13 s, unseen by the list p99, which starts at the first datagram |
| An early return whenever a source is missing | 99.0%. It is now allowed only after a single loss, when the leader may be dead, and on a lossy path |
| Four attempts under a pace | A probe of a few percent tripled the datagrams |
| The sender's own AIMD, or a pace in proportion to the loss, with no estimate | On paper: 15% of random loss each way would hold a pace of 12 s for as long as it lasts |
| Followers that relay to the leader | Not built. The relayed packets would count against a real limit |
| A threshold of 8% in place of 4% | 4 of 4,800 loaded schedules against 3 of 3,000, and more loss in a mild overload |
| Hiding a crowd's load from the planner ("Escalate a lasting saturation, and move no shard for a crowd's load"; removed by "Move no load to a tracker that has just had a crowd") | The hidden trackers looked idle. A shard moved about ten times in a storm, with 3,300 to 6,300 peer expiries |

## Costs
- A source that dies without notice stays listed for 11 s on average, not 8.4 s. A new leader waits 13 s for its sources.
- A failover's heartbeats reach the successor up to 8 s after their loss, not 3.2 s.
- An outage of 10 s expires 20% of the viewers as sources, not 6%. In it, the send rate is 1.40 times normal at 8,000 viewers, not 1.30.
- A cold shard admits 50 joins a second, and then grows by about a twelfth each second. The others play from servers meanwhile. Each account service applied the whole rate ([K34](bugs/K34.md)).
- **The estimator is no simpler.** Its signal is, but with the detector and the sampler it has 250 lines, against 160. Nearly every rule came from a failed schedule.

## Wrong guesses
- The growth while saturated was first in proportion to the loss. At 6% of random loss it never lowered the rate enough to disprove the limit, and the pace stayed.
- A dip in the rate was taken for a fallen limit, and the burst after it for a disproof. Both now have to last 2.5 s.
- The echo stopped at the heartbeat's due time, so a source that returned late was listed for only 7 s more, and one more loss expired it.
- After an outage of 35 s the send rate was 1.66, and after 60 s it was 1.26. All links alternated between leader and follower in phase. The phase is now random.
- The old schedules with 10 to 33% unanswered and no pace were blamed on deferred hints. Their like disappeared with the new loss signal, and hints are still deferred. It was not bisected.

## What the loaded schedules found
The check no longer excuses crowds with up to 30% unanswered, and counts postponed needs as unanswered. The first 10,000 schedules of the new design had 12 lasting overloads and one violation.

| Finding | Fix |
|---|---|
| After a tracker's pause, the stale burst paced an idle thread for 30 s, and the viewers returned together | An idle resource has no queue |
| A thread at 97% that kept up was taken for the cause of all retries | Only a saturated one is |
| Five list requests a second, a third of them retries, never added up to evidence | Evidence does not fade during heavy loss |
| `hash`: three late reports of corruption were ignored, because the shard had forgotten their leases | Four reports ban a peer without that proof |

The same seeds then had no violation, and 3 failures: 102985, 103986 and 104203. Those have 20 to 60% of their needs paced, and up to 1% of needs without a reply. In those that were traced, the demand without faults is 84% of the limit, just below the 85% that the check excuses.
The faults leave about a tenth more, or two shards on one tracker, which `sim` does not move for load. Ending the joins of a short pace after 30 s did not help them, and was dropped without a commit.

## Results
[earlier-performance.md](earlier-performance.md#overload) has the figures. Earlier real runs of `join-overload`, with moves for load, had 670 to 6,300 peer expiries and 79 to 88% of the goodput.
The packet-limit case with its defaults and seed 1 was void twice: the generator stalled for 13 and 16 s, and the checker then saw violations (in the second run, of `silence` in the warm-up).
Each was that case's first run on its machine. The cause was not found. A third run, on the second machine and a later build, passed.
Two more real runs of `join-overload`, on a slightly earlier build, had 0 and 1 peer expiries; the second was void by a generator lag of 113 ms.
