# answers-8: slow backups exhausted the heap

Status: fixed

Found by a model testing maps and operator commands. Four backups at 5 Mbit/s, each of another version of 6,000 PIDs, beside ALTO downloads and an export, crashed a tracker with 2 GB.

**Cause.** A backup kept its version outside the budget that [alto-12](alto-12.md) introduced.

**Fix.** It counts against that budget. Snapshots for other trackers still do not: there is at most one for each tracker, and a client must not be able to interrupt a catch-up.

**Cost.** A backup that starts beside another fails if responses hold too many later versions. At first that held for any backup ([splits-4](splits-4.md)).

**Test.** `MapReplicationTest.slowBackupsDoNotEachKeepAVersion` failed before the fix.
