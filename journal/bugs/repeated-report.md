# repeated-report: a viewing report whose acknowledgement was lost was counted twice, without a warning

Status: open

A viewer repeats a report until a shard acknowledges it. A leader recognizes the repetition by the viewer's last accepted sequence, which is soft state. A new leader lacks that sequence, and so does the shard to which
the viewer falls back, so either counted the report again, and the savings report gave the sum as exact.

**Fix.** The figures still include such a report, and now state an upper bound of the excess: `possible_duplicates`, a warning, and a CSV column. A leader takes a report as certainly new only if all of these hold:

| Condition | What it excludes |
|---|---|
| It has accepted an earlier exchange of this process | A new leader; a member that expired and returned |
| The exchange echoes its term | A deposed leader that still counts, and an earlier leader's count of a retransmission, which the viewer cannot mark |
| The report lacks `is_moved` | A count by another shard, which may know the viewer as a source |

So at most one count of each report is unmarked. A viewer leaves reports out of a link's first exchange, or every change of title would add to the bound. That delays a title's last report by one exchange.
The bound is loose: after a failover it has each viewer's next report, although few of those were counted before. Leases' bytes can repeat likewise, but they enter only the cross-ISP share, in both its terms.

| Rejected | Why |
|---|---|
| Leave doubtful reports out of the figures | Most are new, so each failover would lose up to 21 s of its viewers' bytes |
| Only the viewer marks repetitions | A retransmission is the same exchange, and the same address can have a new leader |
| The accepted sequence goes into the shard's log | A log record for each heartbeat, and it does not cover another shard |
| A report stays with its first shard | That shard may be down for long, and it does not cover a new leader |

**Tests.** `ViewingReportTest` has a new leader, a fallback shard, and 12 seeds of loss, elections and outages, in which the excess must lie between 0 and the bound. Without faults the bound must be 0.
`SavingsReportTest` gets the warning from a restarted tracker.
