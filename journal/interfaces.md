# The other interfaces: commands, descriptors and publishing

docs/interfaces.md has the current figures and the machine. Its speed drifted: one build's `sowatch status` took 1.07 s, and a later one with the same startup code 1.50 s.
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
