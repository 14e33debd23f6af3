# needless-served-marks: locating titles wrote to the catalogue

Status: fixed

Found by a model [running the runbook](../runbook-at-full-size.md). With 40,000 titles and no operator's write, the catalogue's position moved several times in two minutes. Titles that had never been replaced had the mark of a served successor. Every follower fetches such a write, and stores its whole copy again.

**Cause.** A tracker removed the located titles that replace none from a set, and then marked what the set held. A location that ended between the two steps was marked too.

**Fix.** It filters a copy of the set.

**Cost.** None.

**Tests.** None shows the race, which needs a location between two statements. It was seen in three runs of `control/runbook_at_full_size`, which was not repeated after the fix.
