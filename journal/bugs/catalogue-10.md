# catalogue-10: `publish --each` publishes a part of a library that has unreadable files

Status: fixed

Found by a model testing publishing and the title lifecycle. With 2 unreadable files among 600, the command published 500 titles, named one file, and did not mention the 500.

**Cause.** Validation only read each file's attributes.

**Fix.** It opens every file of every source. A failure that validation cannot foresee, such as a full disk, now also says how many titles are published.

**Cost.** One more `open` for each file.

**Test.** `ServerOperationTest.libraryWithUnreadableFilesListsThemAllAndPublishesNothing` fails without the fix. Root reads any file, so it runs the command in a process without that capability. On real processes, 0 titles were published and both files were listed.
