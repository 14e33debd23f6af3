# titles-6: a forced recovery voids later decisions

Status: fixed

Found by a model that tried to break the fix of [final-1](final-1.md), in 2 of 2 runs. It is [titles-2](titles-2.md) with `node recover` in place of the second restore.

**Cause.** Every returned record counted as later than all decisions from before a recovery. That rule dated from when registrations had no time.

**Fix.** It applies only to a successor without a time, which an earlier release has registered.

**Test.** `RestoreModelTest`, with a restore and a recovery. The reproduction passes.
