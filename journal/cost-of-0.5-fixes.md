# What the first fixes of release 0.5.0 cost the trackers

The fixes put more on an exchange's path: a logged endpoint for each leased source, mixed hashes in the sets of title ids, a check for [provisional servers](bugs/K30.md), and the [heap's budget](heap-budget.md).

`tools/benchmark-trackers 0.25 110 40` ran alternately on 92c502a9 and 2fa8a129, on a VM with 32 vCPUs of an AMD EPYC. The trackers were real, and the 500,000 viewers emulated. The VM's host was shared, so the table gives the time for which its vCPUs waited.

| Order | Commit | Viewers for each tracker core | List p99 | Server share | vCPUs waited |
|---|---|---|---|---|---|
| 1 | 92c502a9 | None: the generator fell 30 s behind | | | 1,212 s |
| 2 | 2fa8a129 | 195,000 | 51 ms | 11.7% | 45 s |
| 3 | 92c502a9 | 169,000 | 50 ms | 14.1% | 678 s |
| 4 | 2fa8a129 | 201,000 | 50 ms | 11.8% | 386 s |
| 5 | 92c502a9 | 212,000 | 49 ms | 11.7% | 16 s |
| 6 | 2fa8a129 | 228,000 | 47 ms | 11.7% | 20 s |

The three quiet runs, 2, 5 and 6, lie on both sides of the earlier release, so they show neither a cost nor a gain. With one quiet run of 92c502a9, a difference of 10% could hide in them.

Not measured: a failover at this size, `homes`, and 2M viewers, where the shards' smaller share of the heap matters most.
