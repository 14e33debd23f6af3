# twin-3: a second cluster's rejected record returns after a loss

Status: fixed

Found by a model that tried to break the fix of [ids-1](ids-1.md). After that visit, production lost its trackers while the server ran. After the restore, its title was unknown.

**Cause.** The server withheld the title's first id, which had named two titles, but returned staging's new one. Empty trackers had no reason to reject that.

**Fix.** An inactive record is withheld with its first id.

**Test.** `ReturnedRecordsTest.anotherClustersNewIdIsWithheldWithTheOriginalOne` fails without the fix.
