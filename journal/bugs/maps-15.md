# maps-15: failing JSON patches were published, and a valid one was refused

Status: fixed

Found by a model testing maps and ALTO. The removal of a misspelled PID and a `test` of a misspelled root both passed. A `test` of a PID against its exported value failed.

**Cause.** The library ignores the removal of an absent member. Every unknown root was skipped. An empty `ipv6` array was added before each operation.

**Fix.** The operand must exist. The stored `meta` lists the names of the extension members that the publisher's document has, and only operations on those are skipped. A `test` equates an empty and an absent address type.

**Rejected.** Refusing every unknown root would make each patch of an upstream with an extension member fail, and force a full download.

**Cost.** A `test` of an extension member is refused, since its content is not stored.

**Test.** `MapDraftTest.operationOnAnAbsentMemberIsRejected` and `pidIsTestedWithOrWithoutEmptyArrays` failed before the fix.
