# Testing the clients and connectors for 0.5

A model read the code of the viewer, the piece server, the copier, the origin client, the relay and the web gateway at 02435dd3, and tested leads on the real programs.
The runs had one tracker, on three shared cores and loopback. Origins were nginx, SeaweedFS, and a Python server with scripted faults.

## Finds

| Id | What happens |
|---|---|
| [truncated-playlist](bugs/truncated-playlist.md) | `publish` confirms half of a playlist as the whole title |
| [manifest-responses-heap](bugs/manifest-responses-heap.md) | One viewer's requests for manifests end a server |
| [corrupt-origin-wins-search](bugs/corrupt-origin-wins-search.md) | A changed origin keeps a viewer from its intact mirror |
| [origin-connection-limit](bugs/origin-connection-limit.md) | A viewer stalls on an origin that limits concurrent requests |
| [copy-lock-livelock](bugs/copy-lock-livelock.md) | Servers that share a directory restart each other's copy |
| [small-origin-files](bugs/small-origin-files.md) | One subtitle segment costs hundreds of requests to the origin |
| [dead-origin-connections](bugs/dead-origin-connections.md) | After a change of network, playback waits for each dead connection to the origin in turn |
| [repair-needs-second-copy](bugs/repair-needs-second-copy.md) | A server that has filled its disk never replaces a damaged title |

No run gave a byte that differs from the published one, or access that should have been refused.

## What held

Each row is one run.

| Part | Tried |
|---|---|
| Faulty origins | Four `watch` viewers with caches of 20 MB read a file and an HLS title for 170 s, from 2 or 3 origins. Every 12 s all but one origin got a fault: corrupt bytes, 403, 404, 416, 503, silence or a cut response. The titles were moved at least once. Every read was right within 5 s |
| Mirrors | A corrupt, slow or cutting first origin beside a mirror with a first byte after 0 to 0.8 s; the longest read took 5.9 s. Reads recovered at once when one of three origins was repaired |
| Moves | An open viewer followed two moves within 2 s while the former origin answered 404. A server's credential did not move a title. Publishing the same content from a file kept its origins |
| ffmpeg and a private bucket | The same packets as from nginx, from the start and after `-ss`: AES-128, WebVTT, DASH in single files with and without a global `sidx`, `$Number$` templates, WebM, and file names with `é=&,;@()!~*` |
| Damaged title files | A flipped bit at 10 offsets, with the modification time kept. The server noticed three, and replaced those files. Seven in the file's header and the manifest stayed unnoticed for the 90 s of the run, in which it served those titles correctly |
| File descriptors | A viewer and a server that could open none for 14 s each recovered in 0.2 s |

## Seen once, without a test

- A read from an only origin takes 14 to 16 s if its first byte takes 6.5 s, and over 25 s if that takes 12 s.
- If an only origin cuts each response after 100 kB, a read of 1 MB takes over 25 s. After 10 kB, which is less than a block, no read ended in 25 s.
- A server that fails to build a tree from a damaged file logged no new build after the file's replacement. By the code it retries after 10 minutes.

## Untried leads

- `OriginPackage.containsFile` takes one 403 or 404 for the end of a numbered DASH representation, so `publish` may drop a last segment of under 0.5 s.
- A truncated master playlist would lose renditions as truncated-playlist loses segments.
- An absolute path in a playlist that is redirected to another host is resolved against the first host.
- With small-origin-files, 1% of failed requests may keep a block from ever completing. A piece that holds subtitles behind the last video segment may never be completed and shared.
- If two servers' files are damaged in different pieces, neither reports the title, and no copy combines their intact pieces.
- `TitleDownload` stays with a server that sends any byte within each timeout, however slow, beside a fast one.
- The account service's `OriginRoutes.sendManifest` may have the same cause as manifest-responses-heap.
- One tracker's 401 empties a web gateway's `TrackerTable`, which closes its pages' connections.
- `publish --s3-credentials-file` also presigns a CDN mirror's URLs, and so sends it the key id and the session token.
- Read, but not run: relays, the web gateway, peers' copies and logins. Not tried: IPv6, real S3, and players other than ffmpeg.
