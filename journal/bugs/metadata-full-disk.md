# metadata-full-disk: one tracker's full disk fails every `publish URL`

Status: fixed

Found by three models, also as full-disk-refusal. The first tracker answered 507, and the command gave up although two others had room. On a hung disk it waited for 2 minutes.

**Cause.** Clients asked the next tracker only after 401 or 503, and the route did not ask the disk probe.

**Fix.** Any failure to store gives 503. Writes of files, maps and restores also end with 503 as soon as the probe finds the disk hung, even if they began before that. Until then only new requests were refused, so a `map push` in the first 12 s of a hang blocked until its timeout.

**Cost.** None.

**Tests.** `MetadataDurabilityTest`, `MapReplicationTest.pushThatIsBlockedWhenTheDiskFailsIsPassedOn`, `origins/full_tracker_disk_blocks_publish` and `origins/full_tracker_blocks_origin_publishing`.
