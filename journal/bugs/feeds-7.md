# feeds-7: `map import` refused valid title rows, and still misread three inputs

Status: fixed

Found by a model that tried to break the fixes to maps. The fix of [alto-2](alto-2.md) took a title's date for a cost, and a title that starts with a prefix for a row. `#1&1,Beta,1` and a marker in an unused first column were still applied, and `64,096` beside `3356` was still AS64.

**Fix.** A title counts as a row only with a plain number, or with all columns. A marker is refused in any first column, unless the cell is like `#1`. Sets of origins with commas need numbered columns, as CAIDA's table has.

**Tests.** `CsvImporterTest.titleRowMayHaveADateOrAPrefix` and `commentMarkerInAnUnusedColumnIsRejected` failed before the fix.
