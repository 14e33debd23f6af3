# Eviction, manifests, full servers and reverse lookups under faults

## The limits that the second check left
### Eviction of the next piece
The cache evicted in order of arrival, and refetched what playback then missed. A seek, a stall, a paused reader or a cache of one or two pieces could each lose the next one.

| Option | Verdict |
|---|---|
| Keep everything up to the title's end, and evict the farthest piece last | A viewer that seeks back would evict each piece just after playing it, which is the one that its followers need. Not built |
| Let the cache exceed its size for the buffer | It breaks `setCacheBytes`. Not built |
| Pin the pieces from the playback position on, as many as the cache can report (d132deb) | Chosen. Some reported piece is always unpinned, so the order of arrival and the notice before an eviction stay. A piece that cannot be pinned is fetched at its turn, not before |

A reader pins from its own position, because the clock runs on while it is paused. Four new cases of `PlaybackTest` fail without the change.

### The manifest
Its timeout ran from the first request. It now runs from the last, and the requests accelerate as in the search for a piece, unless one is receiving bytes (c847409).
`ViewerTest` opens a title behind 45 silent servers; before, it failed after 20 s.

### Full servers
A viewer cannot choose a good pace alone. One request a second hides a free slot for *n* s, and a pass over 64 servers in 10 s is 6.4 times the load when 2M viewers search at once.
But the slow pace costs nothing in exactly that case, since another viewer takes the slot. Only the server knows which case it is in.

| Option | Verdict |
|---|---|
| A fixed faster pace | 4,300 refusals a second on each of 3,000 servers, each on a new connection. Not built |
| The server holds a request until a slot is free | 2M viewers with 64 servers each keep 43,000 connections on a server. Not built |
| `Retry-After` from the measured request rate | A control loop, whose bound would depend on its stability. Not built |
| The first 100 refusals of a second invite an early retry (856e157) | Chosen. Each invitation causes one request, so the added load is bounded by construction |

Left: a viewer that all *n* servers told to back off still needs *n* s for a pass if the overload ends at once. Each server that then answers 503 returns to the faster pace.

### Retention
`scenarios/long-silence.yaml` pauses half of all sources for 294 s, and kills a tracker meanwhile. With a retention of 290 s in place of 330, both seeds of `HoldingsRetentionTest` fail,
and `lab run` reports 44 `durability` violations in place of 0. The pauses make pieces late, so that command misses the gate either way. It has not run on real processes.

### Reverse DNS
The SDK does not depend on the service module, but the manual's example puts the whole library directory on the class path, so the provider applied there too. Moving it to the `cli` module
would not have helped for the same reason. It now refuses a lookup only inside the HTTP service's own tasks (33d1771). On that class path it can still displace an application's own resolver provider.

### Runs
`sim` at `--scale 0.005 --duration 240`, with all changes together, [the verdict on slow sources](deadline.md#a-slow-source-on-a-long-path) included. No run had a late piece or a violation.
I expect that the gain comes from cached pieces that survive a seek, but did not isolate it.

| Delivery cost | 4155191 | 856e157 |
|---|---|---|
| `steady`, seeds 1 and 2 | 81.2%, 81.5% | 80.8%, 81.2% |
| `peak`, seeds 1 and 2 | 80.4%, 78.9% | 80.0%, 78.6% |
| `lean-servers`, seed 1 | 91.5% | 91.1% |

Simulated schedules 1 to 300 at 856e157, and 301 to 1,500 at 8c0e07a, had no violation.

## Limits that only cost time

- After the loss of a zone, or when most shards move at once, viewers briefly exceed the limit on their send rate, by up to 4%.
- A new leader of a full shard needs 150 to 220 ms before it answers.
- Until a large manifest has arrived, a viewer needs a server or the account service for hashes, and caches nothing. It asks for the manifest within 30 s.
- With a round trip to the trackers above 400 ms, viewers lease whole slots, which raises the delivery cost.
- The system test `core/check_scripted_promises` needs idle cores. A slow tracker serves the newest datagram of a burst first, and then ignores the earlier ones of that viewer.

These bugs' files each end with one more: [core-3](bugs/core-3.md), [core-7](bugs/core-7.md), [late-shard](bugs/late-shard.md), [lists-6](bugs/lists-6.md), [trace-6](bugs/trace-6.md), [access-2](bugs/access-2.md), [writes-11](bugs/writes-11.md), [shared-file](bugs/shared-file.md), [sdk-3](bugs/sdk-3.md), [uplink-longer-route](bugs/uplink-longer-route.md), [record-1](bugs/record-1.md), [player-1](bugs/player-1.md), [K23](bugs/K23.md).
