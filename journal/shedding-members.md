# Why admitted viewers are not refused

## Shedding members
`peak` at 1.2M and 1.4M viewers refused lists for 25 to 40 s after each change of leader, and once expired 68,000 live sources ([the runs](cluster-generator.md#the-runs)).
The design that refused members is in a77b0e5, and 3719959 removes it.

### Method
Three trackers with three shards run `peak` for 65 s, with the crowd at 5 s and the kill at 25 s. At `--scale 0.22`, the busiest shard has about 175,000 viewers and needs 55 to 65% of
its thread. Trackers and datagrams are real, and transfers are modelled. These builds are dc1de23, with or without the changes, and with two uncommitted edits: each serving thread logs its counters and CPU time once a second, and
the initial viewers join in the first 40 s of a 60 s warm-up. Other work ran on the machine's other 12 vCPUs. A shard of 123,000 viewers, at 43%, peaked at 87% and shed nothing.

### Cause
1. **A failover doubles the load for 4.5 s.** Each source sends one exchange to get the new leader's stamp, and another to echo it. 44,000 exchanges a second became 85,000, against a capacity of 70,000 to 80,000.
2. **After 2 s of that, two thirds of all exchanges were refused.** The backlog is the time since the queue was empty, not a delay, so a queue of 150 ms counted too. Shedding then took half of the work by the meter.
3. **A refusal costs about 70% of an exchange**, 9 to 10 µs against 13, and the meter assumes 50%. Admitted exchanges fell from 68,000 a second to 24,000 to 29,000, which is below the shard's usual load.
4. **A refusal raises the load.** A refused heartbeat returns in 1 to 3 s instead of 4. A refused refresh is followed at once by the heartbeat that it carried. So the backlog, and with it the shedding, did not end.
5. The thread still discarded up to 65,000 datagrams a second. Exempting overdue sources could not help those.
6. The members' refusals counted as a storm, which refused every join for another 6 s after the backlog.

Any 2 s of saturation could start this. In one run it began before the kill, on a shard at 80%. That is probably the unexplained backlog of 2.2 s [above](saturation-detector.md#the-storm-sustained-itself), which was not rerun.

### Steps
One run each, two at a time on 10 vCPUs each. The cells give list requests refused; live sources expired; and the generator's lag at p99, which voids a run above 100 ms.

| Step | `--scale 0.22` | `--scale 0.26`: the shard needs about 74% |
|---|---|---|
| Before | 6.4%; 11; 104 ms | 27%; 66,364; 363 ms |
| Shed no member | 0.33%; 0; 150 ms | 2.9%; 81; 64 ms |
| Also shed a trickle of joins only on sustained load, not on a backlog of 1 s (3719959) | 0.11%; 0; 88 ms | 1.3%; 409; 102 ms |

In the last run at 0.22, 1,327 of the 1,408 refusals for overload came from a follower that was about 30% busy with hints. It now refuses misdirected joins only if they are a large share (6027743).
In the runs below, that left 0 to 682 such refusals, most of them before the kill.

### Before and after
Alternating, on 20 vCPUs, at `--scale 0.22`. All six runs were valid, with no violation and at most 3 late pieces of 7.6M. The host's speed varied, so the last column gives the shard's CPU share before the kill; only seed 1 compares equal conditions.

| Seed | Refused | Expired | Seconds with over 50 refused lists | List p99, ms | CPU share |
|---|---|---|---|---|---|
| 1 | 2.1% → 0.056% | 0 → 0 | 14 → 4 | 1,543 → 671 | 65% → 65% |
| 2 | 16.5% → 0.004% | 13,027 → 0 | 39 → 1 | 15,167 → 659 | 78% → 61% |
| 3 | 18.7% → 0.007% | 17,559 → 0 | 36 → 1 | 18,815 → 659 | 65% → 55% |

Unedited builds then ran [the whole timeline](release-results.md#peak) with 915,000 viewers on 6 shards, once each. Both runs were valid.

| Commit | Refused | Expired | List p99; in the worst 5 s |
|---|---|---|---|
| a77b0e5 | 1.64% | 906 | 1,439 ms; 9.2 s |
| af8b5fc | 0.001% | 0 | 75 ms; 2.7 s |

The storms did not change. Rest refused, in one run each, side by side; no source expired, and both runs of D were void. C was not run.

| Commit | A | B | D |
|---|---|---|---|
| a77b0e5 | 99.92% | 97.9% | 99.82% |
| af8b5fc | 99.90% | 99.03% | 99.95% |

### Members alone, without CPU
The cost is that an excess of members gets no explicit refusal. The detector's test of that case used to require refusals and a short queue at 120% of capacity, in a model whose refused members never returned. It now requires full goodput
at 150%, so it is stricter on goodput and no longer checks for an answer.

To look for a regression, three trackers with 280,000 viewers were confined to one vCPU for 30 s. **Both designs collapsed**, from 61,000 acknowledgements a second to under 5,000. One run each; both were void, and had one late piece.

| | Refused | Expired | From the release to a normal offered load |
|---|---|---|---|
| Before | 32% | 198,032 | About 28 s |
| After | 13% | 181,968 | About 12 s |

### Which joins are retries
A sequence above 1 also follows a change of title, or the redirect of every join to a split title. A storm now remembers the peers that it has shed, in a table of 262,144 ids (af8b5fc). A flag in the exchange would be exact, but changes the protocol.
Only the detector's model covers this, because no scenario has a storm that retries. `one-title` on 20 vCPUs refused 0.026%, in a void run.

### Options that were not built
- **Pacing the echoes.** Sources would stay unlisted for another 4 s, and their viewers would ask for repairs instead.
- **Answering a stale echo with `ECHO_REQUIRED`, without a commit.** By the costs above, it saves about a tenth of the doubled load.
- **Refusing a bounded share of members.** Each refusal displaces 0.7 acknowledgements, and the rest would still be dropped.

### Wrong guesses
- The storm's limit was suspected. It only prolonged the refusals, and only because members were shed: without that, no storm began.
- Members were shed to keep overload explicit and the queue short. On real clients it did neither.

## Next
In a storm, also limit joins by the idle time of the tracker's CPUs. Make a refusal cheaper than opening the exchange. Postpone leader balancing during a storm: a new leader has cold code and does not know of the storm.
Give a split title's home shard a smaller partition, because it also redirects every join.
