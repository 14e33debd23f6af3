# origins-3: `status` kept failing after a changed origin's title was replaced

Status: fixed

Found by a model testing origins. After the documented `publish --replace`, the title played, but `status` still exited with 3 and named it.

**Cause.** The account service kept checking the replaced title, which stays for 24 hours by default.

**Fix.** It checks only the title that a name refers to.

**Cost.** A fault that affects only the viewers of a replaced title raises no alert.

**Test.** `OriginTitleTest.changedOriginFailsTheReadAndTheStatusUntilTheTitleIsReplaced` timed out without the fix.
