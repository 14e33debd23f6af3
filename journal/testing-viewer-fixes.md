# Testing the viewer's fixes for 0.5

A model that had not written them read the changes to `client/` and `agent/` since 92c502a9, and tested them on the real programs. The runs had four shared cores and shaped loopback, and are single runs unless stated.

## Finds

| Id | New since 92c502a9 | What happens |
|---|---|---|
| [slow-cache-write](bugs/slow-cache-write.md) | Yes | A slow disk cached few pieces or none. Fixed |
| [relays-2](bugs/relays-2.md) | No | The skipped hold after a snapshot's rollback, until now only argued, is reproduced. Open |

Concurrent reads on a slow link also end later than before; [read-admission.md](read-admission.md#cost) has the figures. No run gave a wrong byte.

## What held

- Three random readers, while the file system was frozen five times for 2 to 12 s: every byte was right, and no read took over 4.5 s (two runs). `cache/` had mode 0700.
- Two changed origins and a mirror with a round trip of 1.2 s: the read ended after 20 s.
- At 1 Mbit/s, beside 92c502a9: a single player had no stall, and three readers in one piece ended within 19 s instead of 18 s. A read after five aborted seeks took at most 0.4 s longer. An HLS rendition above the link's rate took 5% longer.
- 22 older system tests: 5 of `blocks`, 4 of `swarm` and 13 of `viewer`.

One of those, `swarm/third_slow_server_is_kept`, is sensitive to the CPU. On overloaded cores its longest read took 3.7, 4.1 and 9.1 s, and 4.1 and 5.3 s with 92c502a9, against a limit of 4 s. On two idle cores it took 1.6 and 1.8 s, and 0.4 and 1.9 s with 92c502a9.

## Review

| Subject | Verdict |
|---|---|
| Existing tests | None is weaker. The only changed line passes another field in `ViewerFixture` |
| The argument in relays-2 | It holds for state inside the directory, but fixes outside it are untried. The status was `fixed`, and is now `open` |
| hung-cache-write | Its cost left out writes that only queued, which slow-cache-write corrects. It names the waits that remain |
| blocked-seek | It holds for titles with block hashes. By the code, other titles' reads still wait for whole pieces, as read-admission.md says |
| outage-3 | It is marked as fixed, but its text names a case behind a proxy that remains and has no test |

## Not tried

- The older tests `blocks/add_hashes_*`, and those of `swarm` and `viewer` on copies, fallback shards, credentials and outages of the account service.
- Dead connections and an origin's connection limit, beyond reading the code. `RangeReader` waits for every open request before it repeats a refused one, so one silent request may delay that.
- A map version whose write takes over 3 s. By the code, the viewer uses servers for 10 s, and the retry finds the files written.
- The browser's bundle, and mixed releases.
