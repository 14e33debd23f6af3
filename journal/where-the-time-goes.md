# Where the time goes at full size

## Questions for separate machines
On one machine of 32 cores, the generator of 2M viewers lags in a fault, so [only `steady` has been valid](protocol-viewers.md#runs-with-2m-viewers). One machine also has no power loss, and no network between the trackers.

1. With 2M viewers on six trackers of 8 cores, an MTU of 1,500 and real delay, where do the trackers' CPU and a request's time go?
2. Does `zone-faults` meet the gate there, with real power losses?
3. What breaks first under more load, one very hot title, and a crowd during a failover?
4. Do 30 trackers carry 10M viewers at 80% of the viewers a core of 2M?

The smallest cluster for the first three is the six trackers and 16 generators of 6 vCPUs, 144 in all.

After the first runs: does the [send throttle](send-throttle.md) end the collapse on real machines? Generators were lost to steal, so there are now 24 of 8 vCPUs.
The last question was whether the fixes meet the gate, and what 100,000 and 500,000 viewers need through a power loss.

## Method
Trackers, Raft, `fsync`, UDP and the delay are real; viewers and servers are [modelled](../docs/lab-cluster.md#cluster-mode), 94% of them as protocol viewers. The trackers are six VMs of 8 vCPUs in three zones, with 12 shards, heaps of 6 GB and an MTU of 1,500.
The round trip is 30 ms to the generators and 2 ms between trackers. **List latency includes that round trip.** A power loss cuts the machine off, kills the process and drops its unsynced writes.
Each machine logged `/proc` and `/metrics` every second and pinged the trackers twice a second. async-profiler sampled each tracker for 25 s, with kernel stacks.

**The machines distort the result in two ways.** They share hosts, which stole up to 4.8 of a tracker's 8 vCPUs for tens of seconds. And all packets cross a tunnel in user space, with one thread on each machine.
That costs about 8 µs a packet whatever its size, so a larger MTU would save only replication's seventh of them. It caps a tracker at 56,000 to 100,000 replies a second, depending on the steal.

## The first table
Commit 9fb4fcece on AMD EPYC of the fourth generation, run 2 below. The steady state is its first 30 s, which precede every fault and the loss of a generator.

| | Measured | Limit, and how it was counted |
|---|---|---|
| Trackers' CPU for 210,000 exchanges a second | 7.7 cores, or 260,000 viewers a core | 3.2 cores: [11 µs an exchange](serving-thread.md), and 0.9 for replication and the rest |
| Serving threads | 5.6 cores, or 26.5 µs an exchange: shard 49%, sending 15%, opening 10%, receiving and polling 7%, sealing 4% | 2.3 cores |
| Replication; metrics and other tasks; compiler and collector | 1.45; 0.5; 0.13 cores | 0.9 cores together |
| The tunnel, outside the process | 3.8 cores | None on a real network |
| A typical list | **68 ms**: network 33, first decision to reply 19, and 16 for the wait for a tick and the generator (the remainder) | 32.5 ms: both round trips, and a flush of 0.5 ms |
| The slowest 1% | **150 ms**: the network's p99 is 70 and the commit's about 55. From 100 ms on, a viewer also repeats its request | The same |
| A leading serving thread's time | Computing 36%, system calls for sending and receiving 10%, waiting for a processor 4%, waiting for the next tick 50% | |
| A tracker's 8 vCPUs | The process 16%, the tunnel and the kernel 20%, stolen 11%, waiting for the disk 1%, idle 52%. The disk is busy 15% of the time | |

| Phase, in seconds | Half of the trackers | 90%, and all six | Why the last were last |
|---|---|---|---|
| Start, until the ports listen | 4.6 | 5.4 | Slower machines. All were ready at 8.5 s, after `cluster init` |
| The first map, from the start of its upload | 27.1 | 27.4 | One tracker parses all 36 million costs while the others wait |
| Join wave, until 95% of the viewers have joined | 115 | 118 | The workload spreads the joins over 120 s. At twice that rate (run 1), single shards' threads saturated |
| A tracker's power loss, until its two shards are served | 1.3 | 1.5 | The election takes 0.9 s, and loading 480,000 to 550,000 records 0.4 to 0.6 s |
| A zone's, until its seven shards are served | 1.3 | 1.4 | The same. It had seven because of earlier moves for load |
| Either, until the load is normal | Never | Never | [The collapse](send-throttle.md) |

Machines mostly wait, but two single threads do not: a shard's, at 38 to 67%, and the tunnel's, at 60 to 71%. A tracker's loss adds half to the second, so the network is the first limit here, and then the size of a shard.
