# runbook-3: after an undone withdrawal, a name gives the title that it replaced

Status: fixed

Found by a model that followed the runbook. After `publish --replace`, `withdraw-title` and `--undo`, descriptors named the replaced title for up to 7 s, and those viewers played the old content. So did a new account service while the successor's only server was down.

**Cause.** [catalogue-14](catalogue-14.md) ended the trackers' fallback once a successor was served. The account service has a fallback of its own, to the name's highest cached id, and it caches replaced titles for their viewers. It could not tell a successor that was never served from one whose servers are missing now.

**Fix.** Each location of a name with several titles has `served_id`. The account service gives a lower id only to a request for that id, and stores this with its locations. Holding replaced titles back after an undo too would have left the second trigger.

**Cost.** One field in locations and in their file. Such a request waits up to 8 s for a server, and then gets 503.

**Test.** `ServerOperationTest.undoneWithdrawalDoesNotGiveTheNameToAReplacedTitle` fails without the fix.
