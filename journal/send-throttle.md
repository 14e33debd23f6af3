# A network device that drops replies

## Problem
In the [first run of `zone-faults` with 2M viewers](where-the-time-goes.md#runs), one tracker's power loss began a collapse that never ended. A survivor with three shards had to send 57,000 replies a second, and its virtual device carried 56,000 to 85,000.

1. The device dropped 12,000 to 27,000 packets a second, replication's among them. `SO_PRIORITY` had no effect, because the drops were behind the queueing discipline. The send calls succeeded.
2. TCP's retransmissions raised the time from a decision to its reply from 20 ms to 100 to 600 ms.
3. That is beyond the clients' timeouts, so they repeated their exchanges at the leader and its successor. The cluster received 1.5 to 2.4 times its load.
4. Each late commit released several batches at once, which overflowed the device's queue of 2,000 packets at any mean rate.
5. The packet limit's estimator saw nothing. By design it ignores a retry whose first copy arrived, and all retries while commits are slow.

## The simulator
It had only a limit in front of the socket. `send_limit` drops a tracker's outgoing datagrams beyond a burst of 40 ms, and delays its commits by 6 s times the square of the loss. That fits the run's 3%, 17% and 28% of loss, with 25, 100 to 300, and 600 ms.
The model has no election from lost heartbeats, and is harsher than the machines were: it collapses well below the limit.

## Options
`scenarios/send-limit.yaml`, seed 1: a tracker is killed at 10 s. Clients normally send 1,000 exchanges a second. Figures are for 30 to 90 s.

| Design | Limit | Sent a second | Timely acknowledgements a second | Peer expiries | Server share |
|---|---|---|---|---|---|
| For comparison, `packet_limit` | 1.55 | 990 | 980 | 2 | 4% |
| None | 1.55 | 1,690 | 330 | 3,860 | 53 to 72% |
| Discard a share of the requests that grows with the loss (not committed) | 1.55 | 1,880 | 360 | 2,930 | 43 to 63% |
| **Hold replies to a rate that follows the loss, and discard requests while they wait** | 1.55 | 1,000 | 980 | 129 | 4 to 5% |
| The same | 1.2 | 990 | 950 | 659 | 4 to 10% |
| The same | 0.95 | 990 | 840 | 1,440 | 5 to 19% |

**Wrong guess: that a lower mean rate would end the loss.** The bursts of step 4 sustain it by themselves, so the replies have to be spaced.

The signal is the kernel's count of dropped packets, which no client can fake, and which needs no test for other causes. Rejected on paper:

| Signal | Why not |
|---|---|
| Retries whose first copy arrived | While commits are slow, a client has used its attempts before a reply is lost |
| Slow commits | A slow disk would lose requests that it could have served |
| The host's TCP retransmissions | They include viewers' exchanges over HTTPS, and do not say which end is at fault |

A policer outside the machine stays invisible to it, if it drops only replies. `admission_limit` covers that.

## On real machines
The collapse ended ([run 3](where-the-time-goes.md#runs)), on other machines and with changes to placement too. That run and the next showed three faults of the first version, 69c42da3a:

| Fault | Change | Its own gain in `sim` |
|---|---|---|
| A replica's catch-up filled the device. The throttle took that for its own excess, and viewers were paced for 30 s | It lowers the rate only if replies are 70% of the packets | Not modelled |
| After a steal had ended, the rate grew by only a tenth each second, while discards tripled the requests | The growth accelerates, to 5% a period | At 1.55, 69 expiries for 129. At 0.95, a rise of 7.7 points for 17.5 |
| The estimator disproved the limit, because the throttle's rate varies, or blamed slow commits. Trackers discarded 30% and paced nobody | Neither happens while the throttle discards | A crowd of half the viewers and a kill, at 1.25: seed 1 ends with 1,090 exchanges a second for 2,400, but its long pace expires 10,000 peers for 2,900 in the last 40 s. Seed 2 recovered without the change |

In overload, 29% of all exchanges were retries at a successor, and their redirects. Not answering those while throttled changed nothing in `sim`, because the successor was seldom the throttled tracker. It was not committed.

## Followers that discarded their redirects
A thread that leads nothing discards viewers' datagrams while a leader's thread gets under 85% of the time that it is busy. That was meant for [one core](overload.md). On 8 vCPUs, a hypervisor's steal had the same signature while five were idle.
After each move of a shard, its old tracker then dropped 10,000 to 37,000 datagrams a second that should have told clients of the new leader. The rule now applies only with fewer processors than serving threads.

## Stalls under steal
In a later run of `homes` with 2M viewers, both peaks of unanswered needs, 1.0 and 1.6%, were one tracker with 26 to 54% steal. It discarded 23,000 to 49,000 requests a second while its threads were under 70% busy, and it answered 43% of what it received: the throttle's floor.
The device's counters were not recorded, so the cause is inferred. A stall overflows the device's queue at any rate, each such period lowered the rate by up to 15%, and the growth restarted from 0. Trackers with almost no steal also discarded about 1,000 a second, since one tick's batches wait longer than 10 ms.

The rate now stays at the highest that the device has carried in the last 1.5 s, and discards begin at a wait of 60 ms. The estimator no longer takes a stall for an outage while the throttle discards; in the second peak nobody had been paced.
The three changes were measured together, in `sim`, with 5,000 viewers of `homes`:

| Needs unanswered | Before | After | Without a throttle |
|---|---|---|---|
| Stalls of 40 to 160 ms for a quarter of the time, two seeds | 5.7%, 6.1% | 3.5%, 5.2% | 39%, 37% |
| 80% of the demand for 40 s | 2.7% | 1.2% | 43% |
| Three dips of 1 to 6 s | 0.9% | **1.5%** | 44% |
| `send-limit.yaml` at 1.2: replies paced | 15% | 0 | Collapse |

The next run with 2M viewers paced nobody through the crowd and the tracker's loss, and left under 0.1% unanswered there. It had other machines and other changes too.

The last column is [reply-policer](bugs/reply-policer.md).
