# catalogue-download-collapse: after a restore, the followers' downloads never finished

Status: fixed

Found by a model testing the limits, with 40,000 titles and 500 modelled servers for each core of the trackers. Four minutes after a restore, 1,476 of 1,500 servers still lacked the catalogue, and `status` got no answer.

**Cause.** Every follower needed a snapshot of 21 pages, and trackers started all of them at once. A page cost 12 ms, so requests waited beyond the followers' 5 s, and were still answered. A follower then discarded its pages and started again within a second.

**Fix.** A tracker runs a bounded number of large downloads, and refuses further ones with `Retry-After`. It signs and encodes each record once, and drops the reads and polls of clients that have closed their connections. Followers back off, and resume at the missing page. [The design](../followers-downloads.md) has the options.

**Cost.** Up to 1/64 of the heap for encoded records. A client of the admin API that closes its half of the connection after a read or a poll can get 503.

**Tests.** `FollowerLoadTest`, `DownloadLimiterTest`, `CatalogueDownloaderTest`, `PollBackoffTest`, `control/catalogue_downloads_collapse`, `control/library_import_beside_fleet` and `control/runbook_at_full_size`.
