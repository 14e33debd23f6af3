# decayed-successor: a replaced title expires although its successor is corrupt on disk

Status: fixed

A lead of a model that tested the fix of [catalogue-5](catalogue-5.md). With one bit of the successor flipped and its modification time kept, the name's only intact title was deleted on schedule.

**Cause.** The deletion waited for a server to report the successor. A server reports a sealed file without reading it, and hashes a piece only before an upload.

**Fix.** Once a replaced title's retention has ended, each server that has a successor hashes it (`SuccessorVerifier`), and confirms it to a tracker every 2 s. `ReplacedTitles` deletes only with a confirmation from the last 5 s. Nothing is stored. A damaged successor is logged and counted, and `publish` repairs it.

Rejected on paper: not reporting a successor until it is hashed takes a healthy title out of every list, on all servers at once. A check before each server's own deletion misses a server that has only the replaced title.

**Cost.** One admin route, and one read of the successor on each server that has it. Replaced titles do not expire until such a server is upgraded. A result counts for an hour, and the read may come from the page cache.

**Test.** `ServerOperationTest.replacedTitleOutlastsASuccessorThatDecayedUnderItsSeal` fails without the fix.
