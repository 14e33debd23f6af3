# maps-7: one large cost made repairs name the failing server again

Status: fixed

Found by a model testing maps and ALTO. With one pair at 4294967295, 30 of 30 repairs of unmapped viewers named the server that they had reported.

**Cause.** The missing cost is twice the highest, and was scaled without a bound. At 8.6e8, a float sum drops the failure penalty and the load.

**Fix.** `CostScale` is linear up to 1,000 times the median cost between ISPs, and logarithmic above, so every score is below 1,200.

**Rejected.** A plain clamp would rank "no route" equal to "very dear". A bound below the failure penalty would let load and the server price outweigh a hundredfold cost.

**Test.** `CostScaleTest.highestCostLeavesPrecisionForLoadAndKeepsItsOrder` failed before the fix.
