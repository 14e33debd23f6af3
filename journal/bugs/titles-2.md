# titles-2: a restore omits the decisions in its backup

Status: fixed

Found by a model that tried to break the fix of [final-1](final-1.md), in 2 of 2 runs. After a restore, three names were withdrawn, deleted and published again. A new backup was restored, a server then returned an older replacement of each, and all three played it.

**Cause.** A restore adopted only records, not the times of the writes behind them.

**Fix.** `DecisionRestorer` adopts those with each name's records, and applies them to records that followers returned before the restore. The backup's records no longer count as returned, unless an earlier release wrote them. Each name's times now rise even if a tracker's clock is behind.

**Failed attempt.** The model showed that a restored publication revived a name that had been deleted since. A deletion now ends the effect of earlier publications.

**Test.** `RestoreModelTest`, with two restores. The reproduction passes.
