# alto-2: `map import` dropped rows with another separator

Status: fixed

Found by a model testing maps and their connectors. With an unused first column, a row that was one cell counted as empty: 1 of 3 rows was imported.

**Cause.** Only the selected columns decided whether a line was data. Rows above the header, or above the first row with the chosen separator, were likewise taken for titles.

**Fix.** Every skipped line is split by each separator, and refused if it then has an address, or a cost, in the right column.

**Rejected.** The looser test for rows inside quotes takes a date or "Version 1.2" for an address, and "Costs for 2027" for a cost. So a cost table that is separated by spaces still skips a row above its header.

**Tests.** `PrefixImporterTest.rowWithAnotherSeparatorIsRejected` and `CsvImporterTest.ruleAboveTheHeaderIsNotATitleRow` failed before the fix.
