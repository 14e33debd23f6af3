# K33: terms shorter than a lease never freed a dead viewer's slot

Status: fixed

Known from the design, and stated in docs/guarantees.md. Renewals are not logged, so each leader counted 32 s anew for every lease that it inherited.

**Fix.** Leases have epochs, as sources' records do (`RetentionEpoch`). A lease's record has the number of the epoch of its last renewal, and leaders log the epoch's duration. A lease with
another number has not been renewed for at least that long. An epoch ends at the first election after 37 s, so a stable leader still logs no renewal.

**The trap** is a rolling upgrade. A leader of ec8b68cd renews without logging, so its successor could free a lease that is in use. Such a leader overwrites the epoch's record, which
discards the lease epoch, but only after a second. The record therefore starts with a complete previous epoch, which makes that leader write in its first batch. Accepting only
consecutive terms would have been simpler, but every failed election would restart the count.

**Cost.** Each lease's record has up to 3 more bytes, and is written once more at its first renewal after a failover.

**Tests.** `ShardAnswerTest.slotOfADeadViewerIsFreedInShortTerms` was an expected failure. `ShardRetentionTest` checks with terms of 2, 10 and 30 s that a lease is charged for 30 s after
its last renewal and gone after 120 s, and imitates the earlier release's leader.

**Measured.** Real leaders of this build and of ec8b68cd alternated for eight terms while a viewer renewed a peer's only slot. No second viewer got the slot, and no tracker logged an error.
