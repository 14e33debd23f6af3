# maps-8: valid costs overflowed the score

Status: fixed

Found by a model testing maps and ALTO. With prices of 1e-11 and one pair at 1e30, every unmapped viewer got `NO_SOURCE`.

**Cause.** The scaled cost was infinite, and no source beats an infinite limit.

**Fix.** The bound of maps-7. The slopes are also doubles now: the reciprocal of a subnormal median was infinite by itself.

**Test.** `CostScaleTest.highestCostLeavesPrecisionForLoadAndKeepsItsOrder` failed before the fix, with all three units.
