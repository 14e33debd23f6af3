# 92c502a9 against the work on `homes`, with 500,000 viewers

**On `homes`, a tracker core serves 1.44 times as many viewers in the only pair of valid runs. The aim was 1.7.** `steady` is 8% faster by the medians.

Each comparison ran on a fresh VM with 32 AMD EPYC vCPUs, old and new in turn, in the order of its table. Six trackers, Raft, `fsync` and UDP on loopback were real. Viewers, servers and the network were modelled, on the same machine.
"Wait" is the time for which the vCPUs waited for the host, in a whole run of about 220 s. A run is void if its generator lags over 100 ms at p99. No run had a violation.

## `homes`: 92c502a9 and fe69ac31

```sh
printf 'extends: %s/scenarios/homes.yaml\nname: homes\nwarm_up: 110s\n' "$PWD" >target/homes.yaml
SCENARIO=target/homes.yaml SOWATCH_JAVA_OPTIONS="-Xms30g -Xmx30g -XX:+AlwaysPreTouch" \
  tools/benchmark-trackers 0.25 110 60 --protocol-viewer-share 0.8 --tracker-jvm-option=-Xmx4400m
```

| Build | Viewers a core | Cores | Serving | Replication: I/O, log, applying | Datagrams a viewer and second | List p50, p99, p99.9, ms | Lists refused | Server share | Wait, s | Void by a lag of |
|---|---|---|---|---|---|---|---|---|---|---|
| Old | 85,402 | 5.85 | 3.79 | 0.63, 0.34, 0.22 | 0.180 | 145, 10,175, 23,935 | 9.1% | 43.5% | 2,399 | **16,639 ms** |
| New | 79,078 | 6.32 | 2.77, and 1.44 in helpers | 0.59, 0.34, 0.20 | 0.166 | 115, 707, 1,743 | 0.002% | 22.3% | 1,873 | **2,079 ms** |
| Old | 104,123 | 4.80 | 3.24 | 0.58, 0.30, 0.20 | 0.170 | 24, 245, 1,191 | 0.025% | 7.6% | 498 | **159 ms** |
| New | 166,820 | 2.99 | 2.20 | 0.27, 0.11, 0.09 | 0.135 | 27, 50, 1,151 | 0% | 7.3% | 247 | |
| Old | 125,403 | 3.98 | 2.69 | 0.50, 0.24, 0.17 | 0.157 | 20, 44, 166 | 0% | 7.2% | 90 | |
| New | 180,018 | 2.77 | 2.06 | 0.24, 0.10, 0.09 | 0.136 | 27, 48, 1,151 | 0% | 7.3% | 24 | |

The medians differ by 1.60 times, but the old one is a void run. The two valid new runs are 1.33 and 1.44 times the one valid old run.
In the last pair, datagrams fell by 13%, the serving time of each by 12%, and replication by half.

fe69ac31 still had the weights of the interval spreader, which 166929e4 removed for their delivery cost. The build without them was not timed here.

## `steady`: 92c502a9 and 44f92252

```sh
tools/benchmark-trackers 0.25 110 60
```

| Build | Viewers a core | Cores | Serving | Replication: I/O, log, applying | Datagrams a viewer and second | List p50, p99, p99.9, ms | Lists refused | Server share | Wait, s | Void by a lag of |
|---|---|---|---|---|---|---|---|---|---|---|
| Old | 114,016 | 4.38 | 2.48 | 0.66, 0.38, 0.16 | 0.115 | 39, 247, 497 | 0.88% | 15.6% | 1,242 | **735 ms** |
| New | 199,875 | 2.50 | 1.65 | 0.29, 0.11, 0.07 | 0.101 | 27, 49, 1,151 | 0% | 11.6% | 84 | |
| Old | 191,307 | 2.61 | 1.62 | 0.33, 0.16, 0.10 | 0.103 | 28, 49, 177 | 0% | 11.9% | 128 | |
| New | 219,782 | 2.27 | 1.51 | 0.26, 0.10, 0.07 | 0.102 | 26, 48, 1,151 | 0% | 11.7% | 10 | |
| Old | 194,122 | 2.57 | 1.51 | 0.38, 0.18, 0.09 | 0.102 | 28, 125, 200 | 0% | 11.7% | 231 | |
| New | 205,979 | 2.42 | 1.58, and 0.04 in helpers | 0.28, 0.11, 0.08 | 0.103 | 27, 50, 1,151 | 0% | 13.1% | 303 | |

All of that gain is replication's.

## What got worse
- A list's p99.9 is 1,151 ms in all five valid new runs, against 166 to 200 ms. The model loses 0.1% of the datagrams, so this is probably a later retransmission. It was not traced.
- The median list of `homes` takes 27 ms in place of 20.
- On a starved host, threads [offload](offloading.md), and the trackers then take more CPU time than before. That run refused almost nothing, but it is void.
