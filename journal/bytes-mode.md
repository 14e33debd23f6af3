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

## The emulated network

Each ISP is a network namespace with one JVM, which runs its viewers and servers, each on its own address from the scenario's map. A core
namespace on each machine joins its ISPs; host 0's holds the trackers and the account service. Packets between two hosts of one ISP take the same path as any other:

| Stage | Device | Limit |
|---|---|---|
| A viewer's router | Its own namespace | nftables `masquerade`, with `ct state new drop` on input unless it is `accepting_input`, and `fully-random` for `dependent_mapping` |
| The sender's uplink | `access`, in its ISP | `uplink_mbit`. A viewer with 0 sends its requests and ACKs without a limit |
| The link to another ISP | `delayN`, in the core | `network.inter_isp_mbit`, for each ordered pair. `sim` has no such limit |
| Delay | `delayN` | Half of `network.round_trips`, by netem, or else by a TUN device and threads that run at nice -10 |
| The receiver's downlink | `ispN`, in the core | `downlink_mbit` |

Rates include headers, at an MTU of 1,500. Each link drops packets beyond 50 ms or 96 KiB of queue, whichever is more. TCP uses the machine's default
congestion control. The netem path has been tried only with a plain queue in netem's place; a wrong delay makes the run void.

The namespaces have no names, and the run's data is on a tmpfs that only they can see. The kernel removes both when the processes end, which
they do when the command ends for any reason. The caller's own namespace is never changed, apart from the tunnel's socket. SIGKILL leaves a few KB of logs in a
`sowatch-bytes*` temporary directory.

## What is not real

- Tracker datagrams cross the access links, but the delay and faults of exchanges (`trackers.round_trip`, `network.datagrams`) are added at the client.
- A viewer's cache starts with what its session has played. Cached pieces are hard links to one copy in memory, so disks are not measured.
- An unreachable peer ignores handshakes. Failed pairs, and a viewer that leaves without notice, lose their packets to a rule. A corrupt peer sends zeros. The checker
  compares received bytes with the generated title, not with its hashes.

## Report keys and void runs

On several machines, each is judged alone, and has these keys under `hosts`.

| Key | Meaning | The run is void if |
|---|---|---|
| `generator.lag_p99_ms` | How late the worst ISP's event loops and hashing threads ran a task | It exceeds 100 ms |
| `generator.cores` | CPU of the ISPs, the core and the trackers | |
| `network.round_trips` | UDP probes between groups, which bypass the access links | p50 is off by over 3 ms and 1%, or p99 is over 25 ms too long. Between ISPs, where links may queue, only if too short |
| `network.delay`, `network.congestion_control` | What the kernel provided | |

On several machines:

- ISP *i* runs on host *i* modulo the host count. Servers outside the ISPs count as one more ISP. Host 0 also runs the trackers and the account service.
- The start is postponed by up to 2 minutes, until every host is ready. Wall clocks must agree within `--clock-tolerance` (50 ms).

## Results of `bytes-homes`

`bytes-homes.yaml` has 7 ISPs of one size, 3 titles of 2 MB pieces, the routers of `homes`, and unreachable, slow, corrupt and lying peers. A seed gives both modes the same
viewers, sessions and routers. `bytes` ran once for each seed on 7 AMD EPYC virtual machines of 8 vCPUs, with the user-space delay. Each cell is `sim` / `bytes`.

| | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Mean viewers | 357 / 356 | 319 / 319 | 352 / 352 |
| Late pieces, of over 10,000 | 0 / 0 | 0 / 0 | 1 / 0 |
| Server share | 7.6% / 9.3% | 12.5% / 14.1% | 11.8% / 15.4% |
| Cross-ISP share | 21.1% / 23.5% | 26.8% / 28.6% | 25.5% / 28.6% |
| Failed paths | 12.2% / 11.7% | 11.1% / 7.7% | 7.9% / 9.6% |
| First piece p50, ms | 351 / 631 | 323 / 647 | 353 / 659 |
| Fetch time p99, ms | 1,727 / 2,239 | 1,727 / 2,287 | 1,727 / 2,367 |

No run violated a promise. Seed 2's is void, because one machine's round trip was 3.7 ms too long. `sim` understates each share by 1.6 to 3.6 points;
[nat-lab.md](nat-lab.md) has what is known of the cause. The links between ISPs were never full.

## With relays, on one machine
`bytes-homes.yaml` on 6 cores of a machine with a load average of 40 to 150, one run each. No run was void, and none had a late piece or a violation. Each cell is `sim` / `bytes`.

| Seed; scale; viewers | Delivery cost | From servers | Relayed | Fetch time p90, ms | Paths tried |
|---|---|---|---|---|---|
| 1; 0.15; 49. Before [the last change of ranking](slot-shortfalls.md) | 86.4 / 85.5 | 34.9 / 35.1 | 3.2 / 4.1 | 1,727 / 1,839 | 64 / 93 |
| 2; 0.2; 49 | 75.4 / 81.1 | 17.6 / 24.3 | 4.3 / 2.7 | 1,655 / 1,951 | 92 / 115 |
| 3; 0.2; 84 | 60.6 / 73.1 | 18.1 / 23.7 | 4.0 / 2.9 | 1,655 / 1,911 | 127 / 240 |
| 2, with a simulation on the same cores | 75.4 / 88.2 | 17.6 / 27.3 | 4.3 / 2.5 | 1,655 / 1,999 | 92 / 112 |
| 3, the same | 60.6 / 76.8 | 18.1 / 26.9 | 4.0 / 3.6 | 1,655 / 1,983 | 127 / 264 |

**The target of 1.5 points is missed on seeds 2 and 3.** It is not only chance: tracker round trips from 24 to 36 ms move `sim` between 73.7 and 77.6 on seed 2, and between 60.2 and 62.2 on seed 3.

**Slower transfers are enough to explain it.** A window is sized for the uplink's rate, and real transfers took 15 to 18% longer at p90. `sim` shows the same effects when 93% of the uploaders always deliver less than they state:

| Delivered share of the rate | Cost, seeds 2; 3 | Fetch time p90, ms | Paths tried |
|---|---|---|---|
| 95% | 75.6; 61.1 | 1,807; 1,735 | 74; 151 |
| 90% | 74.1; 64.1 | 1,799; 1,823 | 100; 188 |
| 80% | 86.4; 71.8 | 2,023; 2,063 | 148; 239 |

Why they are slower was not separated: QUIC's start, the emulated network, cold JVMs or the busy machine. Cold JVMs are likely on seed 3, whose first scored minute cost 60.8 / 82.6 and its second 60.3 / 62.2.
Seed 2 has the opposite order: 84.9 / 85.7, and then 65.7 / 76.4. `homes`, where most uplinks are idle, cannot be run in this mode.
