# writes-16: a foreign title file leaves a batch's later titles without files

Status: fixed

Found by a model that looked for siblings of [batch-conflict](batch-conflict.md). `publish --each` exited with 1, and 17 registered titles had no file.

**Cause.** The refusal to overwrite one file ended the batch's loop.

**Fix.** The error is reported after the other files are in place.

**Test.** `PublisherTest.foreignFileLeavesNoOtherTitleWithoutItsFile` fails without the fix. The reproduction passes.
