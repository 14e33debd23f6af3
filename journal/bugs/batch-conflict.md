# batch-conflict: one conflict leaves a batch's later titles without files

Status: fixed

A lead of a model testing keys and servers, shown only with a mock tracker. If another publisher took one name during `publish --each`, the command stopped there. The batch's later titles were registered, and had no files until another run.

**Fix.** It renames their files before it reports the conflict.

**Test.** `PublisherTest.nameThatIsTakenDuringARunLeavesNoOtherTitleWithoutItsFile` fails without the fix.
