# Maps in memory, and parsing them

## Problem

A full-size map has 36 million costs, about 1 GB of JSON. It must load in 30 s with a 2 GB heap and stay under 400 MB. Ranking reads all costs *to* one viewer,
but JSON lists them by source. A real cost patch can be most of the map, so patches cannot be assumed small.

## Representation

| Option | Size | Verdict |
|---|---|---|
| A JSON tree, patched by a library | Several GB (estimate) | Does not fit |
| 16-bit quantized costs | 72 MB | The served map would differ from the published one, and one outlier would rescale everything |
| Floats by source | 144 MB | Each candidate that ranking looks at is a cache miss |
| Floats by destination, one array each, copied on write | 144 MB | Replaced in 574e9cb. A new version was 6,000 young arrays, which G1 copied twice |
| Columns outside the heap | 144 MB | Not built. Readers share versions, so only an old-generation collection could free one |
| **Floats by destination, in blocks of 1,024 columns, copied on write** | 144 MB | Chosen. A block is a humongous object, which G1 never copies and frees at the next young collection. [The gain](map-distribution.md#at-500000-viewers) |

The price of columns: changing one source's row copies every block, and changing one cost copies 25 MB. That takes tens of milliseconds, and the old version is then garbage.
Prefixes are flattened into disjoint ranges and found by binary search; a trie would need pointers for 500,000 prefixes, and lookups happen only when a viewer registers or the map changes.

## Parsing speed

`sowatch map check` on 987 MB with `-Xmx2g`, on a shared AMD EPYC guest, old and new run alternately:

| Parser | Time |
|---|---|
| Name lookup in a hash map, Jackson's duplicate detection, each cost written straight to its column | 26.5, 31.3 s (18.3 s in an earlier run) |
| Rows transposed 32 at a time, the expected next name matched without a lookup, duplicates found in the row buffer | 7.2, 7.1 s |

I had expected number parsing to dominate; it was under 5% of the samples. The profile put 54% in the name lookup and 17% in Jackson's symbol table, which is far more than
those cost on warm caches. My reading is that writing a row touches 6,000 pages, which evicts both tables. The three changes went in together, so their separate gains were not measured.
The remaining 200 ns a cost leaves a margin of four to the target, so there is no parallel or hand-written parser.

## What the tests and input variants found

- I first ignored, in a cost patch, any PID that the same update had removed. The convergence property failed: a generic JSON diff *moves* a cost out of a removed PID's column.
  A patch refers to the old document, so it is now applied to the union of the old and new PIDs, and the result is projected.
- A JSON patch may append to `"ipv4": []`, which the model does not record. Both arrays are now present when a PID is patched.
- A merge patch that lacks its `cost-map` wrapper has only unknown members, and succeeded without effect. It is now rejected.
- The CSV import refused metro names in non-Latin scripts. They now become Punycode.
- A second pass ran 248 variants of both CSV tables, both full maps and all four kinds of patch, and found no misread and no crash. Two messages advised enabling a feature of Jackson, which no operator can.
- `?if-version=1`, the command's spelling of `if_version`, was ignored, so the push was unconditional. `?ISP=` would have replaced the operator's maps with a feed. Changes now refuse unknown parameters.
- A server that advertised an update stream but answered it with 501 was retried for ever, although its maps could be downloaded. It is now polled between the attempts.

## The fixed cost of a small update

An update of 1,000 costs makes several passes over all 36 million. Each was timed alone in one JVM on a busy machine, four updates in a row, so the first of each range is barely compiled.

| Change | Before, ms | After, ms |
|---|---|---|
| The encoder finds the next changed cost with `Arrays.mismatch` | 62 to 115 | 18 to 34 |
| A version that keeps its locality codes reuses the defaults of the one built with fresh codes | 51 to 67 | None |
| The clustering copies a column before its scattered reads of it | 109 to 173 | 82 to 123 |
| Each column's lowest and highest cost by integer comparisons of the bits, which I expected to vectorize | 47 to 62, and 141 to 153 at first | 76 to 84: slower, not kept |

Skipping the clustering for a small patch would save the most, but many small patches could then leave stale codes that nothing checks.

## One added prefix

Each tracker sorted all prefixes again, and the publisher did so twice and clustered the unchanged costs. A map now keeps its prefixes sorted and merges a changed PID's into them, and the clustering is skipped
while PIDs and costs are equal. With 1.2M prefixes on three trackers of a busy machine, `MapBenchmark 1200000` took 1.53 to 1.88 s before and 0.77 to 0.98 s after (three updates each, one run). The live heap grew from 235 to 242 MB.

- **Wrong guess:** that keeping the sorted entries as objects was affordable. The 34 MB made a full push exhaust the 512 MB of a `cluster up` tracker; parallel arrays take 7 MB.
- Guava's `mergeSorted` was over half of the remaining profile under C1, so the merge is a plain loop.
- The work is still linear in the map: one pass over the prefixes, and one over the costs for their defaults. A persistent trie would avoid the first, and slow every address lookup.

## Defaults

A missing cost is twice the highest cost, not infinity, so that a viewer in an uncosted group still gets sources. A missing diagonal is half the lowest cost to that group; zero would make
the default PID, which holds everyone unknown, the closest group on the map. Cost maps that name an unknown PID are rejected, although one RFC 8895 example does so: it usually means that the files are not a pair.
