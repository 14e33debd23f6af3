# One thread for each port

A busy thread has since got [helpers](offloading.md) again.

## Problem
At 500,000 viewers and 110,000 exchanges a second, the serving threads took 1.2 cores, the socket threads 1.1 and the codec threads 0.7. That is 27 µs an exchange, against a floor of about 11:
4.5 in the kernel, 1.5 for cryptography and the rest for the shard. The two extra threads had been added [for failover headroom](failover-headroom.md). They cost four hand-offs for each batch, moved every datagram
between three caches, and decrypted each datagram before the queue could discard it.

## Design
| Part | Why |
|---|---|
| The thread wakes every 20 ms, on a tick of the wall clock, and again at the commit | A wake-up costs about 38 µs on these machines. With one tick for all shards and trackers, replication handles their batches together |
| An idle port waits in `poll` | A follower's thread costs nothing |
| `recvmmsg` and `sendmmsg` through the foreign function API | Netty allocates a packet, an address and a buffer for each datagram, and cannot set a reply's source address |
| Datagrams wait undecrypted, in pooled buffers | A discard costs only the receive call |
| Groups of 64: look up all members, then open, decide and seal each | The lookups' cache misses overlap, and a reply reuses its request's key schedule |
| `Shard.handleExchange` returns its reply, which is held as sealed bytes | No reply object survives its exchange, and the commit only copies and sends |
| The `Sender` that a member keeps for notices also caches its session key and verified pass | Two HMACs of 0.33 µs less, without a second table or lookup |
| `IP_PKTINFO` on a wildcard socket | Replaces three sockets for each local address and port, and the thread that watched the addresses |

The cache holds only results of MACs. Expiry, withdrawal and the content tag are checked for each exchange, and any new key ring empties it. `CachedKeysTest` tries each on a cached viewer.

The price is that a tracker runs only on Linux, which the README already required.

## Result
`tools/benchmark-trackers 0.25 110 60` on 32 vCPUs, three alternating runs. The new build, 6b57fbc9, also had the other changes of that hour, but neither hints in use, flat tables nor group commit.

| Build | Viewers a core | Threads of the data path, cores |
|---|---|---|
| dc6fd203 | 62,033 (void), 92,928, 94,191 | 2.97 |
| One thread | 104,223, 107,169, 104,550 | 2.42 |

That is 22 µs an exchange, twice the floor, and now all on one thread, where the shard's thread had 11. Hints halve the exchanges of a viewer, so a shard should keep about its failover headroom.
That is an estimate: `tools/benchmark-failover` was not run.

## Cipher
Opening 256 bytes and sealing 130 under a new key each time, on a Xeon with VAES; the best of six loops over 4,096 keys.

| Implementation | µs | Bytes allocated |
|---|---|---|
| **JDK 25, sealing at once** | 1.48 | 2,312 |
| JDK 25, sealing with a second cipher | 1.63 | 2,760 |
| OpenSSL 3's EVP, through the foreign function API | 1.15 | 0 |
| Nettle 3, likewise | 0.49 | 0 |

So the JDK forces 2.3 KB for each exchange: it clones the key, expands it for both directions, and builds new GHASH and counter objects.

Nettle was built (4467e1f0), and removed by "Return to the JDK's cipher". In a real tracker it took 0.66 of the time of `sendmmsg`, against the JDK's 0.79: about 2% of the thread, where the loop had promised 7%.
That was one profile each, at only 33 and 72 exchanges a batch, so with cold caches. Either gain is too small for a required system library whose ABI changes with its major version.

## What is left
A profile of three real trackers at 3,600 exchanges a second each, on a loaded machine, before the flat tables. An exchange took 20 µs.

| Part | Share of the thread |
|---|---|
| The shard, with its lookups and timers | 41% |
| System calls; loopback delivery is a fifth of them | 25% |
| AES-GCM | 14% |
| Decoding into records, and encoding | 5.5% |
| The token, the key cache and the grant | 4% |

`Exchange` and `Reply` stay records. Views over the bytes could save at most half of that 5.5%, and the simulator, HTTPS and every test of the shard would need a second implementation of them. The cipher would
allocate more than they do in any case.

## The batch interval

`batch_interval_ms` is the least time between a shard's log entries. It is 1.8 times as long while a thread has over 2,000 datagrams a second and is under 20% busy.
