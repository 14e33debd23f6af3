# Relays inside the ISP

## Problem
On `homes`, 18% of the viewers connect only to open peers, 15% of the holders serve only open viewers, and a tenth of all pairs fail. A census of the paid transfers found a holder in the viewer's
own ISP that it could not reach behind 4.7 of 23.9 points. An emulation in which all pairs connect promised 5.7 points, but had no second hop, no windows on the relay and no limit on its downlink.

## The transport
| Option | Verdict |
|---|---|
| The relay fetches the piece and serves it | No. It needs a grant for the title, reads the content, and doubles the time of a piece |
| The relay forwards QUIC datagrams, as TURN does | Not built. It cannot serve the 3% of viewers without UDP, a sixth of those who need it. Netty's codecs would also need virtual addresses |
| **The relay joins two TCP connections, and TLS runs through it** | Chosen. Any NAT lets both ends dial out, the existing TLS and HTTP code is unchanged, and flow control couples the hops. A relay never opens a connection, so it cannot be aimed |

The price is that a cancelled transfer ends the path, since HTTP/1.1 has no other way to stop. The tickets cross the network in the clear; whoever can read them there can also reset the connection, and gains nothing more.

**A lease's bytes are a rate, not a count.** A viewer that is faster than planned fits more pieces into a window. A count would cut the last one in the middle, and the viewer would have to track it.
The relay instead paces at 1.25 times its slot rate, which also keeps its household's queue short.

## The lease
| Option | Verdict |
|---|---|
| One record with a relay and a second window | No. During an upgrade, a leader of the previous release would not charge the relay, and could give its slot away |
| **Two ordinary leases, whose ids differ in one bit** | Chosen. No record changes, the viewer names both, and the checker counts both as it counts any |

The relay's window has the same length, and starts at its next cell. An extra cell for the unaligned clocks is not needed: the first byte reaches the relay about 100 ms after the source's window opens.

A relay offers as many concurrent transfers as its fastest download leaves beyond twice its own bitrate. **Wrong guess:** that its uploads could count against that limit too, to spare an account.
Peers with eight slots have a third of all uplink and often a small downlink, so any upload closed them as relays.

## Failures
A viewer cannot tell a dead relay from a dead source, and TLS turns altered bytes into a closed connection. So neither is accused: the viewer avoids the relay for 30 s, and the source after a second relay ([later a third](slot-shortfalls.md)).
Otherwise the nearest-first search would keep offering a broken relay, which is always idle. Four viewers' failures in a row therefore suspend it, as a relay only. Deadlines need nothing new, since a relayed source is watched like any other.

## The search
It runs only when no near holder connects directly, and reads at most 3 holders and 12 relays for each. Relays are in one trie by locality for each shard, with the holders' own code.
The classes that the viewer can connect to are searched again only if the direct search met a failed pair there.

## Numbers
`sim`, `homes-sample` with splits on, seed 11, 60 s scored, one run each. Viewers polled, without hints. The model has both hops' round trips, the relay's gate, window, uplink and downlink, and the workload's failed pairs on each hop, so 19% of the circuits fail.

| Variant | Cost | From servers | Relayed |
|---|---|---|---|
| Relays, with the shorter restart hold | 21.43 | 1.94 | 8.6 |
| ... a distant holder only in place of a server outside the ISP, and no limit on a relay's downlink | 20.64 | 2.12 | 8.5 |
| ... a shard that lacks a relay wakes a dormant open peer | 20.86 | 1.87 | 9.2 |
| ... copies behind any NAT count, and an open holder's premium is 30% of what it was | 21.21 | 1.93 | 8.7 |
| ... [cached copies move to their partition](title-moves.md) | 19.76 | 1.79 | 8.3 |
| All four | 18.60 | 1.95 | 9.2 |
| **As built: all four, with relayed time alone counted against the downlink** | **18.83** | 1.99 | 8.9 |
| The same with hints | 18.90 | 2.09 | 8.4 |
| All four; an open peer's price 0.6, and a factor of 0.5 for each other copy | 18.65 | 1.91 | 9.2 |
| All four; retention's weight for servers 0.35 in place of 0.8 | 18.64 | 2.15 | 9.1 |
| All four; a server price of 0.9 inside the viewer's ISP | 18.37 | 5.07 | 8.9 |

Each row that starts with dots is that change by itself. The switches were throwaway patches. The last row also lowers the map cost from 13.8 to 12.2, but exceeds the 4.1% allowed for servers, so the price stays uniform.

Relays by themselves took the sample without splits from the 23.9 of an earlier run of 120 s to 20.3. With 20,000 viewers, on seed 1, they took 25.7 to 23.0; a price of 0.25 in place of 0.4 gave 22.9.
So the emulation promised about 2 points too much. In the first version, half of the searches that met a near holder found no relay, although open peers used only half of their uplink:
they are in the shards of the popular titles that they watch, and the rare titles need them. That led to waking them.

`homes-quarter`, with hints, seeds 501 to 503, 180 s scored: **18.8%, 19.7% and 18.3%**, with 2.0 to 2.1% from servers and 8.8 to 9.3% relayed. The target of 18% is missed.

**Under faults relays gained nothing.** Eight runs of 3,000 viewers in 4 ISPs had random tracker and server faults, clocks up to 2% off, and two restarts of a fifth of the viewers. None had a violation.
Four were repeated without relays: as many pieces were late (0.07 to 0.43% either way), and the cost was 0 to 1.9 points lower. The cause was not sought; drifting clocks put viewers on whole slots, and a relayed one takes two.

## What is left
A throwaway census of the row "All four" classified each paid transfer by the best holder online in the viewer's ISP, in points, with a sampling error of about 0.15 on the first row:

| Best holder | Connects directly | Needs a relay |
|---|---|---|
| None | 14.2 | |
| Awake with idle time, for a cached title | 0.65 | 0.75 |
| Watching the title, with idle time | 0.25 | 0.55 |
| Without idle time | 0.5 | 0.25 |
| Dormant | 0.3 | 0.35 |

First pieces add 0.55, and servers outside the ISP count a second time with 0.8. The second and third rows were not explained further; a budget in another shard, which one owner for a peer's slots would remove, is one candidate.
Nothing here measures what the search costs a real tracker, or relays in `bytes` mode.
