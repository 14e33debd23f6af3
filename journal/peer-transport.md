# The transport between peers: QUIC or WebRTC data channels

**Problem.** About nine peers in ten are behind NAT, and pieces travelled over plain TCP. Crossing a NAT needs a transport on UDP,
with congestion control and encryption that someone else maintains.

**Method.** Netty 4.2.21's QUIC (quiche and BoringSSL) and webrtc-java 0.14.0 (libwebrtc), each as an uploader and a downloader process on one
core of its own, in two network namespaces with an MTU of 1,500. The 25 ms round trip was a user-space delay line without a rate limit. 21 new
connections, then pieces of 2 MB one after another. One run each, on a machine that was half busy. WebRTC's signalling went over a local socket,
so its setup times leave out the trip through the tracker. The commit "Add a trial of QUIC and WebRTC data channels as the peer transport" has the
programs, and the next one removes them.

| | QUIC, CUBIC | With segmentation offload | And BBR | WebRTC |
|---|---|---|---|---|
| First byte on a new connection, 25 ms, p50 | 93 ms | 92 ms | 93 ms | 235 ms |
| First piece on a new connection, 25 ms, p50 | 297 ms | 299 ms | 332 ms | 1,040 ms |
| One connection, 25 ms | 286 Mbit/s | 230 | 297 | 27 |
| One connection, no delay | 659 Mbit/s | 703 | 868 | 528 |
| Uploader's CPU for 1 GB, no delay | 11.7 s | 10.9 s | 8.2 s | 14.1 s |
| Uploader's resident memory with 21 connections | 123 MB | 124 MB | 126 MB | 74 to 80 MB |
| The same, for each further connection | 0.3 to 0.5 MB | | | 0.3 to 0.6 MB |
| Signalling | An endpoint and a key fingerprint, one way | | | 1,138 bytes of offer and answer |
| Native library | 2.9 MB, self-contained | | | 9.3 MB, and needs PulseAudio, X11, D-Bus and udev |

**Choice: QUIC.**

- WebRTC needs an answer from the source before the viewer can begin, and its offer and answer together exceed what a reply may amplify. With QUIC
  the list names the source, and one notice to the source opens the path.
- libwebrtc opens a socket for each connection, so each needs its own address discovery. QUIC can share the socket whose public endpoint the tracker already sees.
- Both are far above 200 Mbit/s on one core without delay, but at 25 ms WebRTC delivered 27 Mbit/s, and a first piece took a quarter of its deadline.

**Wrong guesses.** I expected WebRTC to use much more memory; it used less, and it started faster. The QUIC uploader spent over 3 s of CPU up to its first
piece, against 0.8 s. That includes loading Netty and making a certificate with Bouncy Castle, so both must stay off the path to the first piece.
Segmentation offload gained less than the noise.

**What it costs.** A browser cannot punch holes with QUIC, so a viewer in a web page would need WebRTC as a second transport. Servers stay on TCP:
QUIC's 8 to 12 CPU-seconds a gigabyte would be 10 to 15 cores for a 10 Gbit/s link.

## Building it

**HTTP/3, not HTTP/1.1 on a raw stream.** The raw stream would have needed no new codec, but no other language has a client for it. Netty translates
HTTP/3 frames to its HTTP/1.1 objects, so admission, ranges and the download logic are the same classes on both transports. aioquic fetched a range
from a peer at the first try.

**One socket, two roles.** Netty's codecs are either client or server. The ids of the connections that a peer opens start with four random bytes, and a
handler in front sends each packet to one codec or the other. Datagrams without QUIC's fixed bit go on to the tracker's handler.

**A hop limit needs a native socket.** The JDK sets a TTL only for multicast. Netty's epoll transport takes raw socket options without JVM flags, so viewers
now run on epoll. Elsewhere the first punch goes all the way.

**Keys.** A viewer pins the SHA-256 of the key, in the form that `curl --pinnedpubkey` takes. A server must keep its key over a restart, or a restart during
a tracker outage would close the direct path. A key file needs a writable directory that servers do not share, which the configuration does not promise, so the key is
derived from the server's credential. A peer's key is random at each start. Its fingerprint is known at once, and only the certificate needs Bouncy Castle.

**The first piece.** BoringSSL and quiche load on another thread while the viewer waits for the account service, and were ready 0.1 s before the manifest request.
Making the certificate when the first piece was verified still cost about 80 ms, apparently because opening a signed jar holds up other class loading, so it waits 250 ms more.
The viewer offers no slots until then. From the start of `sowatch watch` to its first byte, the medians of three alternating runs of 7 starts were
1.28, 1.49 and 1.49 s for the release, and 1.19, 1.43 and 1.68 s now; the CPU time up to then went from 3.9 to 4.5 s. The machine was busy, and the noise exceeds the difference.

**A server's CPU seconds per GB**, on loopback with an MTU of 1,500; the last four of twelve rounds of 4 GB, in three alternating runs:

| `sendfile`, no encryption | BoringSSL | The JDK's TLS |
|---|---|---|
| 0.89–1.04 | 0.82–1.12 | 1.09–1.34 |

I expected encryption to double it. At this MTU the kernel's work for each packet dominates, and `sendfile` seems to gain little. The earlier figure with
loopback's own MTU of 65,536 was 0.35, and it is now 0.89, so a server with segmentation offload in its network card should expect about 0.5 s/GB more.
Chunks of 16 KB cost about 0.3 s/GB more than 64 KB, and 256 KB gained nothing.

**QUIC's CPU** is 7.5 to 8.8 s/GB for the uploader and 5.7 to 7.0 for the downloader. Segmentation offload, tried by itself, took the uploader to 4.4–5.8, but a device
without checksum offload, such as a VPN's, can refuse such sends, and the library has no fallback. Reading the stream once for each batch of packets gained less than
the noise. Two full slots cost 1.7% of a core, so neither was kept.

**What went wrong.**

- In a warm JVM the QUIC codecs joined the pipeline before the tracker's handler and swallowed its replies. The HTTPS fallback hid it: viewers played, but as `UDP_BLOCKED`.
- Cancelling Netty's connect future leaves the handshake running for 30 s. The channel must be closed.
- A viewer without the native library joined before it knew. Its one failed path then excluded the source for its whole address for ten minutes.
- **Wrong guess:** that QUIC's migration would carry a transfer over a change of the viewer's mapping. A downloader sends only acknowledgements, so the source never
  learns the new port; a keep-alive after 250 ms of silence fixed that. Then 2 MB arrived on the new path, but quiche had not resent the packets lost on the old one
  20 s later. The connection stays usable, and the viewer's deadline logic starts a new transfer.
- With a short timeout for TLS's closing alert, every aborted upload logged a warning. An abort now closes the socket beneath TLS.
