# The path of a piece: uploads, downloads and readers

Figures are from `DeliveryBenchmark` on 6 vCPUs of an overloaded machine; docs/interfaces.md has the
current ones. They are single runs unless a range is given.

## Slots and socket buffers

An upload frees its slot when the kernel has its last byte. Linux autotunes a send buffer up to
4 MB, which holds a whole piece: the slot would be free at once while the bytes were still queued,
and a reader that never reads would go unnoticed. The buffer is fixed at 256 KB, which Linux
doubles. By arithmetic that allows about 30 Mbit/s over a 100 ms round trip, above the slot rate.
Loopback still reaches 5 GB/s. Longer paths were capped by it, so servers now limit only the unsent bytes ([playback-7](bugs/playback-7.md)).

## Several readers, one playback position

Players open overlapping connections: ffmpeg opens the new one before it closes the old one, and
reads an MP4's index at the end of the file first. The agent has one position, and a jump cancels
its transfers. Following the newest reader lets two readers cancel each other forever. The SDK
follows the one that has waited longest, and hands it the bytes from memory, so even a cache that
evicts at once makes progress. A seek can wait for one piece of the old position.

## The SDK's CPU and memory

A fast reader costs 4.6 to 5.3 s of CPU per GB, against a floor of about 2 (0.9 to hash, 0.35 to
receive, 0.6 to write).

**Wrong guess:** that G1 causes the excess, since each piece is a humongous 2 MB array and the heap
swung between 128 MB and 1.5 GB. Run side by side, G1 took 7.5 and 6.5 s per GB from a server and
from a peer, and the serial collector with a 160 MB heap took 7.1 and 6.5. Collection was under 1 s
of a whole run's CPU. A profile shows no single cause: the event loop, the disk threads, the reader
and the JIT compiler each take a share. Pooled buffers would need ownership rules across resumed
transfers, blame and readers. At 5 Mbit/s a viewer uses 0.4% of a core, so they were not built.

The experiment did show the worst gap, which is memory:

| `sowatch watch`, 2 GB through a 100 MB cache | Peak resident | CPU, startup included |
|---|---|---|
| Default collector | 855 MB | 16.6 s |
| `-XX:+UseSerialGC -Xms64m -Xmn32m`, now the launcher's default for `watch` | 194 MB | 16.4 s |

With encrypted transfers the same options peaked at 514 to 546 MB, with 14 MB live. Two pieces were now in use at each young collection, the survivor space held
one, and the serial collector grows the old generation for a promotion without ever collecting it. Survivor spaces of 12 MB brought the peak to 231 MB.
The parallel collector had 244 MB.
