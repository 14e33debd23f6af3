# Pacing in place of saturation detection

The virtual queue remains. [Return times](return-times.md) replaced the estimator and the join shares, and made the start of an overload explicit.

## Problem
[The earlier controller](admission.md) could only refuse. A refusal costs 70% of an exchange on a CPU, and all of it under a packet limit, where datagrams are dropped before the
process sees them. It had 19 constants, beside 8 in its meter and 3 in the fixed limit, gave admitted viewers no answer above capacity, and never ran in the simulator.

## Design
| Part | Idea |
|---|---|
| Pace | A virtual queue grows by 1/capacity for each exchange and drains in real time. Each reply tells its viewer to return when the queue is empty. Returns are then evenly spaced at 95% of the capacity for any number of viewers, with no gain to tune |
| Joins | Refused above 90%. New viewers cannot be paced, so refusals fill a second queue that sets the share of descriptors without a join delay |
| CPU capacity | Busy time for each request |
| Packet limit | Clients mark an exchange that follows a loss. While the mark is frequent, the received rate is the limit |

The CPU, the packet limit and `admission_limit` share one `Pacer`. There are 15 named constants, and a few fractions of them. **Most of the complexity is now in `PacketLimitEstimator`**, which
must tell a limit from a past outage, random loss, a cold JVM and one lying client.

## Method
Unless stated: `sim`, 5,000 viewers, one shard on three trackers, the production clients, one seed. "3x" is a step to a third of the steady load, or join attempts up to three times a limit of 1.43.
A need is unanswered if no leader replies within 3 s. The clients changed between rows, so the rows show direction.

## Steps
| Change | Effect by itself |
|---|---|
| Queue and estimator, first version | No convergence: 28% unanswered under a packet limit (8,000 viewers, three shards), 55% under a CPU limit |
| Count steps of up to 500 ms as busy, and size groups by their cost | CPU: 55% to 12%, and about 1% from 30 s on. The meter had taken a slow group for a pause |
| A hint does not clear the retry mark | Packet limit: 52% to 15%. Loss, a follower's hint and a clean exchange at the leader had hidden all loss |
| Measured loss sets the queue to at least 4 s / (1 - loss) | Lowest goodput 68% of the peak to 88%; at 1.5x, 6.3% unanswered to 3.9% |
| Charge refused joins to the queue, and lengthen their retries | At 3x, goodput after 3 minutes 81% of the peak to 91%. Waiting viewers had piled up |
| Join delays in descriptors | Joins at 3x, CPU: 0.26% unanswered and no expiry. Packet limit: 2.4%, and 3,400 peer expiries |
| Lost joins close the share at once | Packet limit: 2.4% to 0.9%, and 5 expiries |
| Admit joins by an average, not a queue | In the unit model, a slow crowd had filled 97.5% of the capacity and caused pacing; now under 90% |
| Declining retries, and those after a silence, set no limit | After a cut of 10 s: 2.4% of lists refused to none |
| Retries count once for each peer and second | One client with 10 marked joins a second had closed an idle tracker for a minute |
| A rate 5% above the limit disproves it | With the sampling error in the probe and an exemption for crowds in the check, 13 of 300 loaded fault schedules to none |

## What failed
- **Telling random loss from a limit by the rate.** The pace overshot, the rate looked like a lower limit, and the estimate spiralled: at 15% loss, the server share rose 9 points and stayed.
  The test is now whether the *loss* changed after pacing. Heavy random loss still costs about 20 s of pacing and refused joins (0.6% of a 3-minute run's lists).
- **A threshold of 10%, means of 2 s and a learnt baseline**, to pace the 10 to 15% of loss that a slow machine had for 35 s in a large run. Outages and random loss then set limits again: pacing for 70 s after
  a cut of 60 s, and 27% unanswered at 3x. It was dropped without a commit. Loss below 15% is therefore not paced.
- **Forgetting a limit at once in a storm.** A low measurement was disproved, the joins flooded in, and 2.4% went unanswered instead of 0.6%.
- **Weighting each arrival by 1 / (1 - loss)** was rejected on paper: it reserves a time for each attempt, not each viewer, and leaves the next round under half full.

## Results
`tools/benchmark-overload scenarios/NAME.yaml [--mode sim]`: 30,000 viewers, three trackers and shards, on 8 vCPUs; one run each. Real runs have real trackers and datagrams, a token bucket in the generator
as the packet limit, and modelled transfers. The CPU rows replace `packet_limit` by `cpu_limit`. Goodput is the worst 10 s over the peak so far.

| 3x by | Limit | Mode | Explicit; after the first 40 s | Goodput | Server expiries | Peer expiries; share of their time |
|---|---|---|---|---|---|---|
| `join-overload` | CPU | `sim` | 99.87%; 99.94% | 96% | 0 | 0 |
| | Packets | `sim` | **96.9%**; 99.07% | 93% | 0 | **5,989**; 2.5% |
| | Packets | Real; void by a generator lag of 182 ms | 99.12%; 99.77% | 92% | 0 | **170**; 0.03% |
| `member-overload` | CPU | `sim` | **93.3%**; 99.89% | 92% | 0 | 21,541; 2.9% |
| | Packets | `sim`, 8 minutes | **94.5%**; **97.8%** | **85%** | **10** | 47,563; 3.6% |
| | Packets | Real, before the slower probe | **80.4%**; **89.7%** | **65%** | **11** | 57,866; 17% |
| | Packets | Real | **79.1%**; **88.9%** | **52%** | **13** | 54,728; 17% |

Under a packet limit, the servers expire in the first 30 s, and the later loss comes from the probes for a higher limit, about every 90 s. Probing four times more slowly at a long pace
took the share after 40 s from 96.7% in two runs of 3 minutes to 97.8% in `sim`, and showed no gain on real trackers. Those settle more slowly than the model, and lose
more in a probe. Moves of leaders between overloaded trackers, which `sim` lacks, are suspected and were not confirmed.

## Why the start of an overload is not explicit
At three times a packet limit, a tracker needs 13 s to tell every viewer once, and 8 s more to be sure of the limit. No protocol answers 99% within 3 s then. A storm's first 1.5 to 2.5 s of joins
precede any delay, stay, and retry. Only `admission_limit`, set below the real capacity, is explicit from the first second (0.09% unanswered at 3x).

## Next
- Limit the growth of joins before any loss, as TCP's slow start does. It would slow every mass start.
- Under loss, clients send every second attempt to a follower, which takes a quarter of a saturated tracker's packets, and half of a server's attempts.
- Wait longer after each probe that fails.
- While members are paced, no join is admitted. Replacing those that leave would lower the server share in a long overload.

## 10,000 loaded fault schedules
`fault-loaded.yaml` from seed 100001 had no violation on either build. Lasting overloads rose from 4 at c7eca1f to 24 at 0276624. Eighteen of the 24 had nothing paced and 10 to 33% of the needs unanswered
(seeds 100025, 105142, 108590), which none of the 4 had. The clients began to defer hints in between (fe2aa7d), which is the suspect; it was not bisected. The other six were paced (seeds 100684, 103282, 108353).
