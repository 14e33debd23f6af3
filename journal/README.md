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

## Bugs

- [K10: late accusers do not ban](bugs/K10.md)
- [K11: a stall made the viewer count later pieces as late](bugs/K11.md)
- [K19: viewers without a lease ban a peer](bugs/K19.md)
- [K24: a viewer can starve after more than 64 servers have answered 429](bugs/K24.md)
- [K33: short terms never free a slot](bugs/K33.md)
- [K9: a running viewer kept its cache and map version under a new peer id](bugs/K9.md)
- [clients-1: the SDK drops the path of the account service's URL](bugs/clients-1.md)
- [core-1: holdings reports put trackers in a restart loop](bugs/core-1.md)
- [core-10: lists named a peer behind NAT over TCP](bugs/core-10.md)
- [core-11: NO_SOURCE beside a free window](bugs/core-11.md)
- [core-12: traversal off listed a peer behind NAT](bugs/core-12.md)
- [core-2: NO_SOURCE beside an idle server](bugs/core-2.md)
- [core-3: random loss causes false overload](bugs/core-3.md)
- [core-4: false retries cause false overload](bugs/core-4.md)
- [core-5: a new leader forgets an accuser](bugs/core-5.md)
- [core-6: a copier made the leader throw](bugs/core-6.md)
- [core-7: oversized records overloaded trackers](bugs/core-7.md)
- [core-8: an urgent request got a dead server](bugs/core-8.md)
- [core-9: status showed live servers as down](bugs/core-9.md)
- [downlink-near-slot-rate: pieces are late on a downlink just below the slot rate](bugs/downlink-near-slot-rate.md)
- [guards-2: a copier made the leader throw](bugs/guards-2.md)
- [guards-6: one viewer kept a peer unlisted](bugs/guards-6.md)
- [history-1: a tracker that clients cannot reach keeps small shards](bugs/history-1.md)
- [lease-renewals: valid renewals were refused](bugs/lease-renewals.md)
- [maps-1: adding one PID crashed a tracker with open update streams](bugs/maps-1.md)
- [maps-10: a nested prefix in a feed inverted an ISP's costs](bugs/maps-10.md)
- [maps-12: `map import` dropped all rows after an unbalanced quote](bugs/maps-12.md)
- [maps-13: `map import` read one table with two decimal separators](bugs/maps-13.md)
- [maps-14: `--max-groups` counted nested prefixes twice](bugs/maps-14.md)
- [maps-15: failing JSON patches were published, and a valid one was refused](bugs/maps-15.md)
- [maps-20: a patch within the PID limit was refused](bugs/maps-20.md)
- [maps-5: a small JSON patch to a large PID blocked every push](bugs/maps-5.md)
- [maps-7: one large cost made repairs name the failing server again](bugs/maps-7.md)
- [maps-8: valid costs overflowed the score](bugs/maps-8.md)
- [restore-7: viewers stayed with a shard that a restore had removed](bugs/restore-7.md)
- [swarm-10: at 128 kbit/s, no piece arrived](bugs/swarm-10.md)
- [swarm-11: the search had other rates than documented](bugs/swarm-11.md)
- [swarm-2: a viewer whose uploads resumed on a fallback shard fell silent](bugs/swarm-2.md)
- [swarm-6: a slow first piece excused a slow peer](bugs/swarm-6.md)
- [swarm-7: three slow servers hid a fast one](bugs/swarm-7.md)
- [swarm-9: copies made the playing title late](bugs/swarm-9.md)
- [viewer-1: at a round trip of 1 s, no byte arrived](bugs/viewer-1.md)
- [viewer-10: a seek during a search excluded servers](bugs/viewer-10.md)
- [viewer-11: an idle viewer kept a removed key](bugs/viewer-11.md)
- [viewer-12: without trackers, short reads never got their piece](bugs/viewer-12.md)
- [viewer-13: one failure stopped a searching viewer's descriptor requests](bugs/viewer-13.md)
- [viewer-14: each resumed transfer kept a whole piece of memory](bugs/viewer-14.md)
- [viewer-15: closing a channel did not end a read that waited for a pass](bugs/viewer-15.md)
- [viewer-16: the gateway refused its own IPv6 URL](bugs/viewer-16.md)
- [viewer-2: the gateway froze a response when the downlink slowed](bugs/viewer-2.md)
- [viewer-4: playback resumed up to 40 s after the account service](bugs/viewer-4.md)
- [viewer-5: without trackers, small pieces arrived at a third of their bitrate](bugs/viewer-5.md)
- [viewer-6: a viewer kept every manifest until its heap was full](bugs/viewer-6.md)
- [viewer-7: a starved reader got no second slot on a long path](bugs/viewer-7.md)
- [viewer-8: an interrupt during the start deleted the intact cache](bugs/viewer-8.md)
- [viewer-9: a title with larger pieces shrank the cache](bugs/viewer-9.md)
