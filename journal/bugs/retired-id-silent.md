# retired-id-silent: `status` is ready with one replica in each group, beside trackers that never join

Status: fixed

Found by a model testing the operator's tools. After `node recover`, the lost machines were rebuilt with their old `node_id`. Their only warning advised `cluster init`.

**Cause.** Only `/ready` said that such a tracker was no member, and `status` polls only members. A group counted as complete if it had all the replicas that the layout intended, even one.

**Fix.** The tracker logs that its id is retired, and tells the members twice a second, so `status` names it. Polling the removed ids would have cost every `status` a timeout. `status` exits with 3 while a group has fewer replicas than the control group was founded with; `are_trackers_ready` stays true.

**Test.** `operations/retired_id_is_not_reported`.
