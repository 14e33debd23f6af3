# The load tests, run by a model that did not write the pacing

## Method
Real trackers on eight cores of a machine whose load average was 35 to 105, so other processes took up to a tenth of those cores. One run each unless stated.
Two scratch patches found every cause below. One printed a link's last 16 datagrams for each unanswered need or expired source. The other sampled each tracker's threads and counters every 2 s.

| Test | At f9c5b9fa8 | Cause | Now |
|---|---|---|---|
| `core/check_scripted_promises` | 31 of a burst passed | The queue's order | Passes |
| `load/overload_on_whole_cores_keeps_goodput` | A shard moved 6 s after the end | The load windows | Passes: 88% goodput, 0.10% unanswered |
| The same at 3 times | 1.65% unanswered, after the first fixes | [K26](bugs/K26.md) | Passes, narrowly |
| The same at 10 times | Passes: 104% goodput, no election | | Not repeated |
| `load/slow_disks_and_dead_tracker` | 3.08% unanswered, after the first fixes | [slow-commit-retries](bugs/slow-commit-retries.md) | Passes |
| `load/restart_at_half_load` | 83 expiries | [K27](bugs/K27.md) | 0 expiries, but still fails |
| `cases/packet-limit` | 2.41 times the normal send rate | [The check](system-tests.md#the-send-rate-of-packet-limit) | Passes the restated check |

The other tests of `load` passed, on builds from before the last fixes, except the two of [load-3](bugs/load-3.md). Beside busy loops, at 1/21 of a core, goodput was 0. The one with a quota could not be run, for lack of a cgroup mount.

## A burst from one viewer
Served newest first, a burst's last exchange superseded the others, which got no reply. It failed on three cores of its own too, since cold trackers queue for over 50 ms.
What a viewer sends beyond 8 waiting datagrams now keeps its order, behind the other viewers. A flood from one id therefore also displaces nobody.

| Rejected on paper | Why |
|---|---|
| A higher threshold for newest first | It only moves the failure, and delays lists in a failover |
| All of a sender's datagrams in order | Each retransmission would bring its stale copy to the front |

## Moves at the ends of a common overload
Five of ten samples mean overload, so a tracker stayed overloaded for 5 s after the end, and another's window cleared a second sooner. A small shard then fitted there. The model showed the same at the onset.
A thread now gives up a shard only if one of its last three samples is overloaded, and takes none if two are.

## Rolling restarts at half load
One shard has about 700 exchanges a second, and five have 200 to 350. A warm tracker carries 1,450, and one that has led for 10 s about 1,100. Two survivors must carry 2,050 and the redirects.

| Build; each adds to the one above | Expired live sources | Rise of the server share, in points | Last restart ends at |
|---|---|---|---|
| f9c5b9fa8 | 83 | 2.7 | 138 s |
| No follower sheds for 25 s after any leader change (6afe6a995) | 447 | 4.4 | 138 s |
| `status` says "rebalancing" for a busy tracker's first 30 s as a leader | 271 | 1.7 | 193 s |
| A stopping tracker hands over by exchange rate | 1,124 | 6.6 | 151 s |
| Only a former leader's thread is exempt from shedding ("Spare only a former leader's redirects"); any busy tracker makes the wait apply; a past overload excludes only a tracker that leads nothing | 0 | 1.2 | 218 s |

The runs also differ in which tracker led the large shard, and in the machine's other load, so **one run without an expiry is weak evidence**. The causes, from the samples:

- Threads that share a core count as starved at 80% load. The former leader's thread then discarded up to 2,300 datagrams a second, which only needed a redirect.
- `status` reported balance whenever a cold tracker's latest sample barred the next move. The next tracker then stopped with counts of 1, 3 and 2, or 1, 4 and 1.
- A tracker with a past overload got none of a stopping one's shards, so the other led five of six.
- With equal counts, the large shard shared a core with two others. Its thread got a third of the core, and paced its viewers.

**Wrong guess: that every redirect after a move is needed.** Most were retries of an overloaded leader's viewers, up to 1,200 a second, and answering them saturated the second survivor too.

**What stands in the way.** When the large shard's leader stops, one survivor must take it beside two others. The others' shards would have to move first. And a pace ends in the lull that it causes, after which its viewers return together.
List p99 was still 13 to 30 s in six windows of 5 s. In the variant with a kill, the successors led 4 and 2 shards, p99 was 20 s, and 15 sources expired.

## A missing piece
A changed trajectory of `RandomFaultTest` showed that a viewer took a peer's 404 for a window that had not opened yet, and asked six times. Doubling the step made it ask a server directly instead, and was dropped. It now reads the status.

## Servers under loss
With two thirds of the datagrams lost for 10 minutes, a server's link was silent for 15 s in 425 of 1,000 seeds. `ServerAgentTest` had one of the others. A timeout that heartbeats do not restart gave 312, and no backoff before the stamp expires 166.
