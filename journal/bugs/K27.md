# K27: a large failover expires live sources, and a zone's loss overloads a survivor

Status: open

Found by benchmarks: 172 and 226 live sources expired in failovers of 500,000 viewers, and after a zone's loss with 1M viewers one survivor was at its network's limit, with a list p99 of 14 s.
Expired sources are only absent from lists until their next heartbeat.

**Cause.** Half of the sources return 8 s after a lost heartbeat, about 2 s before their stamps expire. A successor whose commits are late refuses them. They have forfeited their tokens by then, so they send again
only a whole interval later. That fits the benchmark, where the two runs with expiries had refusals, and the third had almost none. In `sim` with 2,000 viewers, neither a leader's death nor 2 s of late commits
expires a source; both, 9 s apart, expire 185.

| Attempt, in that run | Expiries | Why it was removed |
|---|---|---|
| A refused source repeats at the retry time, without a token | 57 | It exceeds a client's promised send budget, at an overloaded tracker |
| And that time is 0.25 to 0.75 s | 26 | The same |
| Every source returns after 3.8 s | 1 | At three times a packet limit, 1.24% of the needs are unanswered, against 0.91% and a promise of 1% |
| The leader holds an expiring source's exchange for up to 1.5 s, until its commits are timely | 47 | With 6 s of late commits, 2,018 needs had no reply in 3 s, against 1,819: it trades a promised refusal for silence |

No holding is lost: a record outlasts a stamp by over 5 minutes, and the checker found no violation in four such runs. No promise says that a live peer is listed.

**What is promised holds.** The same run, from second 10 to 40, on a later build; one run each:

| Faults | Peers unacknowledged for over 15 s | Servers; `NO_SOURCE` refusals; late pieces | Servers' share of the bytes |
|---|---|---|---|
| The death alone | 0 | 0; 0; 0 | 8.5% |
| With the late commits | 200, by 1.9 s on average | 0; 0; 0 | 9.4% |

The late commits end in explicit refusals, as promised. A new leader may not list a peer before it has accepted that peer's budget.

The large runs were not repeated. A survivor at its network's limit is a matter of sizing.

**Later changes.** Leaders now refuse only from 2 s of late commits, and clients keep a leader that a hint has named ([leader-attribution.md](../leader-attribution.md)). The run above then expired 3 or 4 sources instead of about 200.
Two filters that skewed the successors are gone ([capacity-rule.md](../capacity-rule.md)). Neither was tried at a large size.

`load/restart_at_half_load` and its variant are expected failures too: see [large-clusters.md](../large-clusters.md#restarts-and-a-kill-at-half-load).
After [four fixes](../load-retest.md#rolling-restarts-at-half-load), one rolling restart expired no source, but raised the server share by 1.2 points and took 8 s too long.

**The last expiries of the small run** each followed one lost datagram, after which two returns went to the dead leader. [late-trackers.md](../late-trackers.md#finding-the-new-leader) has the fixes. That run now expires no source with 9 of 10 seeds. The traced remainders were sources whose audit by the lab, three round trips, met both a loss and the late commits.

With 2M viewers and part of those fixes, a zone's loss expired 15 to 55 live sources a second, against 10 without a fault. The tracker's loss during the crowd expired up to 1,600 a second, while one tracker's network was saturated.
**Open:** that case, and the rolling restart at half load, whose system test was not run again.

**Tests.** `OverloadTest.successorWithLateCommitsExpiresNoPollingSource` and `LeaderPlacementTest.coldTrackersPaceViewersAndExpireNoPeer` are expected failures; `successorWithLateCommitsExpiresNoSource` passes with hints. `successorWithLateCommitsLeavesNoViewerWithoutASource` checks the promises in that run.
