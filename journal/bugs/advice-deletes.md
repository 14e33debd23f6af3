# advice-deletes: an import advises deleting a live title

Status: fixed

Found by a model testing [diverged histories](../diverged-histories.md). A lost history had deleted a name and published it again, and the operator had repeated that publication. The import withdrew the title, or advised `title delete`.

**Cause.** Each lost record was judged by itself, also a deletion that its own history had followed by another title.

**Fix.** Only the last title of each lost history counts. A deletion stops only the id that it named, and its advice is `withdraw-title`, which can be undone. `publish` is advised only for a title that the catalogue lacks.

**Test.** `divergence/conflict_advice_deletes_live_title` failed before. `DivergenceTest.deletionThatItsHistoryHasFollowedByAPublicationStopsNothing` has both variants.
