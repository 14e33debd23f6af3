# Testing the fixes for tracker outages, blocked UDP and viewers' disks

A model that did not write them tested the fixes of K24, K25, late-https, relays-2, hung-cache-write, outage-3 and small-origin-files, on a busy machine. Every figure is from one run.
It found [load-probe-threads](bugs/load-probe-threads.md), [announced-family](bugs/announced-family.md), [announcement-source](bugs/announcement-source.md) and [subtitle-overlap](bugs/subtitle-overlap.md).

## The load of late-https

Sixty SDK viewers played from three trackers for 25 s in each case. The exchange listeners had no TLS, so connections stand for handshakes.

| Fault | Datagrams before, after the fix | Connections before, after |
|---|---|---|
| The leader is cut off | 674, 696 | 1, 2 |
| 20 viewers lose two thirds of their datagrams | 408, 482 | 12, 12 |
| 20 viewers lose all datagrams for 4 s | 335, 393 | 1, 6 |

A failover and random loss multiply neither. A short loss of every datagram does multiply the connections, since a viewer cannot tell it from a firewall. That is the price of a fallback within seconds. A real overload and 2M viewers were not run.

## What held

- `load/https_hides_datagram_outage`: the shard moved after 5 s. A first run ended in its setup, because the generator was starved.
- `viewer/hung_disk_stops_playback`, `snapshot_rollback_skips_hold` and `blocked_udp_delays_https`; `origins/subtitle_segments_stall_playback` and `connection_limit_starves_viewer`.
- By reading: only a pass for viewer 0 can announce, and only its sender's host. The account service connects there with the server's pinned key, and keeps an address that answers. Lookups for 3,000 servers average seven a second.

## Review

| Subject | Verdict |
|---|---|
| `OfferLogTest`, `MultiAddressClientTest` | As strict as before: no assertion changed |
| K24's cost "if all of 3,000 servers are overloaded" | False when written: an idle fleet cost as much. It holds now |
| K25's open case of another source address | It had a simple fix |
| repeated-requests | It shows a trade-off, and no impossibility. A client cannot tell the cases apart, but a repetition at 15 s would help a caller, and callers that retry already repeat at 20 s. The entry is corrected |

This work changed two tests, which nobody else has reviewed. `MovedServerTest` now moves to another host address, and `ServerLoadProbeTest` allows 8 probes of an idle group instead of 64.

## Untried leads

- A holder of the access keys can hide a move, by announcing 64 other ids or the moved server's id.
- Withdrawal probes still ask a moved server at its old address.
- Behind NAT, a timeout at a server's public address may let its private address replace it.
- K24 has no test on separate processes, and neither fix has one with servers of 0.4.0.
- The marker of relays-2 is never deleted, so each temporary state directory leaves an inode until the reboot.

Another model read the changes to `MovedServerTest` and `ServerLoadProbeTest`. Both are stricter: the server moves to another address, and fewer probes are allowed.
