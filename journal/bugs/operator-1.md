# operator-1: failing JSON patches erased prefixes or a row of costs

Status: fixed

Found by a model testing the fix of maps-15 with 758 random patches against an RFC 6902 oracle. A `move` or `copy` from an absent `ipv6` array, or from a removed row, succeeded and emptied its target. A `test` of a row failed if the publisher wrote `5.0`, and the array index `-1` gave status 500.

**Cause.** A stored map does not record whether an address type or a row was absent or empty, so the reader supplied an empty one for every operation. The library compares nested numbers by their type, and throws `IllegalStateException` for some indexes.

**Fix.** An empty operand that may have been absent cannot replace data. Tests compare numbers as stored floats, and the exception gives 400.

**Failed attempt.** Refusing every move of an empty operand broke `MapConvergenceTest`: a diff library moves an empty row when a PID is renamed.

**Left.** A `remove` or `replace` of an absent array or row is still accepted. The result is what the patch asks for, and a refusal would fail valid patches of publishers that write `[]`.

**Test.** `MapDraftTest.invalidOperationOnAnAddressTypeIsRejected`, `removedRowCannotBeMoved` and `rowIsTestedByTheValuesOfItsNumbers` failed before the fix.
