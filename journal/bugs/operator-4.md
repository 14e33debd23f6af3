# operator-4: a cost patch after renaming 10,000 PIDs crashed two trackers

Status: fixed

Found by a model testing the fix of maps-20, which caused it. With `-Xmx2g`, the first tracker ran out of memory, and the command's retry killed the second, so every group lost its quorum. Release ec8b68cd had refused the push.

**Cause.** The patch applied to one matrix over the old and the new PIDs: 20,000 squared, times 4 bytes.

**Fix.** `CostEditor` keeps a matrix for the new PIDs only. Costs of removed PIDs are read from the old matrix, with a bit for each changed pair and a map of the few that a patch sets.

**Rejected.** Refusing a large union would have brought back maps-20 for other sizes.

**Cost.** A patch that holds over a million costs of removed PIDs at once is refused, and the message asks for a full map.

**Test.** `MapDraftTest.patchThatRenamesEveryPidNeedsNoMatrixOfBothNames` bounds the allocated bytes, and failed before the fix.
