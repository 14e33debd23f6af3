# maps-12: `map import` dropped all rows after an unbalanced quote

Status: fixed

Found by a model testing maps and ALTO. An AS name with three quotes left 10 of 1,000 rows, with exit status 0.

**Cause.** The CSV library reads an unclosed quote to the end of the file, as one cell of an unused column.

**Fix.** A record is refused, with its line, if more than one of its lines resembles a row. Notes of several lines are still accepted.

**Rejected.** Refusing only a quote that is open at the end: two stray quotes balance each other, and hide the rows between them. Refusing every cell of several lines breaks spreadsheets with notes.

**Test.** `PrefixImporterTest.quoteThatEnclosesLaterRowsIsRejected` failed before the fix.
