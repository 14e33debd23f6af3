# What cannot be reported or imported after lost writes

Each case below was listed as a possible loss or wrong answer. Most have two runs that look the same to every running process, and need opposite answers.

| Case | Result |
|---|---|
| A lost write, followed by 16 writes, is not reported | It does not exist. Trackers keep a key for every write id ([diverged histories](diverged-histories.md)), and the manual was out of date. `LateReportTest.withdrawalIsReportedOnlyIfItIsLostHoweverManyWritesFollow` shows it |
| A lost write that changed nothing is not reported | The trackers have the same record and [origins](signed-origins.md), so an import would change nothing. If they change the record while the follower is away, it differs, and is reported |
| A lost write to a title that was deleted since is not reported | A deletion is final in either order, so both histories end in the same state. A lost replacement has another id, and is reported. So is a lost withdrawal of a title that has only expired |
| Writes after the backup are missing until a follower that saw them returns | Until then no running process differs from one in a run without those writes. `catalogue import FILE` takes them from a follower that cannot start |
| An import does not adopt a reused id | Caches and passes have both contents under it. The printed command publishes the lost one under a new id |
| Nor a record that a removed key signed | That key may have leaked, so the record may be forged. The import keeps its withdrawal, and prints the command for the rest |
| Nor a name with lost writes in 16 terms of control leaders | **Open.** The record's write ids no longer reach the trackers' record, so it looks like a history that forked earlier, and adopting that would overwrite a write ([runbook-4](bugs/runbook-4.md)). The import prints the commands |
| A discarded report returns after all disks are rolled back to before the discard | The trackers are then in the state of a restart before any discard, and the follower has dropped its record or never saw the discard. The report is not imported unless a follower repeats it or the operator selects it ([revived-report](bugs/revived-report.md)) |
| A drill's withdrawal binds production after production has restarted whole | With the same `cluster_id` and keys, the record is the one that production would have signed before a rollback ([history-8](bugs/history-8.md)). A discard ends it; a delivery could not be taken back |
| A lost deletion binds only its followers | It may be a drill's, and `status` names the other followers and the command that binds them ([reported-withdrawal](bugs/reported-withdrawal.md)) |
| A title stays refused after an undo that nothing within reach has seen | The viewer sees the same as without the undo, and must then stop ([peers-5](bugs/peers-5.md)) |
| The same, after the only server with a diverged withdrawal has died | Another server's "available" is also what one says that never got the report. Its version is from the other history, and so proves no undo ([probe-5](bugs/probe-5.md)) |
