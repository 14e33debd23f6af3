# founding-2: leftover trackers acknowledge writes beside a restored cluster

Status: fixed

**Found** by a model testing the merge of [control-1](control-1.md). The restored cluster refused writes because the leftovers called it, so commands went to the leftovers, which the runbook then has the operator stop.

**Cause.** Only the cluster that was called refused writes. My change to the survey let restarted leftovers elect a leader.

**Fix.** A cluster that finds a member in a founding that was restored, or whose members are no proper subset of its own, refuses writes too. Until they reach such a member, leftovers with a quorum cannot know, and accept them.

**Test.** `FoundingMergerTest.quorumBesideRestoredClusterRefusesWrites`.
