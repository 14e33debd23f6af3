# log-1: a pinned split collapses when PIDs that a later map added are removed

Status: fixed

Found by a model testing splits. A map added 40 PIDs to 48, a title was split in two, and the next map removed that ISP. All remaining PIDs stayed in one partition.

**Cause.** The sample of [answers-5](answers-5.md) was of the first map, and most of its PIDs remained. The split had been made for the second.

**Fix.** The sample also keeps that of the largest later map, and either can outdate the splits.

**Cost.** One control write for each map that has more PIDs than those before it.

**Test.** `SplitRealignerTest.removalOfAddedPidsOutdatesSplits` fails without the second sample. The reproduction passes.
