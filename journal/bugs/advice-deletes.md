# advice-deletes: an import advises deleting a live title

Status: fixed

Found by a model testing [diverged histories](../diverged-histories.md). A lost history had deleted a name and published it again, and the operator had repeated that publication. The import withdrew the title, or advised `title delete`.

**Cause.** Each lost record was judged by itself, also a deletion that its own history had followed by another title.

**Fix.** Only the last title of each lost history counts. A deletion stops only content that its history has deleted, and its advice is `withdraw-title`, which can be undone. `publish` is advised only for a title that the catalogue lacks.

**Two corrections.** I first let a deletion stop only its own id, and removed an assertion of `deletionOfARenumberedTitleIsReportedAgainstItsFirstId` for that. It left deleted content playing if that had been replaced or renumbered; the assertion is back.
The advice also ended with `--undo` where nobody had undone anything. It now never ends a withdrawal, and says that the name is withdrawn.

**Test.** `divergence/conflict_advice_deletes_live_title` failed before. `DivergenceTest.deletionThatItsHistoryHasFollowedByAPublicationStopsNothing` has both variants.
