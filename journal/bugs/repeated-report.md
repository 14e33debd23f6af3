# repeated-report: a viewing report whose acknowledgement was lost was counted twice, without a warning

Status: open

A viewer repeats a report until a shard acknowledges it. A leader recognizes the repetition by the viewer's last accepted sequence, which is soft state. A new leader lacks that sequence, and so does the shard to which
the viewer falls back, so either counted the report again, and the savings report gave the sum as exact.

**Fix.** Trackers [ask each other](../report-deduplication.md) for the id of each report that may be a repetition, and count it once. A leader takes a report as certainly new only if all of these hold:

| Condition | What it excludes |
|---|---|
| It has accepted an earlier exchange of this process | A new leader; a member that expired and returned |
| The exchange echoes its term | A deposed leader that still counts, and an earlier leader's count of a retransmission, which the viewer cannot mark |
| The report lacks `is_moved` | A count by another shard, which may know the viewer as a source |

So at most one count of each report is unmarked. A viewer leaves reports out of a link's first exchange, or every change of title would add to the bound. That delays a title's last report by one exchange.

**Open.** A tracker that is dead, silent for 10 s or restarted cannot say what it had counted. A report is then counted, and the savings report states those bytes as an upper bound of the excess.
It is a real duplicate only if that tracker had committed it and was scraped, and the acknowledgement was lost. The bound also has reports of viewers from before 0.5.0, and those older than a tracker's last 800,000.

| Rejected | Why |
|---|---|
| Leave doubtful reports out of the figures | Most are new, so each failover would lose up to 21 s of its viewers' bytes |
| Only the viewer marks repetitions | A retransmission is the same exchange, and the same address can have a new leader |
| The accepted sequence goes into the shard's log | A log record for each heartbeat, and it does not cover another shard |
| A report stays with its first shard | That shard may be down for long, and it does not cover a new leader |

**Tests.** `ViewingReportTest` has a new leader, a fallback shard, and 12 seeds of loss, elections and outages, in which the distinct ids must add up to the exact bytes. `ReportDeduplicatorTest` has the trackers' part, and the expected failure.
`operations/lost_acknowledgements_repeat_savings` uses real processes and two ISPs.
