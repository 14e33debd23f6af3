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

## Report definitions

| Key | Definition |
|---|---|
| `datagrams_per_viewer_second`, with `_worst_5s` | Exchanges, audits and probes that viewers and servers sent. `datagrams_from_trackers_per_viewer_second` has those that they received |
| `clients` | For `full_viewer`, `protocol_viewer` and `server`: `exchanges_per_viewer_second` and `exchange_share_by_purpose`, retransmissions included; for viewers, their `count` |
| `late_share`, `late_share_worst_10s` | Of pieces due, never-delivered ones included. The window slides by 1 s over deadlines |
| `stall_share` | Time that playback waited past deadlines, over that and the time played |
| `gated_viewers` | The same without the joiners of a `join_storm`, if there are any. The gate then uses these values |
| `refused_share`, `refusals` | Of answered list requests, and by reason. Redirects and requests for an echo count only as latency |
| `postponed_share`, `unanswered_share` | Waits without a leader's reply in 3 s: those whose client then sent nothing until a time to return that it held, while the shard answered other clients; and the others. A descriptor's join delay is an answer, and a refusal |
| `expired_peer_share` | Of peers' time, that in which their last acknowledgement was over 15 s old |
| `deferred_count` | Refreshes deferred while the viewer's list was valid. They are neither refusals nor latency samples |
| `direct_share`, `fallback_share` | Pieces with any byte from direct admission; the same without the first piece of each join and seek |
| `list_p50_ms`, `list_p90_ms`, `list_p99_ms`, `list_p999_ms`, `list_p99_ms_worst_5s` | First send to usable list, with retries, minus one configured round trip and any wait during the warm-up. A refused request that the viewer does not repeat counts up to the refusal. Exact to 255 ms, then to 1% |
| `stability.send_rate_ratio`, `.send_rate_worst_5s` | Exchanges and probes in the busiest 5 s: over the rate before the first event, and for each viewer and second. Viewers that an event brings or restarts are left out |
| `stability.send_rate_ratio_beyond_allowance` | The same ratio without the windows, from a fault's start until 30 s after its end, that stay within 0.20 a viewer and second, or 0.34 if a quorum is lost or unreachable |
| `stability.hint_rate_worst_5s` | Hints received for each viewer and second |
| `stability.server_share_rise` | The worst 10 s from 30 s after a tracker or network fault begins, or after it ends if a quorum is lost or unreachable, minus the share before the first event. With `--reference FILE`, minus that of the same run `--without-faults` |
| `stability.refused_share` | `refused_share` without the periods from the loss of a quorum until 30 s after its end |
| `gate` | No violation; at most 0.01% late, 0.5% in the worst 10 s, and 0.01% stalled; a send rate ratio beyond the allowance of at most 1.5, at most 0.02 hints a viewer and second, and a rise of at most 2 points; outside overload, at most 0.1% refused. Faults with an event in the first 10 s miss it, because no normal level is known |
| `void_reasons` | Why the run cannot be trusted, such as no list, no answered audit, or groups that were not ready in the last 45 s |

The lab computes lateness itself. A piece's deadline is 4 s after the earlier of its first attempt and its turn. The first turn is
the join or seek, and later ones follow every piece duration. A piece that is missing 4 s after its turn stalls playback, which
delays the later turns. A piece that a seek or a departure makes unnecessary before its deadline is not due, but its bytes count.

## The checks

| Counter | Counts |
|---|---|
| `hash` | Corrupt or missing bytes accepted. A piece reported or served without a verified copy. A refetch from the peer that corrupted the piece. A peer listed after its shard acknowledged two accusers |
| `slots` | More usable leases than slots, over all shards. A lease is usable from its list's arrival until 30 s after the request, or until an exchange omits it. After a lower report: excess renewals by a shard that acknowledged it, and any excess 47 s later. A transfer without its lease. More uploads than slots |
| `map_version` | A list older than one that the viewer had when it asked, across its restarts too. The use of an older list that overlapped a newer one |
| `durability` | An acknowledgement with a lower holdings sequence than an earlier one, within 5 minutes. An audit that differs from what was acknowledged |
| `silence` | A list or range extension that arrives 20 s after its source's last message to that shard, even if the viewer ignores it |
| `live_source` | A list that does not cover the request, or names pieces that the source had not reported to that shard or had evicted with an acknowledgement. A lease between two classes of router that cannot connect, once the shard has acknowledged the source's. A reply with neither list nor refusal. Any 10 s after a deadline without a byte of the piece, while a server with the title had a free slot. A transfer counts as delivering for at most the time that its bytes take at 5% of the title's bitrate, or of the downlink if that is lower |

After each tracker event, 2% of the sources (`--audit-share`) read their holdings back from every shard that they use. Their own
exchanges are withheld until the audit has been answered, so they cannot repair a loss first.

The checker cannot see a slot that a tracker leaks, or a peer that it bans on one accusation: both only make a source absent from
lists. The shard's unit tests cover them.
