# metadata-no-failover: one tracker's failed disk stops titles on origins

Status: fixed

Found by three models, also as metadata-disk-error and unreadable-manifest. With EIO on the first tracker's disk, or on one of its files, no viewer could open a title that the account service had not cached.

**Cause.** A read error became status 500 without asking a peer, and clients asked the next tracker only after 401 or 503.

**Fix.** A read that fails locally goes to the peers, and the file is fetched again. A disk's errors give 503, and clients also move on after 500, or after a read whose response breaks off. While its writes fail, a tracker asks its peers first, since its reads may hang.

**Cost.** A request that fails with 500 everywhere is tried on every tracker, and reported as 503 with each cause.

**Tests.** `MetadataDurabilityTest`, `AdminClientTest`, `origins/failed_tracker_disk_stops_playback`, `origins/failed_tracker_disk_stops_titles` and `origins/unreadable_manifest_stops_title`.
