# decimal-duration: a thumbnail track with `duration="12.5"` gets its title refused

Status: fixed

**Cause.** The schema asks for an integer, but players accept decimals.

**Fix.** A template's `duration` and `presentationTimeOffset` may have decimals, and other numbers a zero fraction.

**Test.** `ReferenceTest.templateDurationMayHaveDecimals` fails without the fix.
