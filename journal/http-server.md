# The HTTP listeners move to Netty

The account, admin, exchange, health and player listeners ran on the JDK's server, behind [timeouts](http-timeouts.md). Three faults remained.

- It refuses every new client at its connection limit, so 5,000 idle connections locked everyone out until they timed out.
- A handler cannot learn that its client has gone, so an abandoned read of `watch` kept fetching.
- It needed system properties, an interrupting watchdog and a DNS resolver provider to work at all.

## Design

Handlers still block, each on a virtual thread, so no route changed. An event loop does TLS and HTTP and hands over bodies in blocks of 64 KiB.
At the limit, a new connection replaces the one that has waited longest for its client, with the piece server's `ConnectionLimiter`. A handler that waits for a
request body or a reader counts as waiting; one that computes does not. The loop keeps reading during a call, which is how it sees a disconnect.

| Option | Decision |
|---|---|
| A higher limit on the JDK's server | Only moves the lockout |
| Asynchronous handlers | Every route and the streaming map code would be rewritten, for no gain at these rates |
| Interrupt every handler on a disconnect | An interrupt closes file channels, so it would abort a map push midway. The gateway opts in |
| A limit for each client address | Not built: behind a proxy or a carrier's NAT, one address is many viewers. Eviction goes [by address](bugs/K23.md) instead |

## Joins

`tools/benchmark-joins`: 48 clients, each join a full TLS 1.3 handshake (P-256), a credential and a descriptor. Real processes on loopback, sharing 10 vCPUs of a busy
machine with the Python clients, which probably limit the last row. Alternating runs of 15 s after 30 s of warm-up.

| Server | Runs | Joins/s | CPU ms/join | Beside an unserved title | Beside 5,000 idle connections |
|---|---|---|---|---|---|
| JDK | 3 | 813, 674, 713 | 6.0–7.0 | 493, 438, 451 | **0**; every join failed |
| Netty, JDK's TLS | 1 | 679 | 6.9 | 573 | 686 |
| **Netty, BoringSSL** | 3 | 1,165, 1,144, 1,262 | 2.2–2.4 | 1,157, 1,102, 1,124 | 1,422, 1,350, 1,213 |

**Wrong guess:** that Netty would be faster by itself. It gained nothing; the handshake is the cost. BoringSSL adds 6 MB of jars, cannot load RSA-PSS keys, and signs with
Ed25519 only in TLS 1.3. RSA, PKCS #1, P-384 and P-521 keys work in TLS 1.2 and 1.3.

## A title that no server has

Each such join polled a tracker five times a second and held its connection for 8 s, so 600 a second needed 4,800 connections. Now one query for each title is shared
for 200 ms, at most 16 run at once, and at most 256 requests for a title wait; the rest get 503 at once. Cached titles have their own 16 queries.
Failing at once, without any wait, would refuse the first viewers of a title that was just published.

The benchmark above shows the old code losing a third of its rate, but no failed join; its generator may have fallen behind. `LocationCacheTest` has the 5,000 waiters.

## What it cost

The gateway's throughput on a cached title, with `curl`, on an overloaded machine:

| Gateway | MB/s |
|---|---|
| JDK: the handler writes to the socket | 280–390 |
| Netty, one block in flight | 100–150 |
| Four blocks | 150–210 |
| Sixteen blocks | 150–220 |
| Four blocks, and the kernel's own send buffer | 130–200 |

**Wrong guess:** that the gap came from the extra thread and copies, and had to stay.

## The write window

The gateway reads and hashes a whole piece of 2 MB, then writes it. The JDK's server left that to a kernel send buffer of up to 4 MB, which drained during the next hash.
With four blocks in flight the socket idles instead, so hashing and sending take turns. Sixteen blocks are only half a piece. This explanation is inferred from the table, not from a profile.

`tools/benchmark-gateway`: 500 MB from the cache, real processes on loopback, on 22 vCPUs of an overloaded machine. Five alternating runs after three of warm-up, in two series.

| Series | Gateway | MB/s | CPU s/GB |
|---|---|---|---|
| 1 | JDK | 334–378 | 2.8–4.0 |
| 1 | Four blocks | 208–292 | 4.6–5.1 |
| 1 | Four blocks, written straight to pooled direct buffers | 217–317 | 4.2–5.3 |
| 1 | 32 blocks, direct | 338–422 | 3.3–4.3 |
| 1 | 32 blocks, direct, and the kernel's own send buffer | 355–455 | 3.4–4.1 |
| 2 | JDK | 315–336 | 2.8–4.0 |
| 2 | Four blocks | 189–216 | 4.4–5.4 |
| 2 | A growing window | 273–330 | 3.7–4.7 |
| 2 | **A growing window, direct** | 302–349 | 3.4–4.1 |

The window is one block for each MiB of the body so far, from 4 to 32. A fixed 32, like the kernel's own buffer, would make every seek read into the next piece, which the viewer
fetches as if the player were waiting for it. It would also let a client that reads nothing hold 2 MB on any listener. Bodies under 5 MiB keep the window of four.

Direct buffers halve the young collections (156 to 84), and gain about a tenth once the window is large. **Wrong guess:** that the three recent pieces which a title
keeps would cause full collections in the viewer's small heap. Every variant had one.
