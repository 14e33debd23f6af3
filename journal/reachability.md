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

Both ends punching at once, as in the textbook, fails on a Linux router that accepts input: the earlier datagram takes the port. So the viewer's only punch has a hop limit of 2, the source punches 100 ms after a notice that left
with the list, and the viewer dials only when that punch has arrived. Dialling the punch's origin is also connection reversal, with no further message, and a pair that cannot connect costs no handshake.
A hop limit of 2 does not pass a second NAT, so the viewer dials blind after two timeouts.

This rests on timing. With a delay of 60 ms, two routers that accept input failed once on a loaded machine. The cause was not isolated: the delay was raised, and the viewer no longer dials blind while its shard withholds the notice.
The safe design, in which the viewer confirms its punch before the notice is sent, costs an exchange for each path, and was not built.

A lost notice is made good by the viewer, whose exchanges carry a flag while a path is unopened. Repeating notices in the source's acknowledgements would have cost no datagram, but up to 4.5 s.
The flag also covers a first join, whose endpoint is not proved yet, a changed mapping and a failover.

## Failed pairs

One pair in ten never connects. Counting those as `UNREACHABLE` would back off a healthy peer after any two, and unlist it until its next heartbeat after each, which ends its other viewers' leases.
`NO_PATH` is remembered at the source under the viewer's public address, for 10 minutes, so it also holds for the viewer's next process and shows in `explain`.
Three in a row with no delivery in between back the source off; that happens by chance once in a thousand.

Real routers found two faults that the scripted tests had not. A restarted router broke one transfer, and the viewer then avoided its only peer for 2 minutes; a failure is now excused if either end's origin changed around it.
And the first exchange had no local endpoint, so a neighbour was listed at its public one, which a Linux router does not hairpin.
The simulator's checker found a third: a viewer on HTTPS never classifies itself, and so kept a lease on an unclassified source that turned out to be filtered.

## The first piece

Line 3 asks for a start within 10% of `servers-only`. The wrong guess was that the path's setup is the problem. It is the uplink: 2 MB at 10 Mbit/s take 1.6 s however the path is opened.

| Option | First piece p50 / p99 | Note |
|---|---|---|
| From the list's peer | 939 / 1,951 ms | `servers-only`: 291 / 1,191 ms. 12,000 viewers of `homes` |
| An urgent join, answered with a server's lease | not built | A second exchange for each join and seek, a covering peer lease given up at each seek, and a UDP-blocked viewer still waits 1 s for its list |
| **Directly from the descriptor's server, while the list is asked for** | 287 / 1,047 ms | Chosen. `homes-sample`, where the first option has 991 / 1,959 ms and `servers-only` 289 / 1,191. Delivery cost rises from 29.38% to 29.79% |

A reader that opens a new stream is treated as a seek, at most twice in a row and then every 10 s, or random access would use no peer at all.

## Measurements

`homes-sample` in `sim`, seed 1, one run each, before lease windows:

| Variant | Delivery cost | From servers | Paths that fail |
|---|---|---|---|
| Traversal off | 104.25% | 63.85% | 9.0% |
| Ranking blind to classes, but learning from failures | 32.40% | 4.58% | 37.5% |
| By class, open peers free | 30.88% | 4.36% | 7.7% |
| Open peers at 0.15 | 29.92% | 4.08% | 7.7% |
| **Open peers at 0.3** | **29.79%** | 3.98% | 7.6% |
| Open peers at 0.6 | 29.69% | 3.81% | 7.6% |
| At 0.3, without a price of 0.05 that steered open viewers to dependent mappings | 29.74% | 3.99% | 7.6% |
| Every peer open | 20.09% | 1.24% | 1.2% |

- The price of an open peer is scaled by the ratio of viewers that need one to open peers, so it is 0 where everyone is open. 0.6 gains a tenth of a point, but puts a near open peer above the threshold of a costly source and adds 1% to the exchanges.
- The steering price gained nothing and was removed. The search visits dependent mappings first anyway.
- Blind ranking was expected to be far worse. A failed path costs no deadline and a viewer with four failures gets open peers, so it learns its class the slow way, with five times the failed paths, twice the notices, and 486,050 listings that break promise 5.

The same sample on seed 11, with lease windows and guided retention; one run each. No piece was late in any:

| Variant | Delivery cost | From servers | First piece p50 / p99 | Exchanges for each viewer and second |
|---|---|---|---|---|
| Traversal on | 24.05% | 3.87% | 285 / 995 ms | 0.291 |
| Ranking blind | 25.99% | 4.87% | 283 / 947 ms | 0.301 |
| Traversal off | 93.90% | 65.79% | 289 / 1,151 ms | 0.284 |
| Every peer open | 16.40% | 1.21% | 291 / 1,127 ms | 0.282 |
| `servers-only` | 110.72% | 88.19% | 291 / 1,639 ms | |

For 100 exchanges, the trackers sent 3.4 notices and answered 0.42 probes. With the reflections, that is about 2% of their datagrams, or 5% with the exchanges that
NAT adds over open peers. This counts simulated datagrams; the CPU share was not measured.

The direct first piece first delayed the second: no piece was blocked, so a title that was open before its first read sent no join until the next piece was due. The demo's trace showed it.
