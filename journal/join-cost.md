# The account service's CPU for a join

## Problem
200,000 joins in a minute kept 32 cores of account services busy, which is 9.6 ms for each. `tools/benchmark-joins` showed 2.2 ms. The crowd had run on 50 processes that had just started, with 67 joins a second each,
and with a client that opened a connection for each request. One such process on 2 cores gave 9.75 and 9.92 ms, so that is the measure here, and now the benchmark's first line.

A profile of a warm process had 23% in BoringSSL, about 20% in queries to the tracker, 17% in the optimizing compiler after 40 s of load, and 9% in the handlers. The handshake's 0.4 ms is the roofline.
A cold one spends most of its time compiling, or running code that collects profiles: a join runs thousands of methods once each.

## Options
Real processes on loopback, four at a time on 4 cores, with a tracker without TLS. Milliseconds of CPU for each join, in the first minute:

| Client | JVM | Runs |
|---|---|---|
| Two connections, as the example had | Default | 9.75, 9.92 |
| One connection and two requests, as the SDK had | Default | 8.85 |
| One request | Default | 8.69 |
| Two connections | C1 only | 6.44 |
| One request | C1 only | 4.98, 5.16 |
| **One request** | **C1 only, compiling after a tenth of the calls** | **4.34, 4.58** |
| One request | The same, and the tracker's HTTP client without its thread pool | 4.21: too little to change every admin client |
| One request | C1 only, with the serial collector | 5.14 |
| One request | C2 only for methods with 10 or 100 times the usual calls | 6.96, 7.11 |

**Cost.** A process that has served 500 joins a second for 40 s takes 2.1 ms with C1, and 1.8 to 1.9 ms with C2, which was still compiling and would end near 1.5. I chose the flat cost, since the number of
processes follows the peak, and those that are added for it are cold. `SOWATCH_JAVA_OPTIONS=-XX:TieredStopAtLevel=4` reverses it.

**Wrong guess:** that the four handshakes were the cost. Removing one saved a tenth.

## Round trips
`POST /v1/credentials?title=NAME` may return the descriptor too. It does so only if that needs no wait and no error, so a client falls back to the second request for every other case, and for older services.
The example also keeps its connection from the manifest to the piece. It goes from four handshakes to two, and from 13 round trips to 8; `watch` saves one. These are counted, not timed.

The setting is off in the code and on in the deployment's file. An operator's proxy may check entitlements on `/v1/descriptor`, and an upgrade must not open a second way to a pass.
A combined request on the descriptor's path would evade a login on `/v1/credentials` instead.

## What is left
Below 200 joins a second for a title, each asks a tracker for the nearest servers, which is about 40% of the remaining time. Avoiding that needs the network map in the account service.

## Measured again
Real processes on two cores of a busy machine, with the clients, a tracker and a server on the same two.

| Measure | Runs |
|---|---|
| `benchmark-joins`, first minute, dc6fd203 | 7.96, 8.94, 8.47 ms |
| The same client against this release, alternating | 4.45, 4.65, 4.69 ms: **54%**, where half is the target |
| `benchmark-crowd`, 4,000 whole joins in 60 s | None failed; 4.3 to 4.4 ms of the account service; p50 0.13, 2.5, 2.3 s; **p99.9 10.5, 11.6, 13.9 s** |

Against the 9.8 ms of the earlier client with two connections, the share is 47%. The crowd's times show two saturated cores, and say nothing about 200,000 joins, which were not run.

## Question for separate machines
What is the p99.9 of 200,000 whole joins in 60 s, from the account service to the first verified piece, and what keeps it above 4 s, also when a tracker dies meanwhile? They move 6.7 GB a second through TLS, and their clients alone need about 70 cores, so one machine cannot tell. Eight machines test the scripts first.

## 200,000 joins
c3863603 ran on six trackers of 4 vCPUs in three zones, with 12 shards and no other viewers. Each of 50 machines of 6 vCPUs had its own PID, and ran `tools/benchmark-crowd` with 4,000 joins, an account service and a server. All were real processes, with TLS and a public catalogue.
A piece therefore crossed only loopback, and an exchange a tunnel with a round trip of about 2 ms. The clients upload nothing, and ignore `join_delay_ms`. Each run joined a new title of 20 pieces, which was not split beforehand. The runs took 50 core-hours.

| One run each; no join failed | p50 | p99 | p99.9 | Slowest | Over 4 s |
|---|---|---|---|---|---|
| No fault; 48 account services and servers had just started | 0.12 s | 0.38 s | 0.66 s | 1.8 s | 0 |
| A zone's two trackers hang from second 20 | 0.10 | 0.69 | 1.9 | 4.1 | 2 |
| The zone of the control leader hangs from second 1, before the split | 0.12 | 0.73 | 1.6 | 2.8 | 0 |

In the first run, the clients used 50 cores, the account services 21, the servers 22, and the trackers' machines 6.6. The title had 12 partitions after 12 s. The slowest joins of the first two runs were all on one machine each, and the most steal on any was 34%.

The earlier p99.9 of 15 s came from machines on which an account service and a server shared 2 vCPUs. These had more, so the gain is not all the product's. A real path adds about eight round trips and the transfer of 2 MB.
