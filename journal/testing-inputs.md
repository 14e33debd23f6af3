# Testing the inputs of a launch

A model that wrote none of the code gave the readers and commands that are new since dc6fd203 the files and mistakes of an operator. Everything ran on loopback and one core: one tracker, Prometheus, real viewers, and a Python origin. Each case ran once; each find has a test that fails without its fix.

## Finds
| Id | What happened | Status |
|---|---|---|
| [truncated-backup](bugs/truncated-backup.md) | A restore from a truncated archive reported success | Fixed |
| [published-page](bugs/published-page.md) | A sign-in page was published as a film | Fixed |
| [launch-inputs](bugs/launch-inputs.md) | Seven smaller ones: settings that were accepted but matched nothing, a byte order mark, printed paths, formulas in CSV | Fixed |

## What passed
| Area | Cases |
|---|---|
| Saved forms | Line ends, trailing blanks and odd file names for a playlist and an MPD with absolute URLs on the origin (21 variants) and a token file (10); also other scripts, comments and tabs for `account.yaml` (28), the web gateway's file (26) and a scenario (26). Each gave the clean result or an error that named the cause. A JWKS and a `query_file` with a byte order mark worked; a JWKS in UTF-16 was refused |
| Settings | 35 mistakes in `login`, `origin_signing`, `web` and the gateway's keys. An `audience` of `012345`, `1.10` or `no` stayed text. An emptied `login` beyond loopback was refused |
| S3 credentials | A byte order mark, CRLF and trailing blanks gave the same key id. AWS's INI and CSV forms, two lines and UTF-16 were refused with the expected form |
| `publish URL` | Playlists in gzip, as `text/html`, without ranges, and behind 301, 303, 307 and 308. Paths with spaces, `+`, `%`, `é` and Japanese, raw or encoded. Compressed media, ignored ranges, empty files and wrong mirrors were refused |
| `subject revoke` | Subjects with `/`, `..`, `%2F`, `+`, `@`, a vertical bar and `é` were stored exactly; the three whose tokens were tried were refused |
| `policy`, `explain`, `report savings` | About 55 odd or bad arguments. Titles named `..`, `x/y`, `null` and `007`. CSV names with commas, quotes and Japanese. Totals were equal by title and by ISP |
| `backup`, `cluster init --from` | Existing and missing targets. A flipped bit, converted line ends, a cut inside data, a tar file, a nested archive, missing maps and a damaged manifest were refused, and the tracker stayed empty. An extracted or zipped-again backup was restored |
| [slow-founding](bugs/slow-founding.md) | A proxy let the founding and another write through, and then answered 503 or closed the connection. The command succeeded from a file, a directory and no backup, and the write stayed |
| [incomplete-backup](bugs/incomplete-backup.md) | With damaged manifests, all 42 old backups stayed. Deleting or publishing a title again, also a withdrawn one, repaired it, and rotation resumed |

No command printed a stack trace.

## Left as it is
- After `publish --replace` of a title whose manifest is lost, `status` exits with 3 until the old title is deleted, after `--keep-hours`.
- `title add-hashes` reports each title on an origin as "not in" the content directory, and exits with 1. Name the local titles instead. It also creates a mistyped directory.
- `cluster init` does not retry a proxy's 504. Running it again says that the cluster was founded from this backup.
- `catalogue import --title` and `discard --title` with an unknown name print "titles resolved: 0" and exit with 0. A wrong file gets the right verdict, followed by the parser's words.
- `policy peers off --title ''` says "no such route".
- A title may be named `(total)` or `(other)`. The real total is a report's last row.
- A `Location` in unencoded UTF-8, and a URL with a vertical bar, are refused as malformed, though browsers accept them.
- `--print-config` does not open secret files, and checks no `s3_region`.

## Not tested
Imports and discards of a catalogue that has really diverged, HTTPS, a real S3 server, and clusters of several trackers. The status page's escaping was only read: it inserts names as text nodes.

The three cases of `ClusterInitTest` with several trackers failed when they ran concurrently on this one core of a busy machine, two by their timeout. Run one at a time, they passed.
