# catalogue-5: an interrupted `publish --replace` deletes the name's only playable title

Status: fixed

Found by a model testing publishing and the title lifecycle. Ctrl-C after the registration left a successor that no server had. The replaced title was deleted on schedule, and 0 of 2 servers kept a file.

**Cause.** The deletion depended on time alone. The fallback to the replaced title hid the state for the 24 hours before it.

**Fix.** `ReplacedTitles` deletes an expired title only while a shard lists a server for a later title of its name. A stored "was served once" mark would not do here, because that server may have lost its disk since. Servers do not report withdrawn titles, which would have kept a withdrawn name's old files forever, so `TitleReport` reports a withdrawn successor once its predecessor has expired. Shards still refuse it.

A model testing this fix noticed that the retention still counted from the registration, so a replacement that was resumed a day later cut off the old title's viewers at once. It now also counts from the successor's first location (`ServerOperationTest.retentionOfAReplacedTitleCountsFromItsSuccessorsFirstServer`). A successor that had [decayed under its seal](decayed-successor.md) still counted.

**Cost.** A replaced title whose successor never arrives stays on disk until `publish` is repeated or the name is deleted. The control leader asks the shards about such a name every 3 s.

**Test.** `TitleLifecycleTest.replacedTitleExpiresOnlyOnceAServerHasItsSuccessor` fails without the fix. On real processes, 2 of 2 servers kept the file.
