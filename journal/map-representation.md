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
| **Floats by destination, one array each, copied on write** | 144 MB | Chosen. A tracker's live heap grows by 177 MB, prefixes included |

The price of columns: changing one source's row copies every column. That takes tens of milliseconds, and the old version is then garbage.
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

## Defaults

A missing cost is twice the highest cost, not infinity, so that a viewer in an uncosted group still gets sources. A missing diagonal is half the lowest cost to that group; zero would make
the default PID, which holds everyone unknown, the closest group on the map. Cost maps that name an unknown PID are rejected, although one RFC 8895 example does so: it usually means that the files are not a pair.
