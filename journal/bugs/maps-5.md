# maps-5: a small JSON patch to a large PID blocked every push

Status: fixed

Found by a model testing maps and ALTO. 3,000 `add` operations on a PID of 500,000 prefixes gave no answer in 120 s.

**Cause.** Each operation converted the whole PID to a JSON tree and parsed it back, under the update lock.

**Fix.** The tree lasts for the whole patch. It is validated at the end, and after every million added values, so that `copy` cannot fill the heap. `move` and `copy` of one cost converted two rows each, and now touch two cells.

**Rejected.** A second implementation of the six operations on prefix lists: more code, and a patch that alternates with other paths would still be quadratic.

**Cost.** The message for an invalid prefix names its field and value, but no longer the operation's index.

**Test.** `MapDraftTest.operationsOnALargePidDoNotEachCopyIt` bounds allocated bytes, so it needs no clock. It failed before the fix.
