# Diverged histories: detect, report, and let the operator decide

## The problem

A restore, a forced recovery or a rollback of all disks starts a second history of the catalogue, while servers and account services (followers) still have the first.
Followers returned their records, and trackers merged the two by wall clocks, renumbering titles whose ids had been reused. Each of four rounds of testing found new losses there, and each fix added a rule.
[history-8](bugs/history-8.md) shows that no rule can be right: a drill's deletion and a lost real one are the same bytes. Only the operator knows.

## The design

- Each transaction has a sequence number and a random write id. The last 4,096 are a log, against which a poll's position is checked.
- Each record carries the ids of its last 16 writes, and a new title starts with its predecessor's. One record includes another if it has that one's last id.
- A follower whose position is unknown gets a snapshot, and reports the records that it does not include ([follower-copies.md](follower-copies.md)). Trackers store them beside the catalogue, and refuse every write but a withdrawal.
- An import adopts a name's records if only their history has written to it. Otherwise it keeps the trackers' records, applies both sides' withdrawals, and prints the rest.
- Records that were not adopted are kept, so that a follower that returns later needs no second decision.

| Option | Result |
|---|---|
| An id for each incarnation of the cluster | A rollback of all disks keeps it, and repeats revisions |
| Only the position, and a frozen copy of the follower's whole catalogue | The first plan. Rejected on paper. A bounded log cannot judge an older position, and earlier releases' copies have none, so records must be compared anyway. The withdrawal that the operator must be able to make would rule out adopting the copy whole. A follower that is two writes behind an imported copy needs the ancestry too |
| Only the write id of a record's last write | It cannot tell "the backup's withdrawal, then a lost undo" from "a lost undo, then a new withdrawal" |
| The follower keeps the log, and the trackers find the common prefix | Exact, but needs two bounded logs, and a set of logs after an import. Not built |
| Write ids in each record | Chosen. The log is only a fast path, so its bound costs a snapshot and never raises an alarm. Positions need no signature, since a forged one gets only a snapshot |
| An import that turns deletions into withdrawals | It could destroy no file, but would not adopt an acknowledged write. Instead a publication of unchanged content adds a write id, which makes a lost deletion a conflict |

## No false divergence

A tracker says that it lacks a position only after the control group has confirmed its copy; otherwise it answers 503. A report is judged again, inside a transaction.
Records of earlier releases have no write ids, and are compared by version. A version never lets an import end a withdrawal.

At first a record that was more than 16 writes behind was compared by version too. The model found the loss in 1 of 1,000 seeds: a lost write was not reported if the trackers had written its title 16 times since, and set its state at a later time.
Now a follower reports every record that it cannot prove included, and the trackers decide from a key for each write id of their history. An imported id counts only for its own title, since an import can leave out the rest of its transaction.

| Option | Result |
|---|---|
| Report such a record as diverged | A false alarm, which blocks writes, for each follower that returns after 4,096 transactions with 16 to one title |
| All write ids in each record | Exact, but a nightly `publish --each` of 40,000 titles would add 15 million ids a year to every follower |
| A version vector by tracker process | It grows with restarts, and is wrong if a running tracker's table is ever replaced |
| A key for each transaction, on trackers only | Chosen. It is never removed, but one key covers a batch of 500 titles |

One inexact case remains, and it errs towards a report. After the import of a lost title with over 16 writes, a follower that has only an earlier one of them raises a conflict.

## What a report may do

A report blocks catalogue writes. A reported withdrawal also stops its name, unless it is later than the trackers' last start and so must be a drill's ([reported-withdrawal](bugs/reported-withdrawal.md)).
For that one, and for a deletion, `status` names the followers that lack it, and `catalogue diff` prints the command that makes it bind.

If one lost history deletes a name and another publishes it, the write ids show the fork. A follower that has both refuses the title, and the import calls it a conflict.

## Confirmations

The position in a poll confirms the withdrawals before it ([K22](bugs/K22.md)). Trackers store that in the control table, so a failover forgets neither a silent follower nor its confirmation.
They write only a poll that confirms a new withdrawal, and otherwise one an hour. Asking each tracker for what it has in memory was rejected: a restart would name every follower that is down.

## The upgrade

dc6fd203's trackers write no history, so upgraded ones refuse admin writes until every member has answered as upgraded. The leader then commits `feature-version`, moves 33d20ae's withdrawals from the policy to records, and writes the first position.
A restored backup is migrated by the same step. No record changes. The table's file then has a format that dc6fd203 refuses, and the leader refuses its commits.

## What stayed

`TitleIdGaps`, `ColdStartDetector` and `RegistrationHold` no longer protect data: a reused id is now a reported conflict. They stay because they make that conflict rare, and each conflict costs a publication by hand.

## Wrong guesses

- **A deleted record includes every other record of its title.** The expiry of a replaced title then swallowed the lost withdrawal of its name. Now only an operator's deletion does, or an expiry against a record that is replaced too.
- **A record without write ids whose content the trackers have under another id was renumbered.** It may be a lost publication after a deletion. Only dc6fd203's own mark counts now.
- **The withdrawal of a follower-only title can be a mark on its pending records.** A tester lost it in four ways, and found two more viewers that it missed ([lost-title-withdrawal](bugs/lost-title-withdrawal.md)).
- **Advice can be derived record by record.** It advised deleting a live title ([advice-deletes](bugs/advice-deletes.md)).
- **An imported successor can count as served.** That stopped a name whose successor was only staged. Followers now store the mark with the record.
- **Batches can cut a report anywhere.** An import between two of them saw half of a replacement, as a conflict. A name's records now travel together.

## Measured

Real processes on four cores of one machine, one run: three trackers and two servers with 40,000 titles, which had no files.

| Step | Result |
|---|---|
| Upgrade from dc6fd203 | No divergence |
| `withdraw-title`, until both servers had confirmed | 4.5 s |
| Empty `cluster init`, until all 40,000 titles were reported | 40 s |
| `catalogue diff` | 2.4 s |
| `catalogue import` | 33 s, no conflict |

Reports of thousands of servers at once were not measured. Each tracker reads 16 at a time and commits one, so a withdrawal waits for at most one.

## Tests

`DivergenceModelTest` runs 400 random writes, losses, polls and decisions for each seed, against an oracle that knows every history. `DivergenceTest` has the faults of the deleted tests of merging, and `DivergedCatalogueTest` runs the commands with real followers.
I broke the first version in nine ways, and each failed a test:

| Change | Failed |
|---|---|
| Compare records only by version | 9 of 10 seeds, 1 case |
| Import whichever has the higher version | 2 seeds, 2 cases |
| Import no withdrawal of a conflicting name | 6 seeds, 4 cases |
| Forget the records that were not adopted | 10 seeds, 2 cases |
| Any deletion includes everything; no predecessor's write ids are checked; an unchanged publication adds no write id; a stale tracker sends a snapshot; the upgrade does not wait | 1 case each |
