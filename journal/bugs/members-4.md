# members-4: `map push` blocks on a tracker whose disk hangs

Status: fixed

**Found** by a model testing the membership fixes. The command had not ended after 120 s, beside two healthy trackers.

**Cause.** The tracker accepted the upload although its disk probe had failed.

**Fix.** It answers map changes with 503, so the command tries the next tracker. A push in the first 12 s of a hang gets 503 [at their end](metadata-full-disk.md).

**Tests.** `DiskFailureTest` fails without the check. The reproduction passes (1 run).
