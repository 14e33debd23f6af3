# The other interfaces: commands, descriptors and publishing

[Release ec8b68cd](#release-ec8b68cd) has the figures and the machine. Its speed drifted: one build's `sowatch status` took 1.07 s, and a later one with the same startup code 1.50 s.
Only figures marked as alternating are free of that.

## Descriptors

Every descriptor ran a ranking on the serving thread of the title's shard, behind an HTTP request and a call between trackers: about 1 ms of tracker CPU. A premiere needs
20,000 a second, all on one shard.

| Descriptors of one title, 16 clients | Before | With at most 200 queries a second for each title |
|---|---|---|
| 2 servers | 1,750 and 1,770 a second | 3,600 and 5,600 |
| 3,000 servers | 930 | 2,200 and 3,500 |

The rest get the latest answer, which was ranked for another address. That affects the manifest and the direct path only. A cache with a lifetime would give a whole second's
crowd the same servers, and would lose locality at low rates too; a token bucket does neither. The benchmark's client shares the machine and probably sets the new rate.

## Command startup

| `sowatch status` | Seconds |
|---|---|
| Before, five runs alternating with the next row | 1.36 to 1.63 |
| picocli inspects only the named subcommand, and a TLS client does not load Netty or Bouncy Castle (not timed apart) | 1.06 to 1.30 |
| In another series, where that took 0.98 to 1.32: C1 only | 0.91 to 1.11 |
| C1 and a dynamic class data archive | 0.44 to 0.46; 0.58 with `--add-opens` |
| C1 and an AOT cache | 0.56 to 0.60, after 6 s of training |

The archive was built into the launcher and dropped before it was committed. `-XX:+AutoCreateSharedArchive` keeps whatever the first run loaded, even if that was a usage
error, and it did not rewrite the archive after a jar changed. Managing archives in the launcher is too much for half a second of an operator's time. The first byte of
`watch` did not improve measurably: 1.6 and 2.2 s before, 1.7 and 2.0 s after.

### The first byte of `watch`

By `-Xlog:class+load`, a start of 1.8 s loads 5,100 classes on one thread: 0.42 s for the JVM and picocli, 0.48 s for the trust store, the HTTP client and its first request, 0.26 s for Jackson,
and about 0.35 s for Netty. Seven alternating runs of each variant had an empty cache, and shared four vCPUs of a busy machine with three trackers, a server and the account service.

| Variant | Median and range, in seconds | On a saturated machine |
|---|---|---|
| Before | 2.03 (1.61 to 2.24) | 3.23 |
| Jackson and Netty load on two more threads (7f87fb1, chosen) | 1.70 (1.47 to 1.77) | 2.69 |
| Instead, a class data archive from an earlier run (`-XX:ArchiveClassesAtExit`, then `-XX:SharedArchiveFile`) | 1.22 (0.91 to 1.31) | 1.95 |

On one vCPU the threads cost nothing measurable (3.44 s against 3.85 s, three runs each). The archive gains more, but not on a first start, and the launcher would have to manage it, as above.

## Publishing

Four threads read, hash and write 2 GB. Four alternating rounds of a standalone copy of that loop:

| Variant | Seconds | CPU seconds |
|---|---|---|
| Limit: copy and sync, no hash | 1.35 to 1.85 | 0.8 to 1.0 |
| Before | 1.52 to 1.67 | 3.1 to 3.9 |
| Writes under a lock | 1.33 to 1.65 | 2.7 to 2.9 |
| A sync every 128 MB | 1.13 to 1.25 | 3.0 to 3.1 |
| Both (chosen) | 1.04 to 1.24 | 2.7 to 2.9 |

**Wrong guess:** the benchmark first showed 4 to 9 s, and contention for the file seemed the cause. With both changes it still showed 6 and 9 s. It fell to 1.2 and 2.5 s
once the benchmark deleted a copy first, so most of it was apparently the guest touching memory for the first time.

## The viewer's cache

Hashing the cache on all cores at startup: 0.5 to 0.8 s for 2 GB, against 2.1 to 2.8 s before on an overloaded machine, at about the same CPU time.

## Left alone

- The SDK's fast reader costs about twice its floor in CPU; see [byte-path.md](byte-path.md).
- Titles are registered one transaction at a time, about 350 a second. Copying a real title takes far longer.
- Servers cost servers × shards heartbeats. That follows from letting any shard host any swarm.

## Deployment files

`systemd-analyze verify` (systemd 252) accepts the unit for all three roles; it was not run under systemd. Prometheus evaluated every dashboard query and alert rule against
a local cluster with one viewer, and each query returned series. Grafana was not available, so the dashboard has never been rendered.

## Release ec8b68cd

The figures are those of release ec8b68cd. Ranges are of two runs on an otherwise idle AMD EPYC guest with 6 vCPUs, whose speed varied by up to 40% between runs. Every process ran on it, so no network card is
measured, and files that are read are in the page cache.
The `sowatch watch` row is of five runs on 22 busy vCPUs. [The commands](#release-040) are below.

### Delivery

| Operation | Speed | CPU seconds per GB |
|---|---|---|
| Limit: copy and sync 2 GB | 1.2–1.3 GB/s | 0.43–0.46 |
| Limit: read and hash 2 GB on one thread | 1.1 GB/s | 0.93–0.99 |
| Publish 2 MB, without JVM startup | 30–34 ms | |
| Publish 2 GB, synced | 0.8–1.7 GB/s | 1.3–2.2 |
| Server, 16 connections, popular pieces | 2.8 GB/s | 0.89; 0.35 without encryption |
| Server, each piece once, so each is hashed | 1.3 GB/s | 2.4 |
| SDK, open a title and read 2 MB | 51 ms | |
| SDK, fast reader from a server | 260 MB/s | 5.4 |
| SDK, fast reader from one peer | 70 MB/s | 24 for both ends |
| SDK, fast reader from its cache | 900–950 MB/s | 1.2 |
| `sowatch watch`, `curl` reading a cached title | 300–350 MB/s | 3.4–4.1 |
| SDK, start with a 2 GB cache | 0.5 s | 1.1–1.2 |
| 200 viewers in one JVM at 5 Mbit/s, uploads included | No late piece | 26, which is 1.6% of a core each |

Those viewers averaged 0.5 MB of heap, with their running transfers. `sowatch watch` peaked at 230 MB resident while a reader took 1.8 GB. Single figures are of one run.

`tools/benchmark-uploads` uses loopback with an MTU of 1,500, so a sender also pays for the receiver's network stack. These are from 10 vCPUs of a busy machine:

| Measurement | Result |
|---|---|
| A peer's upload over QUIC, with all its threads on one core | 680–910 Mbit/s and 8–11 CPU s/GB; 420–580 Mbit/s in its first 600 MB |
| A warm server's CPU seconds per GB | 0.82–1.12 with BoringSSL, 1.09–1.34 with the JDK's TLS, 0.89–1.04 without encryption (`sendfile`) |
| From starting `sowatch watch` to its first byte, median of 21 | 1.48 s; 1.44 s without encryption |
| A peer on a 20 Mbit/s uplink, when three TCP uploads start | It leaves them the whole link within 20 s, and uploads again 30 to 40 s after they end |

### Admin API, account service and commands

Three tracker processes, plain HTTP and no viewers. One server is real; the others run the production logic over UDP, without content. The account service runs with the
local launcher's options (C1 only), so its rates are lower bounds. Times are medians of 100 requests or 5 commands.

| Operation | 10 titles, 2 servers, 6 shards | 40,000 titles, 3,000 servers, 12 shards |
|---|---|---|
| Found the cluster, until it is ready and balanced | 6.4–7.5 s | 6.5–7.7 s |
| Restart all trackers after SIGKILL | 5.0–5.5 s | 20 s |
| Register titles, 8 clients | | 330–360 a second |
| Register all servers at once | 0.3–0.4 s | 20–32 s |
| `/v1/status` (the status page polls it and `/v1/traffic`) | 11–13 ms | 7–10 ms |
| `/v1/traffic` | 7–9 ms | 3–6 ms |
| `/metrics` | 6–8 ms | 6–12 ms |
| List all titles | 3–7 ms | 190–250 ms |
| Locate or explain a title | 5–8 ms | 2–6 ms |
| Credentials a second, 16 clients | 4,900–7,000 | 3,700–5,000 |
| Descriptors a second, one title | 3,600–5,600 | 2,200–3,500 |
| Descriptors a second, all titles in turn | 1,100–1,600 | 700–1,000 |
| `sowatch status`, `explain`, `policy show`; `publish` of 2 MB | 1.1–1.5 s | 1.5–1.8 s |
| `sowatch title list` | 1.2–1.5 s | 3.3–3.5 s |
| `sowatch watch`, from its start to the first byte | 1.5–1.8 s ([seven runs on four busy vCPUs](interfaces.md#the-first-byte-of-watch)) | Not measured |

- The larger cluster answers some requests faster because its JVMs are warm by then. A command's time is mostly JVM startup.
- With a TLS handshake each, one account service took 1,140–1,260 joins a second at 2.3 ms of CPU each, sharing 10 vCPUs with the clients (`tools/benchmark-joins`, three runs). A crowd of 20,000 a second needs several.
- The 3,000 servers alone keep about 1.8 tracker cores busy, since each sends heartbeats to every shard.
- **Do not found a cluster with far more shards than trackers.** In one run each: 256 shards without viewers kept 4 to 5 cores busy, and 3,000 servers had not registered
  with 48 shards after 3 minutes, on an earlier version and with three times as many rare titles on each server.

## Release 0.4.0

```sh
mvn -q -Dquick package
run_benchmark() {    # needs java 25
  java -Xmx4g --enable-native-access=ALL-UNNAMED --add-opens=java.base/jdk.internal.misc=ALL-UNNAMED \
    -cp 'cli/target/lib/*' "cli/src/test/java/com/sowatch/cli/$1" "${@:2}"
}
tools/benchmark-gateway                                     # reading through `sowatch watch`
tools/benchmark-joins                                       # the account service
tools/benchmark-uploads start                               # also: rate, server, yield
run_benchmark media/DeliveryBenchmark.java                  # needs about 12 GB of disk
run_benchmark tracker/AdminBenchmark.java 10 2 6            # titles, servers, shards
```

One run of each, with every process on three vCPUs of an AMD EPYC guest whose load average was over 60. The section above had six idle ones, so the two cannot show or exclude a regression.
The SDK's CPU time for a server's bytes rose most, from 5.4 to 8.2 s/GB, while hashing alone rose by a quarter. That was not traced.
`benchmark-joins` and `benchmark-uploads rate` were stopped after two minutes, without results. The other measurements of uploads and the large catalogue were not run, and the admin benchmark was stopped before its last commands.

| Operation | Speed | CPU seconds per GB |
|---|---|---|
| Limit: copy and sync 2 GB | 1.0 GB/s | 0.46 |
| Limit: read and hash 2 GB on one thread | 880 MB/s | 1.2 |
| Publish 2 MB, without JVM startup | 88 ms | |
| Publish 2 GB, synced | 560 MB/s | 2.7 |
| Server, popular pieces | 820 MB/s | 0.87 |
| Server, each piece once | 620 MB/s | 2.5 |
| SDK, open a title and read 2 MB | 78 ms | |
| SDK, fast reader from a server | 125 MB/s | 8.2 |
| SDK, fast reader from one peer | 43 MB/s | 27 for both ends |
| SDK, fast reader from its cache | 580 MB/s | 2.1 |
| `sowatch watch`, `curl` reading a cached title, five reads | 440–500 MB/s | 2.3–3.6 |
| `sowatch watch`, from its start to the first byte, eight starts | 2.0–2.2 s | |
| SDK, start with a 2 GB cache | 1.4 s | 1.4 |
| 200 viewers in one JVM at 5 Mbit/s, uploads included | No late piece | 19 |

| Operation, with 10 titles, 2 servers and 6 shards | Median |
|---|---|
| Found the cluster | 12.3 s |
| `/v1/status`, `/v1/traffic`, `/metrics` | 27, 4.8, 13 ms |
| List all titles; locate, explain one | 9.2; 3.9, 5.6 ms |
| Credentials a second | 2,410 |
| Descriptors a second: one title, all in turn | 1,470, 830 |
| `sowatch status`, `title list` | 1.3, 1.7 s |
