# One policy for running transfers

## Problem
Nine classes wrote the 34 mutable fields of `PieceJob`. `DeadlineMonitor`, `SilenceMonitor`, `StarvationMonitor` and `ServerComparison` each sampled and judged the same transfer, and two further classes could overrule them.
Each rule had been added for one bug, often found only on real processes, because the model divided a downlink equally and never paused a flow. Nobody knew which rules were still needed.

## Design
| Part | Job |
|---|---|
| `PieceJob` | Private state: `WAITING`, `TRANSFERRING` or `REPLACING`, and at most one hedge. A wrong transition throws |
| `Attempt` | The running transfer, and its one series of rate samples |
| `LinkEstimator` | Throughput and round trips |
| `TransferPolicy`, with `TransferTimeouts` | Reads those, changes nothing, and returns continue, hedge or replace with the rule that decided |
| `TransferRunner` | Makes every transition and all I/O calls |
| `Hedge` | The open extra requests of a job. `ServerSearch` and `Comparison` only choose servers and times |
| `SourceChooser` | Where the next transfer comes from |

A policy written anew from a model of finish times was considered, and not built: the old rules record what dozens of bugs taught, and the model below is too young to replace that. So the rules were ported, and then removed one at a time.

## The evidence
`FetchScenario` plays 4 Mbit/s for two minutes over `UnequalLink`, with real shards and the real viewer. Flows share the link by log-normal weights that change every few seconds, and a loss pauses a flow for one or two round trips.
Everything in this section is modelled. Its eight scenarios cover fast, tight, slow and throttled links, small pieces, long paths, and slow servers. `FetchScenario.main` prints each seed's result, and runs are compared seed by seed.

A rule stays if a test fails without it, or a mean worsens by more than three standard errors. Each rule had 200 seeds of the first seven scenarios, and the doubtful ones 600 of all eight. Figures are per playback, with and without the rule.
"Reports" are those of sources that never had a fault, and "server" and "waste" are in MB.

### Kept
| Rule | Without it | Tests that fail |
|---|---|---|
| A transfer with its share of a slow link is kept | `SLOW_LINK` reports 3.8 to 25.9, server 10.8 to 25.4 | 2 |
| … also before the link is measured | `SLOW_LINK` reports 3.8 to 5.1 | 1 |
| … and for a moment while others contend | `SLOW_LINK` reports 3.8 to 4.3 | |
| Two slow sources in a row mean a slow link | `SLOW_LINK` server 10.8 to 11.9 | 1 |
| Prefetches yield to a starved transfer | `SMALL_PIECES` late 0.38 to 1.49, reports 0.57 to 4.26 | 4 |
| … running ones are interrupted | `SMALL_PIECES` late 0.38 to 0.64 | 3 |
| … it is not replaced meanwhile | `SMALL_PIECES` reports 0.57 to 1.98 | 3 |
| … nor while it speeds up alone | `SMALL_PIECES` reports 0.60 to 0.66 | |
| … only on a short path | No change | 1 |
| Samples every 500 ms on a contended link | `SMALL_PIECES` reports 0.57 to 0.90 | 2 |
| Another source that is as slow excuses it | No change | 1 |
| A growing rate is slow start | `LONG_PATH` late 2.04 to 2.74, stall 3.8 to 4.9 s | 6 |
| So is a paced sender's total | No change | 1 |
| It is kept if a new connection would be late too | `LONG_PATH` late 2.04 to 2.83 | 1 |
| … and then replaced between pieces | No change | 1 |
| It is replaced if only that can meet the deadline | No change | 1 |
| A connected source gets more time for its first byte | `LONG_PATH` late 2.04 to 2.56 | 2 |
| The first byte may take the deadline's spare time | No change | 2 |
| The stall timeout doubles | `THROTTLED_LINK` reports 2.63 to 2.76 | |
| A search's winner may pause | No change | 1 |
| A short silence ends a transfer on a slow link | No change | 2 |
| … but not on a long path | No change | 1 |
| … and a first peer must connect in 220 ms | No change | 1 |
| A replaced transfer stays open on a slow link | `SLOW_LINK` late 20.0 to 20.6, server 10.8 to 12.4 | 1 |
| A lagging transfer is compared | `SLOW_SERVERS` late 0.84 to 7.08, stall 4.0 to 22.1 s | 2 |
| … not if its piece is only at risk | `TIGHT_LINK` late 1.86 to 2.22 | |
| … nor if it was just displaced | `SMALL_PIECES` waste 0.19 to 0.21 | |
| … and a far server gets its slow start | `SLOW_SERVERS` late 0.84 to 2.09 | 1 |
| Comparisons have a budget | `SLOW_LINK` stall 41.8 to 47.1 s, waste 1.2 to 4.3 | |
| A shortfall below the bitrate is compared | `SMALL_PIECE_FAULTS` stall 0.91 to 1.53 s | 1 |
| … with a backoff | `SMALL_PIECES` waste 0.19 to 0.40 | |
| … and only with little buffered | `SMALL_PIECE_FAULTS` waste 0.18 to 0.25 | |

