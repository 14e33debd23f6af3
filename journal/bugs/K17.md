# K17: a stalled read or a damaged identity stops a replica

Status: open

Found by a model reading the journal. A damaged `identity` is now repaired from `identity.copy` (`DataDirectoryTest`). The stalled read is unchanged and has no expected failure.

The fix is written but unconfirmed: no test was seen to fail without it.
