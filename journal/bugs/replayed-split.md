# replayed-split: a repeated split overwrites a later one after a replacement

Status: fixed

Found by a model testing the trackers' storage. Four partitions became two again.

**Cause.** The request names a title, but claimed its id, which a replacement or a new publication changes.

**Fix.** It claims the name. It claims the id too, which is all that trackers of 92c502a9 check during an upgrade.

**Tests.** `control/repeated_split_overrides_later_split` and `AdminWriteTest.abandonedSplitDoesNotReverseALaterOneAfterAReplacement`.
