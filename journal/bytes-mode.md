# Real bytes on an emulated network

## Problem
Every figure on savings and late pieces came from a fluid model: a transfer waits two round trips, then runs at its fair share. The model
needed a check against real TCP, with at least 300 viewers at 4 Mbit/s (1.4 Gbit/s), on a kernel that has HTB but no netem. Figures below
are from a 32-core virtual machine that other jobs shared, at load averages of 17 to 60. Current results are in docs/lab-bytes.md.

## What it found: slow start looked like a slow peer
At the reference round trips (5 to 60 ms) the modes agreed on the first valid run: server share 4.58% against 4.67%, cross-ISP share 15.2%
against 14.2%. Longer paths did not. With one ISP, 50 viewers, one title, 40 s scored and one round trip everywhere, the server share was:

| Round trip | `sim` | `bytes`, before | `bytes`, after |
|---|---|---|---|
| 20 ms (10 s scored) | | 6.9% | |
| 100 ms | 7.8% | 95.4% | 9.3% (6.9% with CUBIC) |
| 200 ms | 10.2% | 97.6% | 9.1% |

At 100 ms every new connection had 240 to 350 KB at the 700 ms check, whatever its uplink: two round trips of silence, then a window that
doubles from 14 KB. The viewer divided by 700 ms, projected a miss, and reported the peer as slow. Two such reports back a peer off, so
nearly every peer was. No piece was late, because servers took over, so only the cost showed it.

| Option | Verdict |
|---|---|
| A later first check | Rejected: the rescue of a dead peer has only 0.3 s of slack (deadline.md) |
| Confirm every verdict 250 ms later | Rejected: it delays the rescue of every truly slow peer, and by calculation still fails at 200 ms |
| Divide by the time since the first byte | Rejected: by calculation it fails from about 130 ms, and every environment needs a new call |
| Sample at 450 ms, judge the last 250 ms, and wait while the rate grows 1.6 times between checks, for at most 1.4 s | Chosen |

Dead peers, and slow ones on short paths, are still replaced at 700 ms. A transfer that is on time at 450 ms skips the 700 ms check. In `sim`
(`steady`, scale 0.02, 2.4M pieces, one run each) neither version had a late piece, shares moved by under 0.03 points, and CPU rose 4%. Fetch
time p99.9 rose from 1.8 to 2.1 s, probably because marginal peers that will meet the deadline are now kept.

Still open: at 200 ms, 0.6% of pieces are late (3 of about 500, before and after), and none in `sim`, which has no slow start. At 400 ms, two
round trips exceed 700 ms, so every new source counts as unreachable: before the change, 39% of pieces were late in `bytes` and 86% in `sim`, and
the change does not address that. The verdict time has since come to follow the observed round trip (deadline.md).

## Namespaces
- **One for each viewer** needs a JVM each, or threads that call `setns`. A thread inherits the namespace of whichever thread started it,
  and the JDK starts virtual threads' carriers on demand, so sockets would land in arbitrary namespaces. Not built.
- **One for each ISP, with one JVM**, was chosen. The rule for locally sent packets precedes the `local` table, so traffic between two
  addresses of one namespace leaves it and is shaped. Each JVM records its own hosts, and the results merge as those of cluster hosts do.
- **Named namespaces** (`ip netns add`) outlive a SIGKILL, and need unique names and a sweep. Those of `unshare` need neither.
- Admin and account listeners demand TLS beyond loopback. With `route_localnet`, the ISPs reach the core's 127.0.0.1, so the launchers are unchanged.

## Delay without netem
vde's `wirefilter` has one delay for a link, but here the delay depends on both addresses. So each ISP's packets go to a TUN device, whose reader
looks up the path and writes them back later. Offload headers pass through, and threads poll every 0.5 ms.

| Version | Same-ISP round trip (25 ms), p50 and p99 | Late pieces | Server share | Cross-ISP share |
|---|---|---|---|---|
| One thread for each ISP (load average about 50) | 98 and 967 ms | 12.8% | 45.3% | 46.8% |
| At nice -10 (load 48, 50 s scored) | 34 and 138 ms | 0 | 5.2% | 22.8% |
| And one queue and thread for each 50 hosts (load 33) | 27 and 34 ms | 0 | 4.6% | 15.2% |

The wrong guess was that offloads would make packets large and cheap. They average 2 KB, ACKs included, because paced TCP at these rates sends
two segments at a time. Each costs about 30 µs, since a write runs forwarding, shaping and the receiver's TCP stack. The largest ISP's thread was at 82% of a core.

In both bad runs the viewers' own lag was under the 100 ms limit (72 and 8 ms at p99), so lag alone would have passed them. The round-trip probes
made them void.

## Comparing 350 viewers to within 3 points
Both modes take their viewers from one generator, so a seed gives the same arrivals, links, sessions and bad peers. What remains is the
matching's sensitivity to timing: changing only the tracker round trip (28 to 34 ms) moved `sim` between 14.2% and 15.0% cross-ISP.

Separate caches would take over 30 GB. Smaller pieces would have changed the transfers under test, so each verified piece is replaced by a hard link instead.

## Several machines
Each machine keeps the single-machine layout, a core namespace and its ISPs, and the cores are joined by tunnels after the inter-ISP link and the delay.
So shaping, delay and the probes are the same code in both cases.

| Choice | Alternative |
|---|---|
| VXLAN, created from the caller's namespace directly into the core's | Real routes: the hosts' addresses come from the map, and a cloud network drops them. The kernel had no IPIP, GRE or WireGuard |
| Host 0 starts the trackers, and the others reach its 127.0.0.1 through the tunnel | `--trackers`, as in cluster mode: they would need routes back to the viewers' addresses, and the account service ranks servers by the address that asks |
| Every machine generates and publishes the titles, which is idempotent | Copying 1 GB to each |

Three surprises. VXLAN drops a frame whose source is the device's own MAC address, so the one address of all other links could not be used. Between two
devices on one machine, the kernel bypasses encapsulation and keeps the sender's route, so packets looped; the test therefore gives each host a
namespace. And a dead run's devices held their network ids for over 20 s, so the id now derives from the run.

| Run, at 100b05a | vCPUs | Between ISPs | Outcome |
|---|---|---|---|
| 1 | 6 and 6 x 2 | 500 Mbit/s | Void: lag p99 up to 763 ms, 10% late. 5 `hash` violations, see below |
| 2 | 8, 3 x 6, 2 x 4, 2 | 500 Mbit/s | Valid, over TCP and without NAT: server share 4.7% against 5.1% in `sim`, and cross-ISP share 14.4% against 13.7% |
| 3 | The same | 20 Mbit/s | Void: host 0's round trips inside its ISP were 3.5 to 3.8 ms too long at p50, against a tolerance of 3 |

Run 3 is only a hint, but a clear one. With links that fill, the round trip between ISPs reached 118 to 164 ms at p99, 0.52% of pieces were late, and the
server share was 8.1%. The cross-ISP share rose, to 19%, probably because slow transfers are moved and more is prefetched. A cost map is the only way to
tell the trackers about a small link, and that was not tried.

The violations of run 1 said that a viewer accepted a piece before its last byte, although the SDK accepts a piece only after hashing it. The driver's
thread recorded a departure and then closed the viewer, whose lagging event loop could accept a piece in between; the recorder has no fetch for that
piece. The departure is now recorded on the event loop. The cause was found by reading, and the overloaded run was not repeated.
