# Uploads and the household's other traffic

**Problem.** A peer shares its uplink with a household. An upload harms it in two ways: each piece is a burst that fills the router's buffer, which
delays calls and games, and the uploads take a share of the rate from a backup. We write no congestion control, and quiche offers Reno, CUBIC and BBR,
but nothing like LEDBAT.

**Method.** Three network namespaces; the router's uplink has 20 Mbit/s and a FIFO. Two viewers each fetch 2 MB every 3.2 s for 20 s through a
user-space delay line, since this kernel has no netem. A UDP probe measures the queue. One run each, with the real transport and no tracker.

| Path | CUBIC | BBR |
|---|---|---|
| 25 ms, 200 ms of buffer: queue delay, p95 | 198 ms | 39 ms |
| 100 ms, the same | 181 ms | 153 ms |
| 25 ms, 1% loss: slowest piece | 3.5 s | 1.0 s |
| 100 ms, 1% loss: slowest piece | 5.8 s | 1.9 s |
| 25 ms, 10 ms of buffer: slowest piece | 1.4 s | 1.3 s |
| Beside one TCP upload, 200 ms of buffer: TCP's rate, and the slowest piece | 14.1 Mbit/s, 8.9 s | 12.2 Mbit/s, 3.8 s |
| The same, 40 ms of buffer | 12.9 Mbit/s, 4.6 s | 12.2 Mbit/s, 3.5 s |

**BBR** by itself keeps the peer's own queue to about 1.5 round trips, and keeps deadlines on a lossy link.

Acknowledgements that arrive in batches every 20 or 50 ms, as over Wi-Fi, did not slow it: pieces took at most 1.1 s with either algorithm. Its cost is on a viewer's full
downlink, where a new TCP transfer from a server got only 130 kB in 0.7 s beside it.

**Wrong guess:** that BBR would also give way to CUBIC in a deep buffer. It took its whole demand of about 8 Mbit/s. My first run even showed TCP giving
way, because Linux queues only two segments of a sender on the same host as the bottleneck. Hence the router's namespace.

## Giving up the slots

Slowing down would make pieces late, so a peer that yields offers no slots, and the tracker moves its viewers. The signal was the hard part:

| Signal | Why not alone |
|---|---|
| The round trip of the uploads | The upload inflates it, and so does a slow viewer's own queue. Two viewers on 3 Mbit/s would unlist a good source |
| The rate of the uploads | The same |
| Pings to connected viewers | A new message, the same confusion, and no one to ping once the slots are given up |
| The round trip of heartbeats | A busy tracker delays all of them, and would withdraw every peer's slots just when lists matter most |

`UplinkMonitor` needs both: three delayed heartbeats, and uploads that together were slower than the slots promise. Heartbeats cost nothing new, and go on
while the peer yields, so they also say when to stop. A heartbeat during a download is not used, because the downlink's queue delays its reply.

`tools/benchmark-uploads yield` runs real processes on a 20 Mbit/s uplink with 200 ms of buffer. Three TCP uploads got 9.6 and 13.5 Mbit/s in their first
two periods of 10 s, and then all 19.1. The peer uploaded again 30 to 40 s after they ended. In another run it took over 30 s to leave.

The monitor cannot tell the router's queue from one in the viewer's own event loop. With 200 viewers on two saturated loops, 11 yielded within 45 s.
A device that busy is a poor source, so I left it.

**Not covered.** A queue that already stands when the viewer starts becomes its minimum, until the first heartbeat without it. A router with fair queueing
shows no delay, but then the household's flows have their share anyway.
