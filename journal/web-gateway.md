# The web gateway, signals and browsers' classes

A page sends no UDP, pins no key and connects only by WebRTC. The exchange over HTTPS delivers no hint or signal, so browsers needed another path to trackers.

## Decisions

Only the last two rows compare measurements. The other options were rejected on paper.

| Question | Choice | Rejected |
|---|---|---|
| Where the gateway attests an address | A trailer. The queue's prefetch and shedding still read the client's token, and an ordinary datagram pays one comparison of a byte | A header moves every offset |
| Its key | A credential with the role `GATEWAY`, which reuses expiry, rotation and reloading | The access key, with which any server could attest addresses |
| The way back | A random connection id in `LocalEndpoint`, so no sender or reply code changed | The claimed peer id, with which a page could take another's replies |
| The origin's port | A hash of the peer id. The mapping, its cookie and open paths outlast a gateway | The TCP port: each reconnection would end the peer's paths |
| Transports | Two classes of `Reachability`. The index, dormant records, metrics and checker already go by class, and an earlier tracker rejects the exchange instead of listing a wrong pair | A capability bit, which each of those would have to combine with the class |
| A signal's content | Typed fields. The shard writes the address, and the ICE strings cannot hold SDP | Opaque bytes, which leave the rule to each receiver |
| Servers' names | One URL template at the account service, and the certificate by SNI on the same port | Names in lists, which cost bytes in every reply |
| STUN | A binding response is 8 lines, checked against RFC 5769 | ice4j, a whole ICE agent; not tried |
| Notices for browser pairs | None: the viewer's signal tells the source | The first commit sent them, and the page ignored them |
| Handshakes | Paced at 600 a second and core | Unpaced (6325285ce); see below |

A signal can still name any port at its sender's own public address, which a carrier's NAT shares. It causes only ICE checks there.

## CPU and memory

`WebGatewayBenchmark 18000`: real processes, TLS with a P-256 certificate, a real tracker, one event loop, and 360-byte heartbeats every 5 s. The simulator's browsers send 0.199 datagrams a second, signals included.
All processes shared three cores of a busy machine, whose limit on open files was 20,000. Viewers per core are extrapolated from CPU time, kernel included, in three windows of 10 s.
Memory is the growth of the live heap and of the resident set outside it, without the kernel's sockets. Replies were acknowledgements without lists, and no STUN ran.

| Run | µs for an exchange | Viewers per core | kB for a connection | ms for a handshake | All answered after a kill | Worst echo on the survivor |
|---|---|---|---|---|---|---|
| Unpaced | 81, 76, 75 | 62,100, 65,500, 66,400 | 9.6 | 1.11 | 30 s | not measured |
| Paced | 91, 74, 82 | 55,200, 67,400, 61,200 | 9.7 | 1.30 | 36 s | 347 ms |
| Paced | 84, 82, 82 | 59,400, 61,200, 61,000 | 9.1 | 1.23 | 41 s | 338 ms |

The median is 61,200 viewers, with the core full. A viewer that opens a connection every 20 minutes adds 6%. No profile was taken; an exchange needs two reads, two writes and their wake-ups.

## A gateway's death

All 18,000 pages reconnected within 3 s to one cold core. Unpaced, the count of answered pages stood still for 4 to 6 s at a time, and was 3,480 after 22 s: handshakes and exchanges share the loop.
Pacing makes the return 6 to 11 s longer, and keeps the survivor's own pages answered. The return takes about 2.2 s for each 1,000 pages and surviving core, so 60,000 pages need five other cores to return in 30 s.

`web-gateway-failure.yaml` cuts half of the browsers off for 30 s in the simulator. No piece of 1,267,305 was late, and the server share over 4 minutes rose from 17.5% to 20.1%.
It misses the gate's send rate, with 2.14 against 1.5, because all return in the same moment: [browser-return](bugs/browser-return.md).

A real gateway admits them over those 30 s. With `over: 30s`, each is still cut off for the whole 30 s, and their return is spread as measured. That also spreads the start, which a death does not. At 3f5995fa7, scale 0.2, one run each:

| Return | Late pieces | Peak send rate over normal | Gate |
|---|---|---|---|
| At once, as in the file | 0 of 1,268,127 | 2.08 | Missed |
| Over 30 s | 0 of 1,268,494 | 1.50 | Met |

In `demo --web`, with a real gateway killed under real Chromiums, none of 52 pieces was late.

## A mixed audience

`homes-browsers.yaml` at scale 0.2 with 400 titles of 100 ranks, which keeps the swarms' sizes: 20,000 viewers, seed 1, one run each. All met the gate without a violation.

| `browser_share` | Server share | Cross-ISP share | Delivery cost |
|---|---|---|---|
| 0 | 2.2% | 17.9% | 20.1% |
| 0.5 | 11.2% | 22.8% | 34.0% |
| 1 | 17.5% | 18.2% | 35.7% |

18% of `homes` is behind a dependent mapping or has no UDP. As browsers, they have neither open peers nor relays, which accounts for the server share.
Separate swarms add about 5 points of cross-ISP bytes at an even mix. So relaying for those browsers, or WebTransport from open peers, would gain more than joining the swarms.

The model runs the real agent, `SignalExchange` and shard. Gathering takes 50 ms and the handshakes six round trips, and a viewer behind `accepting_input` opens no path.
It omits SCTP's throughput under loss, smaller caches, hidden tabs and the gateway's delay, and a browser knows its class from the start. So these costs are optimistic. Signals count as probes in a report.
