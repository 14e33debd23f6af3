# Testing a launch by the docs

A model that wrote none of the code went from the release archive of fd624eb05 to a login, a 5% rollout, its report and `peers off`.

## Setup
Everything was real, on loopback and two cores: three trackers, an account service and Prometheus from `deploy/`, nginx as the origin and as the JWKS host, RS256 tokens from a script, and `watch` viewers in two ISPs, read by ffmpeg.
The titles were 92 MB of HLS and a 20 MB file. Addresses and paths were replaced, heaps were small, and systemd was not used. The subjects in the cohort were computed from the source, and `explain` agreed for those that it was asked about.

## Bytes
| Case | Report | Reference |
|---|---|---|
| Origin bytes of 5 viewers | 207,092,736 | 207,095,350 in nginx's log |
| Their peer bytes | 179,218,432 | 179,219,032 in their own statistics |
| Origin bytes at the end, after Ctrl-C of viewers, a paused nginx, and a tracker killed while no viewer fetched | 462,136,320 | 462,142,504 in nginx's log |
| A server's bytes, with `cluster up` | 19,885,056 | The file has 19,885,590 |
| Origin bytes, with `cluster up` stopped 2 s after its viewers | 180.0 MB, with a warning of the gap | 182.0 MB in nginx's log |

The small differences are each viewer's last partial KiB. Totals were equal by ISP, title and cohort, and for periods from 4 minutes to 7 days. A failover under load was not tried.

## Also passed
- The control viewer and `--sharing off` fetched from no peer. `download-only` and a quota of 0 uploaded nothing, and a quota of 5 MB ended at 6 MB.
- After `peers off`, a viewer's last peer bytes came within 8 s, and no piece was late. A revoked subject's player got 403.
- Pausing nginx for 10 s gave one stall of 6.0 s, and a record with `failed_source`. No string in that diagnosis record was a token, address or URL.
- Warnings named the time before the first scrape, a killed tracker and a restart of `cluster up`, whose history survived. Without Prometheus, the error named its URL.
- In Chromium, the status page drew its plots and downloaded the CSV. A title with a comma and a quote was escaped.
- About 30 bad inputs to `report savings`, `explain`, `policy` and `watch` got clear errors, among them missing, expired and wrong-title tokens.

## Found
| Find | Without the trigger | State |
|---|---|---|
| At a 5% rollout `explain` listed no peer, even for a viewer that was fetching from one. Its transient member has id 0, which is outside that cohort | At 100% it listed them | Fixed: `ShardPeerPolicyTest` |
| `explain` with a peer id listed that viewer as its own source | | Fixed: `OriginTitleTest` |
| An empty ranking said that no source has the piece and predicted `NO_SOURCE`, though it omits full sources, and a title may have an origin | | Fixed: `OriginTitleTest` |
| A report is counted twice, which was known | Passes without the lost reply, or without the new leader | Fixed: [repeated-report](bugs/repeated-report.md) |
| `prometheus.yaml` logs errors for the certificate of servers that a cluster lacks. The diagnosis record's `server_bytes` include origins | | Now in docs/launch.md |

I first blamed the empty ranking on full slots. It stayed empty with idle holders, which led to the cohort.

## Left as it is
- A gap is rounded to steps of a sixtieth of the period, so a report of 7 days on a cluster of minutes calls the whole period a gap.
- `HOURS` includes the time for which `watch` runs after its player has ended.
- A viewer that restarts uploads nothing for 47 s, as docs/sdk.md says. That looks like a broken quota in a short trial.
