# slow-commit-retries: after slow commits, viewers take over 3 s to find a successor

Status: open

**Found** by a model, once [slow-pre-vote](slow-pre-vote.md) was fixed. In `load/slow_disks_and_dead_tracker`, every shard has a leader from 3 s after the kill, and commits take about 900 ms.
From 15 s after the kill, 1.6 to 3.6% of the needs of the worst 10 s still wait over 3 s, in three runs. The limit is 1%. Nothing is lost, and the lab found no violation.

**Evidence.** The unanswered needs follow the datagrams that still go to the dead tracker, second by second. Both peak 18 s after the kill, one refresh interval after the last replies from that tracker.

**Likely cause**, from reading, and not confirmed. A viewer repeats an exchange after 100 or 250 ms, so each slow commit costs it more tokens than its acknowledgement returns.
Without a token it asks only the dead leader, and then waits 3.2 s for its time to return. The test was written for polling viewers, which had all found the successor by second 15.

**To try.** Let the reply timeout follow a slow commit at once, or give a sparse link one free attempt at the successor. Both change the [send limits](../stability.md).

**Test.** `load/slow_disks_and_dead_tracker`, an expected failure.
