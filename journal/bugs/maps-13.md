# maps-13: `map import` read one table with two decimal separators

Status: fixed

Found by a model testing maps and ALTO. Tab-separated `1.200`, `7,5` and `1.100,5` became 1.2, 7.5 and 1100.5.

**Cause.** Each cell was guessed alone, and a dot counted as ambiguous only beside semicolons.

**Fix.** A first pass finds the separator of the cells that have one reading, and refuses a table with both. `1.200` is decimal only if another cell shows that, or the file is comma-separated and no cell contradicts it.

**Cost.** The cost table is read twice. A tab-separated table whose only fractions look like `1.125` now needs `--decimal-separator`.

**Test.** `CsvImporterTest.tableWithoutOneCertainDecimalSeparatorIsRejected` failed before the fix.
