# Browsers as peers

## Problem
Most viewers are in browsers, and each needed a JDK. [The logic](portable-agent.md) already compiled to JavaScript. It lacked a host: I/O, storage, cryptography and a player's loader.

## Decisions
| Question | Chosen | Rejected |
|---|---|---|
| Signals | The viewer offers and the source answers, so rendezvous notices are ignored | The prototype's crossed offers save one gathering, but a signal can then overtake its notice, and each end applies an offer as an answer |
| Sealing | A synchronous AES-GCM library, so that a closing page sends its leave notice in the same task | WebCrypto, which still does all hashes and MACs |
| Storage | IndexedDB for everything, one database and Web Lock for each tab | With a shared cache, one tab would evict what another has reported |
| Sleep, eviction, a new peer id | One mechanism: the session ends and opens again | Repairing a running agent. The price is that a woken page needs the account service |
| Hashes | The whole manifest at the start, and the tree only for blocks | The tree's pages would start long titles sooner |
| Building for `cluster up` | At the page's first visit | At every start, which takes about 30 s and needs npm |

The manifest and tree parsers and the grant's renewal exist in both Java and TypeScript, because the Java ones hash and block in line.
A signal names only a port at the sender's own address. A peer that knows the ICE password and can forge an address can still cause a few ICE checks toward it; a page cannot prevent that.

## Size, in gzip
| Step | Bytes |
|---|---|
| First bundle, of which the agent was 112,541 | 127,333 |
| TeaVM without explicit null and bounds checks. The trace test uses the same setting | 120,782 |
| `SIMPLE` optimization instead of `ADVANCED`, rejected | 148,447 |
| Terser after esbuild | 117,241 |
| No `Charset` in the signal's codec | 111,980 |
| Shaka Player, sharing modes, savings reports and diagnostics | 117,210 |

The build fails above 124,000 ([why](browser-routing.md#the-bundles-size)). The agent's emulator and probes are in the bundle although no browser runs them.

## What real players showed
| Seen | Cause | Change |
|---|---|---|
| A start waited for a path to a peer | Only the first piece came from a server, and a segment spans two | `DirectStarts` sends the segment's other blocks there too |
| 5 of the first 10 pieces after a start came from the server, although a peer had them | Filling the buffer counted as starvation | The loader passes the player's buffer |
| Pieces 4 and 5 of nearly every viewer came from the origin | The player asked while its peer's window was closed, and a request was due at once | A request is left to the prefetches until 4.5 s of buffer remain. Seed 1's cost fell from 1.13 to 0.87, one run each, on different machines |
| After that, a buffer of 120 s filled only at playback speed | The wait exceeded a server's lead | It is at most 5.5 s. A wrong first guess was one frame of 8 s |
| Complete transfers ended as cancelled | The reader moved on before the piece was stored | Readers are woken after the transfer's end. Some prefetches still end that way; their pieces are kept, but not counted |
| A pair of Firefox and Chromium on one machine failed in two of four runs | Probably mDNS, Firefox's only candidate there. Not proved | The tests give Firefox its private address. A failed path now ends after 2.9 s instead of 4.4 s |

## Comparison
`tools/benchmark-browsers` at a5d906d84, on an otherwise idle machine of 32 cores. Browsers, NAT and rate limits are real. The kernel had no netem, so links have no delay, which favours both SCTP and starts.
Bytes are IP bytes, counted by the ISPs' router. Contexts are private, so storage is in memory. Viewers arrive during 80 s, 30% leave early, and 4 of the 42 have dependent mapping.

| Seed | System | Cost | Per received byte | Origin share | Peers in other ISPs | Median start, ms |
|---|---|---|---|---|---|---|
| 1 | Sowatch | 0.865 | 0.601 | 0.325 | 0.216 | 715 |
| 1 | p2p-media-loader | 1.972 | 0.922 | 0.461 | 1.050 | 474 |
| 1 | by ISP | 1.376 | 0.705 | 0.688 | 0 | 386 |
| 2 | Sowatch | 1.102 | 0.760 | 0.354 | 0.393 | 423 |
| 2 | p2p-media-loader | 2.328 | 1.043 | 0.560 | 1.208 | 365 |
| 2 | by ISP | 1.623 | 0.800 | 0.811 | 0 | 353 |
| 3 | Sowatch | 1.003 | 0.670 | 0.371 | 0.261 | 436 |
| 3 | p2p-media-loader | 2.334 | 1.002 | 0.571 | 1.192 | 408 |
| 3 | by ISP | 1.547 | 0.746 | 0.774 | 0 | 343 |

No run stalled. Sowatch's cost is 0.43 to 0.47 of the default's. Part of that is less prefetching: per received byte it is 0.65 to 0.73, and longer sessions would move it that way.
The start is within 0.1 s of the fastest for seeds 2 and 3. For seed 1 it is 0.33 s slower, which misses the target of 0.2 s. That round's CPUs waited 1,177 s for their host, and the others' under 30 s. It was not repeated.

## With delayed links
The same benchmark at a068c0543, with a delay line of two TAP devices in each home: round trips of 24 ms within an ISP, 60 ms between ISPs, and 30 ms to the origin and services. It used about 12 of 32 cores.

| Seed | System | Cost | Per received byte | Origin share | Peers in other ISPs | Median start, ms |
|---|---|---|---|---|---|---|
| 1 | Sowatch | 0.962 | 0.666 | 0.368 | 0.226 | 910 |
| 1 | p2p-media-loader | 1.862 | 0.878 | 0.533 | 0.796 | 598 |
| 1 | by ISP | 1.495 | 0.751 | 0.747 | 0 | 581 |
| 2 | Sowatch | 1.094 | 0.750 | 0.400 | 0.294 | 721 |
| 2 | p2p-media-loader | 2.355 | 1.068 | 0.742 | 0.871 | 560 |
| 2 | by ISP | 1.756 | 0.874 | 0.878 | 0 | 577 |
| 3 | Sowatch | 1.132 | 0.766 | 0.439 | 0.255 | 687 |
| 3 | p2p-media-loader | 2.237 | 0.994 | 0.758 | 0.722 | 547 |
| 3 | by ISP | 1.661 | 0.793 | 0.831 | 0 | 542 |

No run stalled. Sowatch's cost is 0.52, 0.46 and 0.51 of the default's, so two rounds narrowly miss the target of a half; the sums give 0.49. It is 0.62 to 0.68 of the cost with a swarm for each ISP.
The start is 0.33, 0.16 and 0.15 s slower than the fastest, so seed 1 misses again. The CPUs waited 2,506 s for their host during seeds 1 and 2, and 20 s during seed 3.
In both benchmarks the miss was the first run on a new machine, which is always Sowatch's. That is a likely cause, but no run in another order has checked it.

A rehearsal's request timings, on busy cores, showed what a start waits for:

| Wait | Change |
|---|---|
| The first segment's end, in its second piece, was requested after the first piece had been stored: 125 to 135 ms | `DirectStarts` requests both at once. The end now arrives before the first piece |
| A connection to the origin, which the baseline opens for its playlist | A `preconnect` link. Chromium obeys it in ordinary windows, but not in the benchmark's private contexts |
| IndexedDB, the credential and the manifest, in turn: about 160 ms more than a playlist | None. Removing a round trip needs the manifest in the credential's response |

## Not built
WebTransport from open Java peers. Uploads that yield to other traffic. No test hides a tab for minutes, or uses signed origins, a login or IPv6.
