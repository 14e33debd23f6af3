# maps-20: a patch within the PID limit was refused

Status: fixed

Found by a model testing maps and ALTO. At 10,000 PIDs, replacing one and patching the costs gave "'10001' PIDs exceed the limit".

**Cause.** A cost patch may name removed PIDs, so it applies to the union of old and new, and that union was checked as a map.

**Fix.** The limit applies to the result only.

**Rejected.** Dropping the removed PIDs first breaks a JSON patch that renames a PID by moving its row.

**Cost.** The first fix kept a matrix over the union, up to 1.6 GB. That was written down here as a cost, and was a crash: see operator-4.

**Test.** `MapDraftTest.patchMayReplaceAPidOfAMapAtTheLimit` failed before the fix.
