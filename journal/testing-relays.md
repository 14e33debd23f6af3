# Testing relays and the restart hold

A model that wrote none of this code tested it on real trackers, a server and SDK viewers behind nftables routers. Each case had its own ISP and title, with a holder and a viewer behind dependent mappings,
and ran once for 75 s after its fault. A TCP proxy in front of the relay altered, delayed or dropped bytes. Pieces had 1 MB at 2.5 Mbit/s, or 2 MB at 5 Mbit/s. The harness was not kept.

No piece was late or rejected in any case. Two bugs were found and fixed: [relays-1](bugs/relays-1.md) and [relays-2](bugs/relays-2.md).

| Case | Result |
|---|---|
| `sowatch demo` | 8 relayed pieces, none late, 12 exact copies. The demo's corrupt peer happened to be the first relay |
| The relay flips a bit, repeats or drops bytes, closes or stalls in mid-piece, is slow, or gets SIGKILL or SIGSTOP | The viewer goes on with the same source through a second relay. The source stays listed |
| The relay drops everything, or alters the handshake | Servers deliver. Found relays-1 |
| All six relays stall, flip bits or are slow, in three cases from the first relayed piece | The viewer tries two, and then uses servers for about 30 s |
| A captured ticket at another relay, altered, or expired; an HTTP `CONNECT` | Closed at once, without a byte |
| `setUploadsEnabled(false)` on the relay, also in mid-piece; a relay without slots | The transfer ends at once; nothing is forwarded |
| Five viewers, and a relay with one or two slots | Two are relayed, one transfer at a time |
| The source closes, or turns uploads off | Servers deliver |
| `withdraw-title`, `disable-peers`, `block-peer` for the relay or the source, `traversal off` | At most one more piece is relayed |
| The viewer, the source or the relay is of release dc6fd203 | Servers deliver, without a relayed byte |
| The shard's leader gets SIGKILL | Relaying goes on |
| A restart at once, also with the wall clock 10 minutes ahead or the monotonic clock an hour ahead | The peer is listed after 55 s or more |
| A restart after 72 s | It is listed after 4 s |
| A restart after a rollback of the SDK, or from an earlier copy of the directory | Found relays-2 |

With a load average near 100, two transfers through healthy relays failed, and were completed through the same relay. They probably missed their windows; the cause was not traced.

## Not tried
Real delay or loss on either hop, IPv6, a relay that yields to its household, a reboot, and the suspension after four viewers' failures. Sending beyond a ticket's rate or window is covered only by `RelayServerTest`.

## A second look
Another model that had not written relays found each of these faults in the table above, and as a test that runs:

| A relay that | Test |
|---|---|
| Dies or stalls | `RouterPairTest`, on real routers, with `RELAY_LEAVES` and `RELAY_STALLS` |
| Alters bytes | `PeerPathsTest.bytesThatARelayAltersEndThePathAndNeverArrive` |
| Is asked to forward elsewhere | `RelayServerTest`: other leases' ends, and invalid tickets. `RelayServer` opens no connection |

Those tests are by the relays' author, and `system-tests/` checks only relayed leases, so it added no independent trial of these faults. `sowatch demo` relayed 7 pieces, with none late and 12 exact copies.
Reading the changes to ranking from 94bcf0b37 on found no broken promise: a widened lease, on a relay too, takes only free cells and is logged before its ticket is sent.
A viewer now tries a third relay before it avoids the source; the cases with six broken relays were not repeated with that.
