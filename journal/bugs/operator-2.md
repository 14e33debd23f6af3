# operator-2: `map import` still dropped rows after a quote, and read `1,250` as 1

Status: fixed

Found by a model testing the fixes of maps-12 and maps-13. An unclosed quote hid later rows whose costs were written `1 200`, or a single row if the quote was in a comment or the header. An unquoted `1,250` lost its digits to an empty or unnamed column. All exited with 0.

**Cause.** The check for rows inside a quote knew fewer number formats than the parser, and allowed one such row in any record. The check for surplus values ignored empty ones.

**Fix.** Only a data record may contain one line that resembles a row. Digits that follow the last column's digits after a comma are refused if the row is longer than the header, or their column has no name.

**Left.** `Acme,Beta,1,250` under `source,destination,cost,note` is a valid row with the note 250.

**Test.** All five tables of `CsvImporterTest.rowThatWouldLoseValuesIsRejectedWithItsLine` were accepted before the fix.
