# Reachability: classification, ranking and rendezvous

## Problem

Ranking assumed that a peer accepts connections. About nine in ten are behind NAT, and with 80% unreachable, delivery cost at 2M viewers was 81% in place of 26.5%.
An unreachable peer also cost its viewer a connect timeout inside the deadline: with three such neighbours the first byte took 1.4 to 2.4 s, and since one accuser cannot back a
peer off, all three still outranked the server. [peer-transport.md](peer-transport.md) chooses the transport; this entry is about who is paired with whom, and when.

## Who classifies

| Option | Why not |
|---|---|
| The shard, from the origins of exchanges | One leader sees one mapping. Comparing two trackers' views needs messages between them for each viewer, and again after each failover |
| A STUN library and separate STUN servers | Another port, process and credential to operate, and unauthenticated answers. The test must use the socket that carries exchanges anyway |
| **The viewer, with trackers as stateless reflectors** | Chosen. Two probes and three reflections for each process. Each exchange restates the class, so nothing is logged and the record format is unchanged |

- Probes start with the first acknowledgement. Sending them with the join would save a round trip, but would triple the datagrams of a join that an overloaded tracker sheds.
  Until the answer, a shard takes a viewer with a private address for an independent mapping, which is right for five NATs in six; the others report at once.
- A tracker has two extra ports, not one. The filter test is valid only from a port that the client has never sent to, and with a single tracker the mapping test must send to a second port.
  With one port, a second round within the router's timeout would find every NAT open. On Linux the unsolicited datagram would also take the connection-tracking entry, and make the mapping look dependent.
- One tracker cannot vary its address, so a filter by address alone passes as open. Open peers behind a NAT therefore get notices too. A mapping that depends on the address alone passes as independent;
  such a viewer fails four times and then gets open peers only.
- A changed mapping costs no probe to notice. Each exchange carries a cookie of its origin, and the acknowledgement names the origin only when the cookie is wrong.

## The rendezvous

The first idea was to use the stamp's echo as the proof of return routability. It is bound to the address only, and for a token with an attested address not even to the real one. The mapping cookie
covers the real origin with its port. The same gap existed on the source's side, where a forged origin would have received the notices; a review of the finished code found it.

Both ends punching at once, as in the textbook, fails on a Linux router that accepts input: the earlier datagram takes the port. So the viewer's only punch has a hop limit of 2, the source punches 60 ms after a notice that left
with the list, and the viewer dials only when that punch has arrived. Dialling the punch's origin is also connection reversal, with no further message, and a pair that cannot connect costs no handshake.
A hop limit of 2 does not pass a second NAT, so the viewer dials blind after two timeouts.

A lost notice is made good by the viewer, whose exchanges carry a flag while a path is unopened. Repeating notices in the source's acknowledgements would have cost no datagram, but up to 4.5 s.
The flag also covers a first join, whose endpoint is not proved yet, a changed mapping and a failover.

## Failed pairs

One pair in ten never connects. Counting those as `UNREACHABLE` would back off a healthy peer after any two, and unlist it until its next heartbeat after each, which ends its other viewers' leases.
`NO_PATH` is remembered at the source under the viewer's public address, for 10 minutes, so it also holds for the viewer's next process and shows in `explain`.
Three in a row with no delivery in between back the source off; that happens by chance once in a thousand.

## The first piece

Line 3 asks for a start within 10% of `servers-only`. The wrong guess was that the path's setup is the problem. It is the uplink: 2 MB at 10 Mbit/s take 1.6 s however the path is opened.

| Option | First piece p50 / p99 | Note |
|---|---|---|
| From the list's peer | 939 / 1,951 ms | `servers-only`: 291 / 1,191 ms. 12,000 viewers of `homes` |
| An urgent join, answered with a server's lease | not built | A second exchange for each join and seek, a covering peer lease given up at each seek, and a UDP-blocked viewer still waits 1 s for its list |
| **Directly from the descriptor's server, while the list is asked for** | FIRSTPIECE | Chosen |

A reader that opens a new stream is treated as a seek, at most twice in a row and then every 10 s, or random access would use no peer at all.

## Measurements

MEASUREMENTS
