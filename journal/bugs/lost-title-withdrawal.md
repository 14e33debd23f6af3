# lost-title-withdrawal: the withdrawal of a title that only followers have does not last

Status: fixed

Found by a model testing [diverged histories](../diverged-histories.md), as six separate faults. The withdrawal ended at a discard, at the restore of a newer backup, and at an import from a follower's file.
It missed a server that had the file but not the record, a viewer of a title that was not adopted, and one whose title was reported after the withdrawal.

**Cause.** It was no write in the history, only a mark on the records that were pending then, and a list of names on the followers that had them.

**Fix.** The mark and the list are deleted. If the trackers have no title of the name, the withdrawal enters the latest reported one in the catalogue, under a new id if its own is taken. From there on it is an ordinary signed record.
Trackers derive from the catalogue which other titles must stop, refuse their passes, and send them in every poll. Nothing of that is stored as a decision, so nothing can lose it.

**Rejected.** Giving every pending record to every follower would let a drill's server stop production's titles.

**Tests.** The six scripts in `system-tests/divergence/` failed before: `discard_ends_operator_withdrawal`, `newer_backup_ends_withdrawal`, `file_import_drops_withdrawal`, `server_without_record_ignores_withdrawal`, `unadopted_title_outlasts_withdrawal` and `withdrawal_before_report_misses_viewer`.
