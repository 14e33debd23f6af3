# volume-root: `lost+found` makes `publish --each` publish nothing

Status: fixed

**Cause.** It counted as an invalid title.

**Fix.** `publish --each` and the search for a package's entry playlist share one list of the names that file systems, desktops and storage appliances create.

**Test.** `ReferenceTest.systemDirectoriesHoldNoEntryPlaylist` fails without the fix.