### Removed
Their code is in dc6fd203.

| Rule | Without it |
|---|---|
| No verdict in a transfer's first 700 ms | `FAST_LINK` waste fell from 0.51 to 0.37. The first sample always looks like slow start, so it cannot fail anyway |
| … or 2.8 s for a very late piece | `THROTTLED_LINK` waste rose from 0.39 to 0.42, but is 0.37 without both |
| Every seventh silent source gets 2.8 s | Identical in every seed. The search has its own extended request |
| The silence timeout doubles after a false alarm | No change |
| A slow verdict also marks a transfer as starved | No change. Its share has already done so |
| Samples beside a comparison end a shortfall | `SMALL_PIECE_FAULTS` waste rose by 0.01 from 0.17, at three standard errors. That is borderline, and the rule was removed for its small effect |

I had expected half of the rules to go. Six of 39 did, so the code is better divided, but not shorter.

## Before and after
With 600 seeds, no mean of the eight scenarios differs by three standard errors, except the lower waste above. The first port had 1.41 late pieces in `FAST_LINK` instead of 0.67, and passed every existing test: it computed a prefetch's first-byte timeout before the deadline had started to run.
`FetchScenarioTest` now bounds all means.

In `sim`, against dc6fd203 with the same seeds:

| Scenario, scale, seeds | Delivery cost before, after | Late pieces before, after |
|---|---|---|
| `one-title`, 0.05, 1 | 24.88%, 24.88% | 0, 0 |
| `homes-sample`, 0.03, 1 | 66.11%, 66.11% | 0, 0 |
| `homes`, 0.002, 1 and 2 | 89.53%, 89.50% | 0, 0 |
| `mass-departure`, 0.002, 1 and 2 | 88.08%, 88.08% | 0, 0 |
| `slow-downlinks`, 0.1, 1 to 14 | 77.26%, 77.26% | 102, 100 of 2.1 million |

The first six seeds of `slow-downlinks` gave 42 and 51 late pieces, which is within chance, so eight more were run. On real processes, the 23 system tests in `viewer` and `swarm` passed, in one run.

## Open
- Comparisons are a trade. Without them `LONG_PATH` takes 29 MB from servers instead of 49, with no more late pieces. But on real processes, sparing a slow-starting transfer its comparison made more pieces late ([K29](bugs/K29.md)), so the model and the network disagree, and nothing was changed.
- `ManifestFetcher` and `MultiAddressClient` still hedge their own requests. The first can become a job once a job can fetch a range that is not a piece. The second is for blocking HTTP calls, outside the agent.

## Blocks, origins and relays
- **Blocks.** A job is now a range of its piece; see [blocks.md](blocks.md).
- **Origins.** Everything without a lease comes from `DirectServers`, as a `DirectSource`. An origin is a second kind of candidate there, so starts, searches and comparisons use it unchanged. Seal `Source` then, since an origin has a URL and no endpoint.
  `SearchSchedule` and `DirectServers` key their state by `Endpoint`, and must use the source instead. The environment maps a range to URLs.
