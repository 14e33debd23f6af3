# probe-3: the withdrawal probe missed the one server of nine that knew

Status: fixed

Found by a model testing partitions. Eight servers were cut off with the account service, and new viewers played withdrawn titles after 67 to 86 s.

**Cause.** A probe asked three servers.

**Fix.** It asks up to 32, within 200 further requests a second for all titles.

**Limit.** Beyond either number, a probe asks a sample, which changes every 10 s: see [K22](K22.md).

**Test.** `WithdrawalProbeTest.oneProbeFindsTheServerThatKnowsAmongMany` fails without the fix.
