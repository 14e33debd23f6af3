# One rule for the files outside the log

## Problem

Manifests, trees and map versions are too large for the control group's log, and each had its own idea of durability. A removal waited for the current map only. `status` waited for manifests only. Nothing waited for trees, and skipped map versions were never copied. Following the runbook lost [manifests](bugs/removal-loses-manifests.md), [trees](bugs/unawaited-block-hashes.md) and [map history](bugs/lost-map-history.md).

## The rule

1. **A write** of a manifest or tree is acknowledged like a log entry: by two synced copies, in different zones if another zone answers (`FileSender`). A holder that fails or is late is replaced by the next tracker in the file's order.
2. **Each tracker repairs itself** in passes (`CopyRepair`). A pass is complete once the tracker has each of its files, or every member that has not failed has answered that it lacks it. A timeout or a 503 is no such answer.
3. **Everything else waits for a complete pass.** `/ready` waits for the first one since the start. `status` asks each tracker for one that covers the latest write. A removal waits for one on every remaining tracker, under a `CopyPlan` that does not count the leaving tracker's copies. It skips a silent tracker if two others, [in two zones](bugs/removal-leaves-one-zone.md), take over its copies.
4. **A disk's error** gives status 503, so the client asks another tracker. A read falls back to the peers without storing anything.

## Options

| Option | Outcome |
|---|---|
| Put the files in the log | The brief's catalogue has 88 GB of trees. Even its manifests would multiply the table that every tracker keeps in memory |
| The control leader collects inventories and decides | 80,000 names from each tracker for each decision, and with publications under way some file always lacks its third copy |
| Each tracker probes the others to decide who counts | Every tracker polls every other, they can disagree, and a tracker of the previous release looks dead, so an upgrade would move all trees |
| **The leader's polls carry a plan, and reports repeat it** | No new message, and one decision. The plan's revision keeps a tracker with an old table from confirming it |
| Keep a majority of all trackers for manifests | With zones a, a, a, b, c a majority can be in one zone, and without zone a there is none, although every group has a quorum |
| `/ready` fails whenever a file is missing | A removal gives every tracker new trees at once, so a load balancer would drop them all |
| Delete a file that cannot be read | A temporary error would destroy what may be the last copy. It is marked in memory, and a good copy replaces it |

A wrong guess: every `status` at first made each tracker list its directory. At 40,000 titles the polls of `node remove` then took half a core on each tracker, and slowed the copying that they waited for. Such a pass now looks only at new titles. The whole directory is compared when the holders change, and otherwise with 1% of a core, at least once a minute.

Map history is copied as the peer's own files. The former repair fetched a snapshot for each version, and each snapshot displaced one of the four that define the retention. For the same reason, the snapshot with which a tracker has caught up is deleted once deltas yield its version. A peer whose versions have other ids than those known here is of a lost history, and is skipped.

## At full size

`origins/random_replacements` ran once with 40,000 titles and seed 2, on up to five trackers that shared four busy cores, without the optimizing compiler. The trees had 4 kB each, so the times show the cost of a file and not of its bytes. Beside the steps, 686 titles and map versions were published, and 681 titles moved. No manifest, tree, origin or map version lacked a copy afterwards.

| Step | Seconds |
|---|---|
| Add a tracker, and remove a running one, while a second new one copies | 190 |
| Replace a dead tracker: 80,000 files | 106 |
| Replace a disk | 130 |
| Add a tracker, and remove a running one | 164 |

The processors were the limit, at about 3 ms a file on both sides together. With 1,000 titles, the same test fails on 92c502a9: 916 trees and 103 of 111 map versions lack a copy.

## Costs

- A new tracker or disk is ready only after it has copied its trees. A removal takes as long as the others need for its share.
- Trees are now placed by zone, so the upgrade of a cluster with more than three trackers moves some.
- The trees of a tracker that has failed for `replacement_timeout_seconds` are copied to others. Surplus copies are deleted only with their title, because a wrong deletion is a loss and a surplus is not.
- If a file is on no tracker that answers, a pass waits until the silent ones have failed: 2 minutes by default.
- A tracker with a nearly full disk that lacks a file is not ready after a restart, and holds up other trackers' removals, until it has space.
- Verifying the stored files takes 1% of a core and of the disk's time.
- Trackers of the previous release report no plan, and a removal does not wait for them. They also cannot supply earlier map versions.
