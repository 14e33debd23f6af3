# K4: damage in the last batch passes for a torn write

Status: cannot happen

Found by a model reading the journal. The batch is dropped, but with two or more members no committed entry is lost, because every start treats the disk as possibly old. `RecoveryTest.damagedLastBatchLosesNoCommittedEntry` passes. The drop is now logged. A group of one is outside the guarantee.
