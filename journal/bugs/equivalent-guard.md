# equivalent-guard: a late registration under an equivalent name undoes a deletion

Status: fixed

Found by a model testing on real processes. A title was deleted under its composed name, and a delayed request registered the decomposed one.

**Cause.** Without a current record, each spelling had its own guard.

**Fix.** Guards use the NFC form. A retry then failed to find its result, so it now looks under equivalent names too.

**Test.** `catalogue/delayed_publish_revives_equivalent_name.py` and `GuardedWriteTest`.
