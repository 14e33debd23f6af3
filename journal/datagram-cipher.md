# The cipher, and the rest of a serving thread outside the shard

**The aim was a third less time outside the shard, and it was missed.** Only a native cipher gained: 2.1 µs a datagram, or a seventh. It was removed, because it needs a system library.

## Problem
`homes` with 500,000 viewers at 92c502a9, on six real trackers and a shared Xeon host; 58,000 samples of the serving threads with kernel frames. An exchange took about 31 µs, and 48% of that was outside `Shard`.

| Share of that 48% | Part |
|---|---|
| 27% | `sendmmsg`. A third is loopback delivery, which stands for a device's work |
| 18% | The JDK's AES-GCM. Its key expansion, in Java and for both directions, was the largest single method |
| 9% | Decoding and encoding |
| 8% | `recvmmsg` |
| 8% | Prefetching and finding the sender's row, which the shard would otherwise pay for |
| 6% | `poll` and wake-ups |
| 1.3% | Deriving session keys. Members have theirs cached, so this is for joins, probes and redirects. A larger cache has nothing to gain |
| 5% | Followers' threads, mostly for probes, in all of the parts above |

## Options
The host's speed varied by more than any gain. So a throwaway build drew each switch at random for every four batches of one real leader, and summed the thread's CPU time by switch.
"Lab" is one shard of `homes` with 42,000 viewers, on three trackers that shared 4 vCPUs with the generator: 50 µs a datagram, in batches of 100. "Synthetic" is one replica with 8,000 scripted exchanges a second: 20 µs.
Each figure is one window of 30 s. A switch without effect read −2.6 to +3.9%.

| Change | Lab | Synthetic | In a loop | Verdict |
|---|---|---|---|---|
| Nettle in place of the JDK's cipher | −3.5, −4.3, −5.1% | −11.2, −11.0, −8.7% | Opening 261 bytes and sealing a refusal, with both codecs: 1.97 and 2.44 µs before, 0.89 and 0.89 after | Lost, as a dependency |
| Refusals and reflections wait for the commit's `sendmmsg` | −0.1, +0.1, −2.1% | −1.1, +0.1, +0.2% | | Lost |
| One reading of the clock for 16 datagrams | −0.5, +1.2, +0.7% | +4.4, −0.6, +1.3% | | Lost |
| `VarHandle`s in place of a `ByteBuffer` under the codecs | | | 0.89 and 0.89 µs before, 1.57 and 0.88 after | Lost |

The three that lost were a few lines each, and were not committed.

## Nettle, a second time
It had been [built and removed](serving-thread.md#cipher) before, for a gain of 2% in one profile. The paired measurement shows 2.1 to 2.5 µs. The first version passed slices of Java arrays.
The second (7719aeeb) copies the datagram into native memory, passes plain addresses, and allocates nothing, where the JDK allocates 2.3 KB for each exchange.

It used the JDK's cipher where the system lacked Nettle 3.8. The project allows no detection or fallback around cryptography, and RHEL 8 has an older ABI, so the library cannot be required either. "Return to the JDK's cipher again" (88ef396d) removed it.

No library that the project bundles offers the call: the BoringSSL inside Netty's QUIC library exports only JNI's entry points, as does Amazon's provider.
Conscrypt 2.9, through the JDK's interface, took 1.52, 1.38 and 1.46 µs in a loop, against the JDK's 1.35, 1.37 and 1.38.

## What stands in the way
A datagram costs the kernel about 5 µs for receiving and sending. Segmentation offload needs many datagrams for one recipient, and a shard has one for each. `io_uring` would spare only the entry to the call, which 64 datagrams share already.
`AF_XDP` needs privileges and a dedicated queue. So the remaining gain lies in fewer datagrams.

A follower's thread wakes twice for each probe, the second time only to end its pause. Avoiding that would save about 1% of the serving threads' time, and was not built.
