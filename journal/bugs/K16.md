# K16: a QUIC transfer could wait without end

Status: fixed

Found by models writing [peer-transport.md](../peer-transport.md) and [isp-copies.md](../isp-copies.md).

**After a change of the viewer's NAT mapping,** the connection survives, but quiche does not resend what was lost on the old path. Only the caller's timers ended the transfer. A stream now fails after 6 s without data, and the rest of the piece is fetched anew. Playback usually replaces it sooner. The library's behavior is unchanged, so the transfer itself does not survive.

**With all bytes received,** a download still waited for the end of the stream, which QUIC sends separately, and the deadline monitor has no verdict on a transfer without remaining bytes. It now ends with its last byte. This fits the one stalled copy, but that stall was never reproduced, so it is not known to be its cause.

**Test.** `PeerPathsTest.transferEndsAfterAChangeOfTheViewersMapping` timed out after 20 s without the fix, and `DownloaderTest.downloadEndsWithItsLastByteEvenIfTheStreamDoesNot` failed.
