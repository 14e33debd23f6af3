# Testing origins

A model that wrote none of the code tested [titles on origins](origins.md) with real processes on three cores of a busy machine. The origins were nginx, SeaweedFS and a faulty Python server, all on loopback. Each case ran once, and each find again as a JUnit test.

## Finds
Four of the five are in `publish`, which confirmed a title other than the one that a player gets from the origin. Hashes cannot catch that, since they are computed from the wrong bytes. Comparing ffmpeg's frames from nginx and from Sowatch did.

| Id | What happened | Status |
|---|---|---|
| [origins-1](bugs/origins-1.md) | Segments that differ only in their queries became one file | Fixed |
| [origins-2](bugs/origins-2.md) | A redirected playlist got the files beside its old URL | Fixed |
| [origins-3](bugs/origins-3.md) | `status` failed after the documented `--replace` | Fixed |
| [origins-4](bugs/origins-4.md) | A playlist without its extension became a video file | Fixed |
| [origins-5](bugs/origins-5.md) | A file that its only query selects becomes another file | Open |

## What passed

| Area | Cases |
|---|---|
| ffmpeg output on nginx with gzip | MP4; HLS with absolute URLs, byte ranges, AES-128 and tokens in its playlist; DASH in single files; names with spaces, `+` and `é`. The frames equalled nginx's |
| A faulty first origin with a mirror | Hanging, stalling, trickling, truncated, overlong and shifted bodies, a flipped bit, invalid HTTP, redirect loops and a malformed `Location`. A new viewer read 8 MB exactly, in 3.4 to 5.6 s including its start |
| A single origin that fails two requests in three | Three exact reads, in 7.5 to 9.2 s |
| Changes | A file replaced during `publish` was refused. One replaced later gave an error and an alert. An open viewer followed a move in 2 s |
| Trees | Empty, halved, with a damaged header, and with two thirds zeroed: exact reads |
| Manifests | Publishing and a backup with a tracker down; growing from three trackers to six and removing the first three; then each disk erased in turn |
| Lifecycle | Replacing and replacing back; withdrawing, publishing again and undoing; deleting one of two names with the same content |
| Cleanup | With the retention compiled as 40 s, only the deleted title's manifest went. Those of withdrawn and replaced titles, and one shared with a deleted title, stayed |
| Buckets | Signed keys with spaces, `+`, `,`, `@` and `é`; a bucket as nginx's mirror. nginx got no signature |
| Hosts | A public name with a private address, directly and after a redirect, and an allowed address with another port: refused, and the redirects' target got no request |
| Secrets | No token or signature in the logs, in `title list`, or in the errors for malformed URLs and responses |

## Smaller observations, not changed
- `status` was ready just after a tracker had returned, while that tracker still lacked a manifest from its downtime. It learns of that at its next scan, whose interval is 100 times a scan's duration. After an erased disk, the manifests were there when `status` was first ready, in three of three cases.
- A damaged manifest is noticed only when it is read. With all three copies emptied, `backup` omitted it and exited with 0; `status` then exited with 3, and publishing again repaired it.
- A damaged tree raises no warning.
- A URL without its scheme is taken for a path, so "no such file" repeats its query on the operator's terminal.

## Not tested
Corrupt blocks from peers and servers, HTTPS, a restore, a server that copies from an origin, the expiry of signatures, large catalogues, and faults under load. libfaketime did not work for the cleanup: `cluster init` timed out under it.
