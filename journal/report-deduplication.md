# Counting a repeated viewing report once

## Problem
A viewer repeats a report until it is acknowledged, perhaps to a new leader or another shard, and [each counted it](bugs/repeated-report.md). A withdrawal had the opposite effect: [nobody counted](bugs/withdrawn-bytes.md) the reports of refused exchanges.
The four designs that were rejected earlier all looked for the answer within one shard. But the counts are in a tracker's memory, and that tracker is usually still alive.

## Design
- A viewer numbers its reports, and states their age: 4 more bytes. Every tracker derives the same 64-bit id.
- A leader counts a report only when its batch commits. A leader without a quorum had counted reports that it could never acknowledge, all of which were repeated.
- A tracker keeps the ids of the 800,000 to 1,000,000 reports that it counted last, in at most 16 MB. That is about 80 s of 170,000 viewers.
- A report that is not certainly new waits 1 s. Its tracker then sends the ids of all such reports to the others, once a second, and drops those that one has counted.
- If a report is pending at two trackers, the one with the higher id drops it, and the other waits for that. Without this wait, both count it if the first had asked before the second got it.
- Any tracker can therefore count any report, so the one that refuses a withdrawn title's exchange does.

A certainly new report costs one insertion into a hash set, under one of 64 locks. 100,000 possible duplicates cost [0.3 s of CPU time and up to 15 MB](testing-report-fixes.md#the-cost-of-a-failovers-reports).

## Options
These were rejected by reasoning, and not built.

| Option | Result |
|---|---|
| A hash of the content instead of a number | A paused viewer's reports can be equal |
| A ring of ids, without a hash set | No cache miss for each report, but each query scans it |
| A set for each shard | Its memory grows with the number of shards, and a fallback needs all of them anyway |
| Count at once, and subtract later | The correction can fall into another period, which then has negative bytes |
| The viewer confirms each acknowledgement before the leader counts | A kill then loses 21 s of counts instead of 5 s, and the confirmation can be lost too |
| Copy every id to a second tracker before a scrape shows its count | It covers one killed tracker. But a silent one may be alive, so each tracker would also have to hide its counts until it has heard from the others. A partition would then stop the counters, and every report would cost replication |

## What remains
A tracker that cannot be asked may have counted the report. Counting it risks a duplicate, and dropping it nearly always loses bytes, so it is counted, and the report states the bound.

## The browser's bundle
The number, the age and the [waits of readers](bugs/false-stalls.md) added 450 bytes in gzip, which exceeded the limit. The browser now creates its agent without the copier, which it never ran.
That first saved only 95 bytes, because TeaVM binds calls of a final class statically, even if nothing creates it. Without `final`, it saves 1,430.