- **Relays.** A relay is a `Path` to a peer, which `PeerConnector` opens. Fetching sees only its rate.

## The SDK's reads, retries and uploads

- **Reads set the pace.** A read fetches from its own block of 16 KiB, and gets each block once it is verified. Close a channel to abandon its read. Each run of sequential reads, on one channel or many, is prefetched at its
  track's bitrate, until 60 s past its last read. A read elsewhere pauses the other runs until they are read again.
- **Among renditions, only the requested segments are fetched,** so a player measures the real link. Prefetching begins after 12 s of one rendition, on a link with 1.5 times the highest bitrate,
  if peers need it or it keeps an uploader's unread bytes below 5%. Incomplete pieces stay in 32 MB of memory, and are completed within the same 5%.
- **Without [block hashes](../docs/delivery.md#block-hashes),** or if no server supplies them for 4 s, every read waits for its whole piece.
- **A reader that keeps waiting** gets more slots, from servers if peers have none: up to 8 times a file's mean bitrate, or twice a rendition's, while each slot adds throughput.
- **Every returned byte is verified.** A piece is hashed when it arrives, whenever it is read back
  from the cache, and before it is uploaded. A damaged cache file is fetched again.
- **Outages.** Without trackers, pieces come from the descriptor's servers. When one fails, the viewer [searches the others](../docs/guarantees.md#the-search-for-a-server)
  and fetches the descriptor again. After 20 to 140 s without a tracker's reply, and then
  at doubling intervals, the viewer renews its credential, whose key may have been removed. Without the account
  service, an open title plays until its access pass expires, within an hour, and then
  waits for a new one, which it gets within 20 s of the service's return. `openTitle` renews a rejected credential. Starting a viewer and opening a title need the account service.
- **Several addresses.** If the host name of the account service or of an exchange URL has several addresses, each is tried, beginning with the one that answered last.
  A silent account service delays the next address by 2 s, and a status from 500 leads to it at once, as does a 403, 404 or 429 without the service's error body. The certificate must match the name at every address. Your `HttpClient` handles the first address and any proxy; the others use only its TLS settings.
  A [stale response](../docs/pieces.md#the-account-service) also leads to the next address, and is used if no current one arrives within 2 s.
- **Unanswered requests** to the account service are repeated twice on other connections. The name is then looked up again, without the JVM's address cache.
- **Opening a title** fetches the header of its tree, and waits while [bytes keep arriving](../docs/guarantees.md#the-search-for-a-server). An interrupt or `Viewer.close` ends it.
  A manifest above 16 KiB follows when the link is idle, or after 30 s. Until then the viewer needs a server for hashes, and caches nothing.
- **Slow and silent sources.** A transfer that would miss its deadline moves to another source, which resumes it. If the viewer's own link may be the cause, a short request to a server runs beside it first,
  and replaces it only if that is clearly faster. Timeouts grow with the round trip, and a slow source is reported only if its replacement is faster.
- **Uploads** begin after the first piece. They yield: while heartbeats are delayed by a queue and uploads are slower than the slots promise, the viewer offers no slots,
  until 30 s after the queue has gone. Every 10 minutes it uploads again to see whether they are still slow, since a longer route also delays heartbeats. `setUploadsEnabled(false)`, as for a metered link, ends running uploads at once.
- **Relaying.** A viewer that accepts connections also forwards pieces between peers that cannot connect. It cannot read them. That takes upload slots and follows every rule of uploads. It also takes as much of the downlink,
  so the viewer offers only what its fastest transfer leaves beyond twice its own bitrate. `TransferReport.isRelayed` marks the pieces that it receives that way.
- A read that is repeated within 1 s of its timeout continues the wait for a late piece, which counts once.
- `HttpAccountClient` keeps its URL's path as a prefix.
