# Transport, encoding and authentication

## Problem

2M viewers at one exchange every 4 s are 500,000 requests a second of about 200 bytes, and nearly all are heartbeats that need almost no
logic. The cost of moving and authenticating a message therefore decides how many viewers a core serves. A failover moves a sixth of them
to another machine at once.

## UDP or connections

Measured before building, with one Netty event loop pinned to one vCPU of an AMD EPYC guest, 100-byte requests, 300-byte replies, 5,000
client sockets on loopback and no logic. Thousand pairs per server CPU-second; runs differed by up to 50%, so overlapping ranges are no ranking.

| Server | Saturated: median (range) | At 50,000/s |
|---|---|---|
| **UDP, epoll, `recvmmsg` and `sendmmsg`** | 158 (110-164) | 73-79 |
| UDP, epoll, one datagram a call | 134 (114-147) | 79-90 |
| UDP, io_uring | 123 (97-134) | 79-86 |
| TCP, epoll | 77 (75-110) | 67-70 |
| TCP, io_uring with a buffer ring | 100 (85-106) | 60-73 |
| UDP in C | 130 (124-141) | 95-99 |

The kernel took 73 to 95% of the time, so neither io_uring nor C gains much. UDP wins less on throughput than on failover: connections would
cost 400,000 TLS handshakes for a lost tracker, and a socket for each viewer. QUIC has the same handshakes. An exchange restates the sender's
whole condition, so it needs no ordering or delivery guarantee.

The second column matters more than the first: below saturation, a server wakes for almost every datagram and its cost doubles.

## Threads

| Option | Verdict |
|---|---|
| One port, receiver threads that hand datagrams to shard threads | A queue, a cache miss and often a wake-up for each datagram; a wake-up cost 38 µs on this guest |
| One port with `SO_REUSEPORT` | The kernel spreads by source address, not by shard. Steering needs an eBPF program |
| A port for each shard | No hand-off, but a port range as large as the shard count, and silence where a replica has moved away |
| **A port for each serving thread; shard s on thread s mod n** | No hand-off, a fixed range of ports, and every port can answer with a route |

The default n is 7, a prime: a node that leads every third or sixth shard then leads them on different threads. Idle threads have no timer.

Replies wait for a Raft batch anyway. So a serving thread drains its socket, proposes, and does not look at the socket until the next
batch is due. That gives the saturated cost at any load, with no added latency: the datagram waits in the kernel and not in the batch. The
price is a receive buffer that holds the pause, so the pause shrinks if the kernel grants a small one.

Wrong guess: that the batch timer and the read pause could be independent. Once out of phase they stay so, and each datagram waits for both.
Now the read that precedes a pause also seals the batch.

The admission limit was first to be divided among the threads. Shards are loaded unevenly, so that refuses exchanges below the limit of the
process. There is one shared bucket behind a lock, and one for each thread at the rate that a single thread can bear.

## Encoding

JMH, 20 entries of five fields, encoded and decoded:

| Codec | ns | Bytes | Allocated |
|---|---|---|---|
| protobuf-java | 2,370 | 422 | 5,552 B |
| **SBE** | 207 | 292 | 0 |
| Hand-written `ByteBuffer` | 126 | 281 | 0 |

SBE is within 0.1 µs of hand-written code, and adds a schema, generated codecs in other languages, and appendable fields. Its fixed layout is
simple enough to write by hand: the test vectors came from 20 lines of Python. Holdings are varints in a byte field, the form that the log also
uses. SBE's groups are its only optional parts, at 2 bytes each.

## Authentication

ns to seal and to open 100 bytes with the JDK, with a different key for each message:

| Algorithm | Seal / open | |
|---|---|---|
| HMAC-SHA256 | 413 / 436 | No privacy: titles and peers' addresses in the clear |
| **AES-128-GCM** | 594 / 713 | |
| ChaCha20-Poly1305 | 868 / 873 | |

DTLS would bring back per-viewer state and handshakes. Here the session key is an HMAC of the token's claims, so the token needs no signature
of its own, has 16 bytes, and any tracker can open any datagram without a lookup.

- **Nonces.** Several leaders, and several starts of each process, seal under one session key. A nonce from (node, term, counter) fails for
  refusals by non-leaders and after an emptied disk. Each codec counts up from a random 96-bit start and stores nothing.
- **Amplification.** The plan was to allow large replies once the echo is fresh. But a cookie is bound to the token's attested address if it has
  one, and that proves nothing about the datagram's source. Every request is now padded to a third of its largest possible reply. A usual
  heartbeat is long enough already, and the rule needs no state.
- **Expired tokens** get a sealed notice, since the tracker can still derive their key. A token under a removed key gets silence: an
  unauthenticated notice could be forged. Its client falls back to HTTPS, which answers 401, or renews on schedule.
- **The direct path** uses a per-title pass and not the viewer's credential, so a server never learns anything that a tracker accepts.

## HTTPS

Clients that need HTTPS are behind firewalls, which allow port 443 and a name with a certificate, not 7 ports on each of 30 addresses. So any
tracker takes any exchange and forwards it to the leader over the replication transport. It costs a hop and JSON, and is meant for the few.

The fallback must not turn a failure into the handshake storm that UDP avoids. After a leader's death the third datagram reaches a live replica,
so the threshold is 4 datagrams and 1 s. In a total outage HTTPS fails too, and backs off to 48 s while UDP keeps trying.

Probing UDP with a copy of the real exchange was rejected: through a proxy the two copies have different addresses, and the shard drops the
second as a replay. The probe is an audit without an echo, which is always refused.

## The SDK's fallback to HTTPS

The SDK turns to HTTPS after 4 datagrams and 1 s without a reply from any tracker, or after 1 s if UDP has never worked. It then probes UDP every 10 s, and returns with
the first reply. While every URL fails, it backs off for up to 48 s and uses UDP.
