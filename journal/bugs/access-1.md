# access-1: a server whose content directory is gone stays listed and ready

Status: fixed

Found by a model testing publishing and servers. 45 s after the directory was renamed, the server still reported its title, and `watch` failed.

**Cause.** A failed scan kept the entries of the last good one. A failure to open a manifest counted as transient, so no viewer got as far as a piece, whose failure would have ended the report.

**Fix.** After 10 s of failed scans the server reports nothing and is not ready. It keeps its entries, so a directory that returns is not hashed again. Two siblings were fixed by reading, and have no test: a listing that is blocked for 10 s counts too (see [records-2](records-2.md)), and so does a title file that has lost its permissions.

**Rejected.** Acting on the first failure would move all viewers away when descriptors run out for a moment. Creating the directory again would hide an unmounted volume.

**Test.** `ContentDirectoryTest.noTitleIsReportedWhileScansKeepFailing` fails without the fix. The reproduction passes.
