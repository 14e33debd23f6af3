# maps-20: a patch within the PID limit was refused

Status: fixed

Found by a model testing maps and ALTO. At 10,000 PIDs, replacing one and patching the costs gave "'10001' PIDs exceed the limit".

**Cause.** A cost patch may name removed PIDs, so it applies to the union of old and new, and that union was checked as a map.

**Fix.** The limit applies to the result only.

**Rejected.** Dropping the removed PIDs first breaks a JSON patch that renames a PID by moving its row.

**Cost.** While such a patch applies, its matrix takes 4 bytes for each pair of the union: 1.6 GB if all 10,000 PIDs are renamed.

**Test.** `MapDraftTest.patchMayReplaceAPidOfAMapAtTheLimit` failed before the fix.
