# restore-staged-map: `restore` ignores a committed map that is still staged

Status: fixed

A lead from reading the code, confirmed by a test only. A tracker that stops between a version's commit and its activation has it as a `.staged` file. A restore from its directory took the previous version, or was refused if there was none.

**Fix.** Staged files are uploaded, and the one that the table names is applied. The merge of a second founding's maps uses the same code.

**Test.** `RestoreStagingTest.restoreTakesAStagedMapOnlyIfTheTableNamesIt` fails without the fix.
