# repeated-report: a viewing report whose acknowledgement is lost can be counted twice

Status: open

A viewer repeats a report until a shard acknowledges it. A leader recognizes the repetition by the viewer's last accepted sequence, which is soft state. A new leader lacks that sequence, and so does the shard to which
the viewer falls back, so either counts the report again. Each time, the savings report gains at most two reports of that viewer: normally under 21 s of its bytes. No warning names it.

It takes both a lost reply and a change of leader or shard before the next reply. After a crash, the first count is mostly lost with the tracker's unscraped counts, so the error remains only if that tracker lives on, as in a partition.

| Fix, not built | Why not |
|---|---|
| A leader that has not heard the viewer ignores repeated reports | It loses every report that was first sent during an outage, which is far more common |
| The accepted sequence goes into the shard's log | A log record for each heartbeat, and it does not cover another shard |
| A report stays with its first shard | That shard may be down for long, and it does not cover a new leader |

**Test.** `ViewingReportTest.newLeaderCountsAReportOnceIfItsAcknowledgementIsLost`, an expected failure. The two tests before it each leave out one trigger, and pass.
