# ops-1: `policy traversal` and `policy copy-budget` refused `--undo`

Status: fixed

Found by a model following the runbook, which promises the option for every lever but the price.

**Cause.** Both levers were added with the price's options.

**Fix.** `--undo` restores the default, since trackers keep no earlier value. With the default as its argument it is refused, because nothing says which value is meant.

**Test.** `AdminApiTest.undoRestoresTheDefaultTraversalAndCopyBudget` fails without the fix.
