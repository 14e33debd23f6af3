# Testing the fixes of the reports

A model that had not written them tested the fixes of the savings report, its counters, `explain` and the status page.

## Finds
All five came with those fixes, and are fixed: [report-exhausts-heap](bugs/report-exhausts-heap.md), [unlimited-refused-reports](bugs/unlimited-refused-reports.md), [refused-report-repeated](bugs/refused-report-repeated.md),
[removed-lease-measures](bugs/removed-lease-measures.md) and [superseded-slow-report](bugs/superseded-slow-report.md).

## What held
- A withdrawal and a deletion during playback gave exact bytes and one start: with current programs, with viewers of 92c502a9, and with its trackers. Each ran once. The older viewers' last reports also add to the bound of duplicates.
- The system tests of the fixed bugs passed after these changes, once each, except for `restart_inflates_cross_isp_share`. It ended in its setup with an offload of 9%, on one core of a busy machine, although its share was exact. On two cores it passed with an offload of 53%, while the code before the fix failed.

## The cost of a failover's reports
Three real trackers shared two cores of a busy machine. 500 scripted viewers sent 100,000 reports in 20 s, which is about what a new leader gets from 100,000 viewers. So the deduplication had its full load, but the shard did not. Each row is one run.

| Reports | Deduplication thread | Pending reports | Counted | In the bound |
|---|---|---|---|---|
| Certainly new | 14 ms | None | 100,000 | 0 |
| Marked as moved | 234 ms, and under 0.1 s on each other tracker's workers | 3,000 at the end | 100,000 | 0 |
| The same, with the former leader paused | 311 ms | 62,000 to 88,000, in about 14 MB | 100,000 | 100,000 |

The serving thread took 0.8 to 1.4 s in each row, so the runs show no difference there. A pending report takes 170 bytes, so the limit of 200,000 is 35 MB, beside 17 MB of ids. The shards' share of the heap does not include either.

The count of viewers was only read. It holds at most 2,001 entries, and a large shard fills it once every 25 s. Peer ids that collide cost little, since `HashMap` keeps them in a tree.

Untrusted viewers can reach those limits, but each adds at most 40 reports a second to a shard, and as many to each serving thread's refusals.

## Review
| Subject | Verdict |
|---|---|
| `ViewingReportTest`, `TestCluster` | Stricter: exact bytes replace a bound. The fixture itself drops repeated ids, so the trackers' part rests on `ReportDeduplicatorTest` and one system test |
| `SavingsReportTest` | The removed expectation was the old behavior. But it was the only check of the command's warning, which has a new test. Its withdrawal also passes without the fix, as withdrawn-bytes says |
| `CodecTest` | As strict: it accepts one further rejection, which is right for a well-formed query from a viewer |
| Changed signatures, `OpenApiTest` | No assertion changed |
| "Samples of 92c502a9 keep their formula" | False for a period across the upgrade; now true |
| Gaps "to the second" | A gap that began just before a step's end started late. Adjacent steps are now read too |
| [repeated-report](bugs/repeated-report.md) | Rightly open, but not shown to be unfixable. While the former leader is down, the bound has every first report of its viewers, as the table shows. A fix is left to try: put the ids of a batch's reports into the shard's log, at 8 bytes each. A new leader would then know which were committed, and only a move to another shard would stay uncertain |

## Untried leads
- A viewer of 92c502a9 repeats a refused report. If it then opens a title of another shard, the report gets another id and counts twice, within the bound.
- Report ids have no secret, so a viewer can aim its reports at one of the 64 sets. About 16,000 then shorten the history that the tracker states, which widens the bound.
- A stopped tracker loses its pending reports, which may be 10 s older than the named gap.
- `origin_bytes_total` counts a report that another tracker has counted too. The savings report does not use it.
- A new leader's exact count of viewers starts at 0, and is low for up to 25 s.
- A player that repeats its first read after over 10 s may be reported with a startup of 0 s. Two readers in one piece share one awaited block.
- Real pauses in most steps of a long period still make a report fetch most samples, which may exceed the command's 100 s.
