# alto-3: a commented cost row was applied

Status: fixed

Found by a model testing maps and their connectors. `#Acme,Beta,1` set a cost, while `# Acme,Beta,1` did not.

**Cause.** Names lose their punctuation.

**Fix.** Such a line is refused as ambiguous, also after `//` or `;`. Skipping it would drop rows with `#N/A` silently. A name such as `#1` is still a name.

**Test.** `CsvImporterTest.ruleBehindACommentMarkerIsNotApplied` failed before the fix.
