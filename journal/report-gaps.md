# The gaps of a savings report

## Problem
Gaps came from PromQL expressions at the report's 60 steps. They [missed](bugs/unnamed-scrape-gap.md) an outage of under 5 minutes, and [widened](bugs/whole-period-gap.md) seconds to a whole step.

## Options
| Option | Result |
|---|---|
| A subquery with a short range | Its range must fit a scrape interval that the tracker does not know, and 400 days need millions of evaluations |
| The tracker records when it is scraped | Any client of `/metrics` looks like a scrape, and a restart loses the record |
| Fetch every sample | 15 million for 30 trackers and 30 days |
| Count the samples in steps of 10 minutes, and fetch only irregular steps | Chosen; the others were not built |

A step is irregular if a series starts or ends beside it, a tracker restarts, the member count changes, or it has two samples fewer than one of its six neighbors and a long pause. Its adjacent steps are fetched too.
Without that last condition, 1% of missed scrapes [exhausted the heap](bugs/report-exhausts-heap.md). A subquery finds the pauses, a day at a time, with the interval that the counts give.
A gap is a pause of over three intervals and 5 s, so a reload of Prometheus is none. The interval is the shortest of three before or after the sample, whichever is longer, so a change of `scrape_interval` is none either.
Short pauses that recur evenly for over an hour look like a longer interval. They lose no count.
