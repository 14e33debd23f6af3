# Journal

One file for each design decision: the problem, every option with its numbers, and the wrong guesses. An entry describes the system when it was written.

## Selection and cost

- [Matching viewers to peers in a moving swarm](matching.md)
- [Closing the gap to half the baseline's cost](turn-taking.md)
- [Selling slot time](slot-time.md)
- [Fetching early, and out of order](early-fetching.md)
- [A fair baseline, and a true bound](sticky-baseline.md)
- [Random workloads](random-workloads.md)
- [The unit of a score](cost-scale.md)
- [Locality codes](locality-codes.md)
- [Viewers that start in the same second](lockstep.md)
- [Slots: the source owns them, and lends them to shards as budgets](slots.md)
- [Slots that another shard needs](slots-across-shards.md)
- [What a cache keeps](retention.md)
- [Cached titles without a heartbeat each](dormant-peers.md)
- [Copies inside an ISP](isp-copies.md)
- [Wrong lists and wrong blame](wrong-lists.md)
- [Sharding: by title, with hot titles split by location](sharding.md)
- [The replicated state is a key-value table; only the leader has an index](shard-state.md)
- [Reachability: classification, ranking and rendezvous](reachability.md)
- [The transport between peers: QUIC or WebRTC data channels](peer-transport.md)
- [Uploads and the household's other traffic](yielding.md)

## Stability and replication

- [Stability: what clients send when trackers do not answer](stability.md)
- [Scoring stability](stability-gate.md)
- [Pacing in place of saturation detection](pacing.md)
- [Times to return, given before the overload](return-times.md)
- [Admission by measured saturation](admission.md)
- [Detecting saturation: the second controller and its corrections](saturation-detector.md)
- [Why admitted viewers are not refused](shedding-members.md)
- [Placement by zone and load](placement.md)
- [Recovery without an operator](fencing.md)
- [A stable failover](failover.md)
- [Why three trackers missed every failover target](failover-headroom.md)
- [The burst after a long outage](recovery-burst.md)
- [Fewer exchanges, against the stability gate](fewer-exchanges.md)
- [JRaft behind a narrow interface](replication.md)
- [Restarting a replica whose disk cannot be trusted](replication-recovery.md)
- [CPU for each committed entry](replication-speed.md)
- [Races in a follower's catch-up](catch-up-races.md)
- [The control plane](control-plane.md)

## Viewers and servers

- [Protecting the 4 s deadline at the viewer](deadline.md)
- [Scheduling real players' reads](read-scheduling.md)
- [Viewers whose own link is the bottleneck](slow-downlinks.md)
- [Starving beside a free slot](server-search.md)
- [A state directory that changes under the viewer](viewer-state.md)
- [Keeping a peer id without an account database](viewer-identity.md)
- [Checking stored pieces without hashing every upload](piece-integrity.md)
- [The path of a piece: uploads, downloads and readers](byte-path.md)
- [HLS and DASH titles](adaptive-streaming.md)
- [A server's memory, its scans, and threads that die](content-directory.md)
- [The SDK on Java 17 without JVM options](sdk-java-17.md)
- [Review of the source and viewer logic](protocol-review.md)

## Interfaces and operation

- [Transport, encoding and authentication](transport.md)
- [Replying from the address that was asked](wildcard-replies.md)
- [A grant for each title](title-grants.md)
- [Withdrawal, restore, and a catalogue of 40,000 titles](title-lifecycle.md)
- [Backup and restore](restore.md)
- [Data that a release stored](frozen-data.md)
- [Seeing the servers](server-fleet.md)
- [The HTTP listeners move to Netty](http-server.md)
- [Timeouts on the HTTP listeners](http-timeouts.md)
- [The other interfaces: commands, descriptors and publishing](interfaces.md)
- [A first deployment from the docs alone](first-deployment.md)
- [Maps in memory, and parsing them](map-representation.md)
- [Distributing maps](map-distribution.md)
- [Prefix-to-ASN tables, and ALTO clients](map-import.md)
- [Packages of the core, and the lab as a separate archive](structure.md)

## Measurement

- [The simulator](simulator.md)
- [Returning devices, and the sessions before a run](earlier-sessions.md)
- [The promise checker](checker.md)
- [The load generator of cluster mode](cluster-generator.md)
- [Real bytes on an emulated network](bytes-mode.md)
- [NAT in the lab](nat-lab.md)
- [Seeded fault schedules](fault-schedules.md)
- [Faults on real processes](faults.md)
- [The search for a server without trackers, and the last delays in it](sequential-search.md)
- [Comparing the checker with each promise](checker-review.md)
- [Eviction, manifests, full servers and reverse lookups under faults](remaining-limits.md)
- [Checking that holdings outlast silence](retention-check.md)
- [Tests that failed now and then](intermittent-tests.md)
- [An independent check of the failover protocol](failover-check.md)
- [A review of lease windows, times to return and traversal](windows-and-traversal-review.md)
- [Viewers per tracker core](tracker-speed.md)
- [Running on many machines](scale.md)
- [The baseline commit](baseline.md)
- [What release 0.1 measured](release-results.md)
- [The duration of `.ci/run` on two cores](test-duration.md)
