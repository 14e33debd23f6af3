# load-3: real CPU saturation takes goodput to 0 (K18)

Status: open

Found by a model testing under load. Three trackers with 20,000 viewers shared one CPU with busy loops. With a third of their former CPU time they left 0.1% of the needs unanswered; with a fifth, 52%; with an
eleventh, about 80%, and acknowledged nothing for 45 s. They recovered within 10 s. The documented guarantee ends at three times the capacity, but the requirement of explicit answers has no such limit.

**Cause.** Not found. In `sim`, an eleventh of the CPU gives an eleventh of the goodput, so the pacer is not it; but 19% of the needs are unanswered, and 8 servers expire. `sim` does not model replication's CPU. By reading,
that is the difference: a shard costs about 0.13 cores without any viewer, each tracker had 0.04, and a leader whose commits take 1 s refuses everything. No pace lowers that cost.

No fix was tried. One attempt to repeat the run on three shared cores failed in its setup, because the generator fell behind.

**Test.** `OverloadTest.membersAtElevenTimesTheCpuAreAnsweredOrDelayedExplicitly`, an expected failure. It shows the missing answers, not the collapse.
