# alto-4: AS numbers with thousands separators were truncated

Status: fixed

Found by a model testing maps and their connectors. Beside a length column, `64,496` and `64,500` both became AS64.

**Cause.** CAIDA's table writes a set of origins as `174,701`, and a length column was taken as proof of that format.

**Fix.** It is a set only if some origin in the table has four digits in a row. Otherwise the table is refused.

**Test.** `PrefixImporterTest.groupedDigitsAreASetOfOriginsOnlyBesideUngroupedNumbers` failed before the fix.
