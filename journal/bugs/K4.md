# K4: damage in the last batch of a log passes for a torn write

Status: cannot happen

**Found** by a model reading the journal, as a silent loss of synced entries.

The batch is indeed dropped: nothing on the disk tells a torn write from later damage. But no committed entry is lost. Every start treats the disk as a possibly old copy, and the replica votes only for the best log of all members.
A group of one has no such protection, and is outside the guarantee. The drop is now logged.

**Test.** `RecoveryTest.damagedLastBatchLosesNoCommittedEntry` flips a bit in the last batch on one of the two nodes that have it, and starts that one beside a stale third. They elect nobody, and all entries return with the other holder.
