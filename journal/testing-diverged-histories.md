# Testing diverged histories

Independent attempts to make the real programs lose a write or answer wrongly, after explicit founding and reported divergence had replaced the merging of histories.

## The catalogue after lost writes

A tester who wrote none of the code spent an hour on it, starting at 931693e9, with real processes on four cores. Most scenarios came from reading the code against the docs. Each find failed with its trigger and passed without it.
The scripts are in [system-tests/divergence](../system-tests/divergence). Most use one tracker, since the catalogue's logic does not depend on their number.

### Finds

| Id | Kind | What happened | State |
|---|---|---|---|
| advice-deletes | Loss | For a name that was once deleted and published again, an import advised `title delete` of the live title | Fixed |
| discard-withdrawal | Loss | A discard ended the operator's withdrawal of a lost title, once a later follower reported its successor | Fixed |
| file-withdrawal | Loss | `catalogue import FILE` dropped such a withdrawal | Fixed |
| second-restore | Loss | So did a restore of a newer backup, and `status` exited with 0 | Fixed |
| foreign-file | Loss | `catalogue import FILE` took the deletions of another `cluster_id` | Fixed |
| revived-report | Loss | A restore brought back a drill's discarded report, and the next import deleted a title file | Fixed |
| merged-forks | Loss | After two losses, one history's deletion and another's replacement were imported as one history | The import now has a conflict. Followers refuse the title until the decision, and the random test passes |
| reported-withdrawal | Wrong answer | Followers that were added after the restore played a title whose lost withdrawal the trackers had on report | [Fixed](bugs/reported-withdrawal.md) |
| unknown-file | Wrong answer | A server with a lost title's file but not its record confirmed the withdrawal, and kept delivering | Fixed |
| unadopted-viewer, early-withdrawal | Wrong answer | Viewers of a lost edition outlasted a withdrawal that came after its discard, or before its report | Fixed |
| first-version | Wrong answer | A lost replacement outranked a publication after the restore | Fixed |
| equivalent-name | Wrong answer | A lost withdrawal missed the title of a canonically equivalent name | Fixed |
| advice-undoes | Wrong answer | An import advised undoing a withdrawal that was the name's last write | Fixed |
| replaced-deletion | Wrong answer | An import with a conflict ended the deletion of a name whose title had been replaced | Fixed |
| unserved-successor | Availability | A lost replacement that no server had stopped its name | Fixed |
| ended-withdrawal | Availability | The backup's withdrawal stopped a later title of that name | Fixed |
| inactive-ids | Availability | After a second founding, `publish` took an id that its directory used | Fixed |
| write-id-limit | Availability | Filling 16 more content directories hid a title's ancestry, so it stopped and was not adopted | Fixed |
| partial-report | Availability | An import during a large report gave 200 false conflicts for 100 replacements | Fixed, independently |

Four finds had one cause: the withdrawal of a title that only followers had was a mark on their reports, and not a write. The others were mostly rules about a name, where the mechanism compares single records.
advice-undoes, replaced-deletion and write-id-limit came from reading the first fixes. Only merged-forks came from the random test.

### What held

- Viewers of two titles with one id played through the divergence, and a withdrawal stopped only its own.
- A drill's server that had withdrawn, replaced and deleted production's titles stopped none of six viewers. After the discard it had all three files again.
- 40,000 records, 3,000 of them with files, were imported whole from three followers while the control leader was killed. None of 1,038 descriptor requests was refused.
- A rollback of three disks lost none of 108 titles' writes and no read. Two paused followers were named until they resumed.
- Key rotations before the loss and during the divergence, a backup taken during it, and the printed `publish` command for an HLS title.
- Random writes to 60 names in four runs and 13 rounds of losses destroyed no content. After each decision, followers delivered what the catalogue said.

### Limits that remain

- An import can end while followers are still reporting, and nothing says so. The first run with 40,000 records needed four imports.
- A printed `publish` command fails with "no such file" until the server's next poll has renamed the file, a few seconds after the import. Its test waits for that.
- From reading: only a report's first eight followers count as having a lost withdrawal, so `status` names the others although they enforce it. An account service that the backup does not know, and that never reaches the restored trackers, is not named.

### Not covered

`node recover`, leftover trackers, TLS, wrong clocks, full or read-only disks, followers of dc6fd203, the expiry of replaced titles during a loss, and more than four followers.
