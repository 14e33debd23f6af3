# Titles that stay on an origin

## Problem
A service could not keep its CDN. Every title had to be copied to Sowatch's servers, and with those down a viewer stalled for 66 s beside a healthy nginx.
Fetching bytes by range is the easy part. Servers also held the manifest, which every start needs and which may contain key files.

## Where manifests and trees live
For two hours of HLS in five renditions (2.3 GB, 9,000 files), the manifest is 182 KB in gzip and the tree 6.4 MB. For 100,000 such titles that is 18 GB and 640 GB.

| Option | Verdict |
|---|---|
| In the control table | 18 GB in every tracker's heap and in every snapshot |
| In the title's record | The same, and in every follower's copy |
| Beside the title on the origin, encrypted | Best for a crowd. But it needs write access, which the user of a plain URL lacks, and one protocol for each kind of storage |
| Recomputed from the origin when needed | Minutes for a start, and impossible once the origin has changed |
| On account services | They store only caches, so that any number can run |
| **Files on the trackers, named by digest** | Chosen |

None of the others was built. A file named by its digest cannot conflict, so it needs no consensus, only an order: a majority syncs it before the registration commits.
Manifests then spread to every tracker and into backups. A tree is 35 times larger and only makes starts faster, so three trackers keep it and backups do not.
The control table gets one key for each title, with its URLs. Account services cache both files, and concurrent requests share one fetch or one failure, so a crowd costs the trackers what one viewer does.

The URLs are outside the signed record, because they change and may be secret. The price is that importing a lost registration from a follower does not bring them back.

A first version deleted a file without a title once it was a day old. A rollback of the table would then have deleted old manifests at once, so the day now counts from when the title was last seen.

## Signed URLs
A token for a path prefix fits in the descriptor. An S3 signature covers one object.

| Option | Verdict |
|---|---|
| The account service redirects each request | Playback would end with the account service |
| Viewers get the derived signing key | It opens the whole bucket |
| Temporary credentials | Not every S3-compatible server has them |
| **A list of every file's signature** | Chosen. A start asks for one piece's files, and the whole list follows the manifest |

The list for 9,000 files is 461 KB, and a viewer fetches it at each renewal of its grant. Signing it with the AWS SDK took 0.7 s in an account service on two cores, and 0.2 to 0.3 s in a warm loop; a cached one takes 11 ms.
Expiries are rounded up to 5 minutes so that a title's viewers share a list. Many cold titles in a private bucket are therefore the expensive case. A signer written by hand would be faster, and was not tried.

A published URL keeps its query by default. Dropping it is safer, but then a presigned URL would publish and never play.

## The shard's answer
`NO_SOURCE` would have worked, since a viewer without a list asks a direct source in the end. But it then waits for the list until after the piece's turn, and the refusals fire an alert.
`USE_ORIGIN` gives the origin a server's lead, and each heartbeat that finds no peer renews it. In the simulated cluster a lone viewer sends at most 31 exchanges in 120 s, none of them a list request.
The viewer declares that its title has an origin, so shards need no catalogue state for it. Such a viewer polls every 4.5 s, since hints need a lease to compare with; it could be half of that.

## Faults
A viewer's report is only a request that the account service read the same piece. So no viewer can raise a false alert, and a library of 100,000 titles needs no sweep. A title that nobody watches is not checked.

The first outage test took 4.5 s for the reads after Sowatch was killed: a reader waited a piece's deadline for block hashes from a host that refused connections. Any failure of the metadata host now switches to whole pieces, and the reads take 0.5 s.
A host that is silent still costs that one wait.

## Speed
All processes were real and shared three cores with nginx. The link was shaped to 10 Mbit/s, with a round trip of 25 ms. A script read the master playlist, one media playlist, its initialization data and one segment, and later a distant segment.
The builds ran alternately, three times each. The cells have the median and the worst run, in seconds.

| | Start, 6 minutes | Seek | Start, 2 hours | Seek |
|---|---|---|---|---|
| nginx | 0.61, 0.61 | 0.52, 0.52 | 0.45, 0.45 | 0.19, 0.19 |
| First version | 0.80, 0.80 | 0.58, 0.63 | 0.59, 0.79 | 0.30, 0.30 |
| Connecting to the origin while the title opens | 0.73, 0.76 | 0.57, 0.58 | 0.57, 0.59 | 0.28, 0.28 |
| And locating files by the tree's pages, not by asking | 0.70, 0.71 | 0.55, 0.55 | 0.53, 0.54 | 0.25, 0.27 |

What remains is about one round trip for a directory page, and code that is not compiled yet. A title with a signature for each file still asks. `watch` took 1.4 to 1.8 s to print its URL in every build.

In hls.js, with `tools/benchmark-players --origin --players hls.js --rates 1.2 10 --seconds 8`, the medians of three sessions were these, nginx's first. None stalled.

| Title, Mbit/s | Start, s | Seek, s | Played Mbit/s |
|---|---|---|---|
| 6 minutes, 1.2 | 2.29, 2.22 | **2.09, 2.55** | 0.53, 0.53 |
| 6 minutes, 10 | 0.68, 0.71 | 2.42, 2.55 | 2.79, 2.86; once 1.39 |
| 2 hours, 1.2 | 3.99, 1.79 | **2.27, 3.36** | 0.33, 0.48 |
| 2 hours, 10 | 0.91, 0.81 | 0.97, 1.03 | 1.09, 1.09 |

The two seeks in bold miss the limit. In the long title the player had chosen a higher rendition; the one session in which it had not took 2.48 s. The short title's cause was not found.
A suspect is the manifest, which a title with origins fetches after 8 s even on a busy link, so that it survives an outage. These sessions seek at about that time.

| Publishing | 423 MB in 492 files | 2.3 GB in 9,000 files |
|---|---|---|
| From loopback, three runs | 2.8 to 3.0 s | 6.8 to 7.7 s |
| Through the 25 ms link at 1 Gbit/s, one run | 7.8 s | 41.6 s |

The link's floor is 3.4 and 19 s. Its delay is a Python process on the same cores, which may be the limit. Asking for each file's length in turn would alone have taken 225 s, so 32 such requests overlap.
