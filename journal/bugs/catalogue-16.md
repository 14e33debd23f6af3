# catalogue-16: after a brief unmount, a server treats intact titles as damaged

Status: fixed

Found by a model testing publishing and the title lifecycle. A volume was unmounted for 5 s. 60 s later its three requested titles were still counted as damaged, and could not be opened.

**Cause.** An upload reported a missing file as damage, and a file with an unchanged size and time was never checked again.

**Fix.** `ContentDirectory` takes such a report as a reason to hash that piece. Only wrong bytes or a malformed file are permanent. After a failure to open a file, the next scan reads it again; after a read error, one 10 s later.

**Cost.** A title on a disk with intermittent read errors comes and goes.

**Test.** `ContentDirectoryTest.titleIsReportedAgainAfterItsDirectoryWasMissing` fails without the fix, and `damageUnderAnIntactSealOutlastsScans` guards the other direction. On real processes, all 3 titles opened.
