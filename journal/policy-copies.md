# Followers' copies of the policy

## The problem

Followers stored two levers with their times, and trackers applied whichever restricted peers. Every other lever was [lost](bugs/lost-policy.md) in a restore, an early restriction outlasted the lost write that lifted it, and a [test cluster's](bugs/drill-policy.md) could not be taken back.
Revocations that no key verified were [dropped](bugs/lost-undo.md). In each case the trackers had only two choices: to apply a write for good, or to forget it.

## The design

It follows that of [titles](diverged-histories.md): a report is stored beside the state, and the operator decides.

- Each write is a signed record of one subject, which is a lever or one element of a set. Its version exceeds every earlier one of its history, and is at least the time.
- Followers download each subject's latest write after their position, which is a random id. An unknown position starts a snapshot, and the follower reports what that lacks until the trackers call it resolved. So a second loss before the decision loses nothing.
- A report is `lost` if the trackers' `Ancestry` can contain its cluster. Only such a write is imported, and it applies before the decision if it restricts peers. The trackers keep their own value for a discard.
- An import keeps a write's version, so a later lost write is still reported, and an earlier one is not.
- Unverified revocations use the same store and commands.

Only the chosen options were built.

| Option | Verdict |
|---|---|
| Apply a lost write if the trackers have not written its subject since | That merges unasked. A drill's `drain-cluster` would stop production's servers |
| The whole policy as one signed record | 3,000 followers would download up to 80,000 set elements for each `drain-server`, and any write after a restore would conflict with all lost ones |
| Write ids in each record, as for titles | Causal order needs none, since a version exceeds all that its history had. They would only tell concurrent writes from successive ones, and the operator reviews both |
| Policy writes in `catalogue import` | Its selections and JSON are lists of titles, and a pending report there blocks `publish` |
| Apply no restriction before the import | A `peers off` usually answers an incident, and the restore would end it |

## What clocks decide

A write since the trackers' latest start is never replaced by a report, whatever the clocks say: a report with a higher version is then a conflict. The lost writes of two foundings are [both reported](bugs/superseded-lost-write.md), and an import takes the later clock's. Between two forks of one founding, the earlier write is not reported, nor is one that is older than the trackers' own.
A wrong clock can also turn `lost` into `other_cluster`, which is still reported.

## Cost

Each policy write adds two keys to the control table, one of them for good, and one request by each follower. A poll of the catalogue has one more MAC and about 50 bytes. A follower transfers 1,000 writes or reports 200 between two polls, so that no withdrawal waits. Above 50, it [needs a slot](bugs/policy-download-collapse.md).
A write by a tracker of release 0.4.0 has no record, and a restore loses it as before.

## Tests

`LostPolicyTest`, and `ReturnedRevocationTest.followerKeepsARevocationOfARemovedKeyUntilTheOperatorDecides`.
