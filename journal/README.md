# Journal

One file for each design decision: the problem, every option with its numbers, and the wrong guesses. An entry describes the system when it was written.

## Selection and cost

- [Matching viewers to peers in a moving swarm](matching.md)
- [Closing the gap to half the baseline's cost](turn-taking.md)
- [Selling slot time](slot-time.md)
- [Keeping windows under delay](window-delay.md)
- [No hold for a viewer that was provably offline](restart-hold.md)
- [Fetching early, and out of order](early-fetching.md)
- [A fair baseline, and a true bound](sticky-baseline.md)
- [Random workloads](random-workloads.md)
- [The unit of a score](cost-scale.md)
- [Locality codes](locality-codes.md)
- [Viewers that start in the same second](lockstep.md)
- [Slots: the source owns them, and lends them to shards as budgets](slots.md)
- [Slots that another shard needs](slots-across-shards.md)
- [Slot prices, in place of one owner for a peer's slots](slot-prices.md)
- [Slot time for a lease that is too small, and retention by bitrate](slot-shortfalls.md)
- [Erasure-coded caches](coded-caches.md)
- [What a cache keeps](retention.md)
- [Cached titles without a heartbeat each](dormant-peers.md)
- [Copies inside an ISP](isp-copies.md)
- [Wrong lists and wrong blame](wrong-lists.md)
- [Sharding: by title, with hot titles split by location](sharding.md)
- [The replicated state is a key-value table; only the leader has an index](shard-state.md)
- [Reachability: classification, ranking and rendezvous](reachability.md)
- [Relays inside the ISP](relays.md)
- [The off switch and the rollout](rollout.md)
- [Savings reports, sharing modes and diagnosis](reports.md)
- [Cached copies of a split title](title-moves.md)
- [The transport between peers: QUIC or WebRTC data channels](peer-transport.md)
- [Uploads and the household's other traffic](yielding.md)

## Stability and replication

- [Stability: what clients send when trackers do not answer](stability.md)
- [Scoring stability](stability-gate.md)
- [Overload of the whole process](overload.md)
- [Pacing in place of saturation detection](pacing.md)
- [Times to return, given before the overload](return-times.md)
- [Admission by measured saturation](admission.md)
- [Detecting saturation: the second controller and its corrections](saturation-detector.md)
- [Why admitted viewers are not refused](shedding-members.md)
- [Placement by zone and load](placement.md)
- [Recovery without an operator](fencing.md)
- [A stable failover](failover.md)
- [Why three trackers missed every failover target](failover-headroom.md)
- [One thread for each port](serving-thread.md)
- [Where a serving thread's time goes](serving-time.md)
- [Which tracker answered, and slow commits](leader-attribution.md)
- [One capacity rule for moves and successors](capacity-rule.md)
- [Warm starts](warm-start.md)
- [The burst after a long outage](recovery-burst.md)
- [Fewer exchanges, against the stability gate](fewer-exchanges.md)
- [Hints in place of polling](hints.md)
- [JRaft behind a narrow interface](replication.md)
- [Restarting a replica whose disk cannot be trusted](replication-recovery.md)
- [CPU for each committed entry](replication-speed.md)
- [One sync for a tracker, and few wake-ups](group-commit.md)
- [The control plane of 30 trackers, and moves after a failure](large-clusters.md)
- [Races in a follower's catch-up](catch-up-races.md)
- [The control plane](control-plane.md)
- [Founding a cluster explicitly](explicit-founding.md)
- [Requiring the write headers](write-headers.md)
- [One rule for the files outside the log](file-copies.md)
- [One budget for a tracker's heap](heap-budget.md)
- [What cannot be reported or imported after lost writes](lost-writes-limits.md)
- [What a tracker may do with a stored layout](stored-layouts.md)
- [Absorbing a slow second](brief-overloads.md)
- [The cipher, and the rest of a serving thread outside the shard](datagram-cipher.md)
- [Placing titles by demand](demand-balancing.md)
- [A queue in front of the socket](hidden-queue.md)
- [Retries that do not multiply the load](late-trackers.md)
- [More threads for a busy shard](offloading.md)
- [What a tracker spends outside its serving threads](replication-cost.md)
- [A shard's time on `homes`](search-time.md)
- [Trackers on starved machines](starved-trackers.md)
- [Fewer exchanges behind home routers](woken-links.md)
- [Followers' downloads under load](followers-downloads.md)
- [Followers' copies of the policy](policy-copies.md)
- [Counting a repeated viewing report once](report-deduplication.md)
- [The gaps of a savings report](report-gaps.md)
- [Promises that the manual had lost, and its contradictions](restated-promises.md)
- [The runbook's procedures at the planned sizes](runbook-at-full-size.md)
- [Restoring loosened checks](restored-checks.md)

## Viewers and servers

- [The account service's CPU for a join](join-cost.md)
- [Protecting the 4 s deadline at the viewer](deadline.md)
- [Scheduling real players' reads](read-scheduling.md)
- [Viewers whose own link is the bottleneck](slow-downlinks.md)
- [One policy for running transfers](transfer-policy.md)
- [Titles that stay on an origin](origins.md)
- [The viewer's logic in JavaScript](portable-agent.md)
- [Browsers as peers](browser.md)
- [Starving beside a free slot](server-search.md)
- [A state directory that changes under the viewer](viewer-state.md)
- [Keeping a peer id without an account database](viewer-identity.md)
- [Checking stored pieces without hashing every upload](piece-integrity.md)
- [The path of a piece: uploads, downloads and readers](byte-path.md)
- [HLS and DASH titles](adaptive-streaming.md)
- [Verifying and delivering less than a piece](blocks.md)
- [A server's memory, its scans, and threads that die](content-directory.md)
- [The SDK on Java 17 without JVM options](sdk-java-17.md)
- [Review of the source and viewer logic](protocol-review.md)
- [Which requests of a player go through Sowatch](browser-routing.md)
- [Resolving an origin's references as players do](player-urls.md)
- [Every read gets a transfer](read-admission.md)

## Interfaces and operation

- [Transport, encoding and authentication](transport.md)
- [Replying from the address that was asked](wildcard-replies.md)
- [A login, subjects in peer ids, and revocations](login.md)
- [The web gateway, signals and browsers' classes](web-gateway.md)
- [A grant for each title](title-grants.md)
- [Binding passes and tickets to content](pass-binding.md)
- [Withdrawal, restore, and a catalogue of 40,000 titles](title-lifecycle.md)
- [Backup and restore](restore.md)
- [Diverged histories: detect, report, and let the operator decide](diverged-histories.md)
- [What a follower does with writes that the trackers lack](follower-copies.md)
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
- [Reading the manual as a newcomer](manual-review.md)
- [Revocations on the paths of withdrawals](revocation-paths.md)
- [Origins in the signed record](signed-origins.md)
- [What the first fixes of release 0.5.0 cost the trackers](cost-of-0.5-fixes.md)

## Measurement

- [The simulator](simulator.md)
- [Returning devices, and the sessions before a run](earlier-sessions.md)
- [The promise checker](checker.md)
- [The load generator of cluster mode](cluster-generator.md)
- [Protocol viewers](protocol-viewers.md)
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
- [The redesigned tracker, measured as a whole](tracker-redesign.md)
- [A shard's state in flat tables](flat-tables.md)
- [Running on many machines](scale.md)
- [A network device that drops replies](send-throttle.md)
- [The load tests, run by a model that did not write the pacing](load-retest.md)
- [Moves that saturate a network](busy-moves.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [The baseline commit](baseline.md)
- [What release 0.1 measured](release-results.md)
- [Tracker performance before the runs with 2M viewers](earlier-performance.md)
- [The duration of `.ci/run` on two cores](test-duration.md)
- [Checking admin writes under faults](admin-write-check.md)
- [A review of the last round's changes to checks and documents](last-round-review.md)
- [An audit after the fixes](closing-audit.md)
- [What the bug fixes cost in tracker CPU](cost-of-fixes.md)
- [One black-box suite](system-tests.md)
- [An audit after explicit founding and the new fetch logic](audit-explicit-founding.md)
- [A review of the checks that changed with explicit founding](replaced-checks-review.md)
- [An audit of hints, relays and the shared log](audit-hints-and-relays.md)
- [An audit of the login and the rollout](audit-login-and-rollout.md)
- [The audit of release 0.4.0](final-audit.md)
- [Testing diverged histories](testing-diverged-histories.md)
- [Testing founding, rollbacks and the upgrade](testing-founding-and-upgrade.md)
- [Testing verified blocks](testing-blocks.md)
- [Testing relays and the restart hold](testing-relays.md)
- [Testing origins](testing-origins.md)
- [Testing a launch by the docs](testing-launch.md)
- [Testing the inputs of a launch](testing-inputs.md)
- [Testing the browser package](testing-browsers.md)
- [A model test of the shard](shard-model-test.md)
- [Testing the clients and connectors for 0.5](testing-clients-0.5.md)
- [Testing the tracker's core, replication and storage](testing-core-0.5.md)
- [Testing the operator's tools](testing-operations-0.5.md)
- [Testing the fixes of logins, revocations and confirmations](testing-access-fixes.md)
- [Testing the browser package's fixes](testing-browser-fixes.md)
- [Testing the fixes of title records, origins and imports](testing-catalogue-fixes.md)
- [Testing the fixes of file copies, backups and failover](testing-file-copy-fixes.md)
- [Testing the fixes of `publish`](testing-publish-fixes.md)
- [Testing the fixes of the shard, the trackers' heap and sources' uploads](testing-shard-fixes.md)
- [Testing the fixes of founding, recovery and membership](testing-control-fixes.md)
- [Testing the viewer's fixes for 0.5](testing-viewer-fixes.md)
- [`homes` with 2M viewers on twelve trackers](homes-at-full-size.md)
- [An audit of the work on speed](audit-speed-work.md)
- [92c502a9 against the work on `homes`, with 500,000 viewers](speed-comparison.md)
- [An audit of the trackers' core, the upgrade and restores](audit-core-and-upgrade.md)
- [Testing the clients after the speed work](testing-clients-after-speed-work.md)
- [Testing the limits after the work on speed](testing-limits-after-speed-work.md)
- [Testing the fixes of the admin API's load and of the heap](testing-admin-and-heap-fixes.md)
- [Testing the copies of the policy, the JWKS limit and the reserved ids](testing-history-fixes.md)
- [Testing the fixes to the operator's tools](testing-operator-fixes.md)
- [Testing the fixes of pages, moves and the queue detector](testing-page-and-move-fixes.md)
- [Testing the fixes of the trackers' replication](testing-replication-fixes.md)
- [Testing the fixes of the reports](testing-report-fixes.md)
- [Testing the fixes for tracker outages, blocked UDP and viewers' disks](testing-outage-and-disk-fixes.md)
- [Testing the fix of retired-quorum](testing-retired-quorum-fixes.md)

## Bugs

### Open

- [mutual-retirement: two clusters remain after both sides of a partition have removed each other](bugs/mutual-retirement.md)
- [outage-retry-rate: an outage of the trackers raises the clients' send rate by over half](bugs/outage-retry-rate.md)
- [queued-overload: behind a queue of seconds, a lasting overload leaves requests unanswered](bugs/queued-overload.md)
- [slow-handshake: two browsers whose handshake is slow share nothing](bugs/slow-handshake.md)
- [slow-retransmission: a lost heartbeat reaches its leader only after 1.8 s](bugs/slow-retransmission.md)
- [starved-survivor: after a zone's loss, a starved tracker replies late](bugs/starved-survivor.md)
- [reply-policer: a policer outside the machine that drops replies causes a lasting collapse](bugs/reply-policer.md)
- [drill-policy: a server from a test cluster turns production's peers off](bugs/drill-policy.md)
- [released-viewer-withdrawal: a viewer of release 0.4.0 with an invalid token missed a withdrawal](bugs/released-viewer-withdrawal.md)
- [browser-redirects: a page follows an origin's redirect to any host](bugs/browser-redirects.md)
- [forced-recovery-loss: `node recover` loses what only the lost trackers had](bugs/forced-recovery-loss.md)
- [leftover-writes: trackers that still run after a restore acknowledge writes that are then dropped](bugs/leftover-writes.md)
- [lost-policy: a restore or a rollback loses writes to the policy and the maps, and turns peers on](bugs/lost-policy.md)
- [memory-rollback: a rollback of trackers with their memory lets a lost request overwrite later writes](bugs/memory-rollback.md)
- [reused-id-holdings: a peer is listed for content that it lacks](bugs/reused-id-holdings.md)
- [small-origin-files: one subtitle segment costs hundreds of requests to the origin](bugs/small-origin-files.md)
- [stored-query: a published URL's query reaches backups, viewers and an error message](bugs/stored-query.md)
- [subject-hash: peer ids link a user's devices, and confirm a guessed `sub`](bugs/subject-hash.md)
- [uncopied-write: a write that only the trackers have is lost with all their disks](bugs/uncopied-write.md)
- [unknown-follower: a follower that the control group has never heard is not named](bugs/unknown-follower.md)
- [alto-16: a trusted Ed25519 client certificate gets 401](bugs/alto-16.md)
- [browser-return: browsers that regain the trackers at the same moment exceed the send rate](bugs/browser-return.md)
- [K12: a restart beside a dead voter stops the group](bugs/K12.md)
- [K13: a death after a fencing stops the group](bugs/K13.md)
- [K22: an account service without trackers issues passes for a withdrawn title](bugs/K22.md)
- [K24: a viewer can starve after more than 64 servers have answered 429](bugs/K24.md)
- [K25: servers and titles are lost to viewers during a tracker outage](bugs/K25.md)
- [K26: at the onset of an overload, some needs get no reply within 3 s](bugs/K26.md)
- [limit-probe: a probe of a packet limit loses datagrams for a round or two](bugs/limit-probe.md)
- [K27: a large failover expires live sources, and a zone's loss overloads a survivor](bugs/K27.md)
- [K29: pieces are late at round trips of 200 ms and more](bugs/K29.md)
- [K30: close followers take their pieces from servers](bugs/K30.md)
- [load-3: real CPU saturation takes goodput to 0 (K18)](bugs/load-3.md)
- [local-subnets: viewers behind one public address connect locally only by multicast](bugs/local-subnets.md)
- [paths-1: comparisons disturbed small pieces on a downlink near the bitrate](bugs/paths-1.md)
- [player-5: a second viewing evicts pieces ahead of the reader](bugs/player-5.md)
- [W1: the demo's timing was made easier](bugs/W1.md)
- [core-1: holdings reports put every tracker in an OutOfMemoryError restart loop](bugs/core-1.md)
- [forked-log: a returning replica keeps the log of a lost history](bugs/forked-log.md)
- [K8: a restore can give lower routing and map versions than clients hold](bugs/K8.md)
- [K19: viewers without a lease banned any peer](bugs/K19.md)
- [pass-reuse: a pass opens another title that has reused its id](bugs/pass-reuse.md)
- [deleted-title-bypass: a page with `url` plays a deleted title from the CDN](bugs/deleted-title-bypass.md)
- [repeated-report: a viewing report whose acknowledgement was lost was counted twice, without a warning](bugs/repeated-report.md)
- [partial-outage: a tracker keeps a shard whose port or replies are blocked](bugs/partial-outage.md)
- [reported-withdrawal: trackers know of a lost withdrawal, and let the title play](bugs/reported-withdrawal.md)
- [peers-5: a tracker that missed an undo ends the playback of an available title](bugs/peers-5.md)
- [repeated-requests: repetitions keep an account service overloaded after a pause](bugs/repeated-requests.md)
- [runbook-4: after a restore, a name goes back to the title that it replaced](bugs/runbook-4.md)
- [second-format: a second format in a subdirectory is not published](bugs/second-format.md)
- [returned-revocation: a returning server revokes a user again after an acknowledged undo](bugs/returned-revocation.md)

### Fixed

- [watermark-orphan-race: another tracker's start deleted the directory that one was opening](bugs/watermark-orphan-race.md)
- [announced-family: a server's restart without trackers removed it from IPv6 descriptors](bugs/announced-family.md)
- [announcement-source: a host with several addresses announced the wrong one](bugs/announcement-source.md)
- [load-probe-threads: a tracker outage made an account service probe a whole idle fleet](bugs/load-probe-threads.md)
- [subtitle-overlap: an origin's limit on concurrent requests doubled a subtitle's wait](bugs/subtitle-overlap.md)
- [survivor-follows-retired: a survivor that restarts adopts the table of the trackers that it retired](bugs/survivor-follows-retired.md)
- [drill-on-removed-address: a drill on a removed tracker's machine blocks production's admin writes](bugs/drill-on-removed-address.md)
- [entry-changes: an open player got another rendition's segments after the page joined again](bugs/entry-changes.md)
- [foreign-watermark: one tracker's watermark vouches for another's old disk](bugs/foreign-watermark.md)
- [forged-policy-reports: a server's credential exhausts the trackers' heap](bugs/forged-policy-reports.md)
- [gateway-udp-ready: a web gateway whose datagrams are dropped passes `/readyz`](bugs/gateway-udp-ready.md)
- [occasional-redirect: a player that was redirected only once played on after a withdrawal](bugs/occasional-redirect.md)
- [pass-exhausts-ids: a server's keys stop all publications for good](bugs/pass-exhausts-ids.md)
- [policy-download-collapse: after a restore, followers' copies of the policy block admin writes](bugs/policy-download-collapse.md)
- [readers-exhaust-heap: slow readers of the map ended a tracker](bugs/readers-exhaust-heap.md)
- [refused-report-repeated: a report in a refused exchange counted twice](bugs/refused-report-repeated.md)
- [refused-servers: a tracker's loss or added shards made a shard refuse servers](bugs/refused-servers.md)
- [removed-lease-measures: an upgrade broke queries, and changed the cross-ISP share of earlier days](bugs/removed-lease-measures.md)
- [repair-damaged-header: a full server never repairs a title file whose first block is damaged](bugs/repair-damaged-header.md)
- [replaced-title-degrades: `status` exits with 3 for a day after a lost title has been replaced](bugs/replaced-title-degrades.md)
- [report-exhausts-heap: a long savings report ended its tracker](bugs/report-exhausts-heap.md)
- [retired-quorum: trackers that `node recover` has retired take the cluster back](bugs/retired-quorum.md)
- [return-needs-cdn: a bypassed player could not return to healthy servers once the CDN was down](bugs/return-needs-cdn.md)
- [slow-token-stays-starting: a page stayed in `starting` after a first token that took over 20 s](bugs/slow-token-stays-starting.md)
- [status-after-remove: `status` fails for good once a removed tracker has stopped](bugs/status-after-remove.md)
- [superseded-lost-write: the wrong one of two lost policy writes applies](bugs/superseded-lost-write.md)
- [superseded-slow-report: the status page never showed a report that took over a minute](bugs/superseded-slow-report.md)
- [unlimited-refused-reports: reports with a withdrawn title's pass had no rate limit](bugs/unlimited-refused-reports.md)
- [watermark-lock-race: a tracker runs without watermarks if another starts at the same time](bugs/watermark-lock-race.md)
- [late-https: a playing viewer turns to HTTPS only after 10 to 23 s](bugs/late-https.md)
- [hung-cache-write: a hung disk halved the playback rate](bugs/hung-cache-write.md)
- [relays-2: a stale `offered-until` skipped the restart hold](bugs/relays-2.md)
- [outage-3: a dead pooled connection blocked descriptors for 20 s](bugs/outage-3.md)
- [catalogue-download-collapse: after a restore, the followers' downloads never finished](bugs/catalogue-download-collapse.md)
- [drained-peer-ids: a page without storage used up its user's new peer ids](bugs/drained-peer-ids.md)
- [entry-suffix: a player got a rendition's playlist in place of the master playlist](bugs/entry-suffix.md)
- [expiry-refusal: a pass that expired in an outage disabled the fallback](bugs/expiry-refusal.md)
- [explain-replaced-title: `explain` missed a viewer of a replaced title](bugs/explain-replaced-title.md)
- [false-stalls: smooth playback was reported as stalls](bugs/false-stalls.md)
- [gateway-key-missing: with the documented files, a gateway never starts](bugs/gateway-key-missing.md)
- [gateway-old-urls: after a restore on other addresses, gateways reach no tracker and say that they are ready](bugs/gateway-old-urls.md)
- [hidden-quorum-refusals: the status page showed 0% refused without a quorum](bugs/hidden-quorum-refusals.md)
- [hung-peer-threads: a paused tracker made another run out of threads](bugs/hung-peer-threads.md)
- [idle-peer-not-moved: a peer without a demand stayed in the shard from before a split](bugs/idle-peer-not-moved.md)
- [inflated-cross-isp: a change of leader inflated the cross-ISP share](bugs/inflated-cross-isp.md)
- [isolated-exchange-url: a viewer without UDP stayed with a tracker that was cut off](bugs/isolated-exchange-url.md)
- [isolated-gateway: a page stays on a gateway that reaches no tracker](bugs/isolated-gateway.md)
- [isolated-shard-policy: `peers off` succeeds while a cut-off shard keeps assigning peers](bugs/isolated-shard-policy.md)
- [large-frame-stall: one large message stalls all of a tracker's replication](bugs/large-frame-stall.md)
- [map-reserve-starves-shards: shards lost half of their heap to map versions that did not exist](bugs/map-reserve-starves-shards.md)
- [masked-server-alerts: a cut-off shard silences the alerts for dead servers and unplayable titles](bugs/masked-server-alerts.md)
- [mixed-seeds-init: `cluster init` denies a restore that it has made, on seeds of two releases](bugs/mixed-seeds-init.md)
- [needless-served-marks: locating titles wrote to the catalogue](bugs/needless-served-marks.md)
- [noisy-viewer-count: three viewers showed as 0 to 11](bugs/noisy-viewer-count.md)
- [origin-no-wake: a viewer on an origin woke no dormant peer](bugs/origin-no-wake.md)
- [origin-viewer-not-moved: a viewer on an origin stayed in the shard from before a split](bugs/origin-viewer-not-moved.md)
- [page-wording: messages on the pages named no cause, or were out of view](bugs/page-wording.md)
- [pinned-split-merged: the balancer undid an operator's split](bugs/pinned-split-merged.md)
- [printed-commands: the commands that `cluster up` printed failed when pasted](bugs/printed-commands.md)
- [read-only-content: under the shipped unit, a server with the documented directory never copies or deletes](bugs/read-only-content.md)
- [redirected-bypass: a page that was bypassed during playback plays on after a withdrawal](bugs/redirected-bypass.md)
- [redirected-start: a player that started from a redirecting origin played on after a withdrawal](bugs/redirected-start.md)
- [refused-foreign-source: a refused instance failed another source in its player](bugs/refused-foreign-source.md)
- [relabeled-savings: a new label or a second job in Prometheus counted bytes again](bugs/relabeled-savings.md)
- [renamed-isp-switch: `peers off --isp` ends when the map renames that ISP](bugs/renamed-isp-switch.md)
- [repeated-read-wait: a wait of 22 s was reported as a startup of 2 s](bugs/repeated-read-wait.md)
- [restore-hides-down-servers: after a restore, `status` exits with 0 while a title's only server is down](bugs/restore-hides-down-servers.md)
- [retired-id-silent: `status` is ready with one replica in each group, beside trackers that never join](bugs/retired-id-silent.md)
- [server-delay-overload: a delay on the servers' path made idle trackers pace every viewer](bugs/server-delay-overload.md)
- [server-titles-heap: many shards with the planned fleet exhausted the heap](bugs/server-titles-heap.md)
- [slow-first-token: a page refuses a valid user whose first token takes over 5 s](bugs/slow-first-token.md)
- [stale-savings-table: the savings table stayed under other options](bugs/stale-savings-table.md)
- [unnamed-scrape-gap: a report within an outage of Prometheus had 0 bytes and no gap](bugs/unnamed-scrape-gap.md)
- [untrusted-account-certificate: after every documented step, no page uses Sowatch](bugs/untrusted-account-certificate.md)
- [whole-period-gap: a long report called its whole period a gap](bugs/whole-period-gap.md)
- [withdrawal-backlog: a withdrawal waited behind the changes of a whole library](bugs/withdrawal-backlog.md)
- [withdrawn-bytes: the report lacked the last bytes of a withdrawn or deleted title](bugs/withdrawn-bytes.md)
- [snapshot-change-timeout: a snapshot that takes over a minute never arrives](bugs/snapshot-change-timeout.md)
- [bypass-mixes-encodes: a page gets a new encode's segments under the old playlist](bugs/bypass-mixes-encodes.md)
- [damaged-identity: a tracker does not start if both of its identity files are damaged](bugs/damaged-identity.md)
- [emptied-shard: a shard whose three trackers return from a lost history is emptied](bugs/emptied-shard.md)
- [lost-undo: a restore revoked a user again, silently](bugs/lost-undo.md)
- [repair-needs-second-copy: a server that has filled its disk never replaces a damaged title](bugs/repair-needs-second-copy.md)
- [reserved-seed: a seed joins a leftover tracker during `cluster init`](bugs/reserved-seed.md)
- [tracker-clock: a tracker whose clock is ahead refuses every viewer and reports ready](bugs/tracker-clock.md)
- [jwks-refetch-rate: one user's tokens could open the outage grace for everyone](bugs/jwks-refetch-rate.md)
- [expired-servers: a shard that has not heard its servers says that there is no source](bugs/expired-servers.md)
- [saturated-shard: the home of a split title refuses thousands of exchanges a second](bugs/saturated-shard.md)
- [outage-return: after a long outage of all trackers, viewers return to peers about 10 s too late for the gate](bugs/outage-return.md)
- [K15: an overload outlasts the faults of some loaded schedules](bugs/K15.md)
- [slow-heartbeat: with a long election timeout, a healthy cluster marks its copies as stale](bugs/slow-heartbeat.md)
- [ambiguous-title-urls: attaching the next title changes the segments of the current one](bugs/ambiguous-title-urls.md)
- [colon-in-reference: `publish URL` refuses a segment whose name has a time of day](bugs/colon-in-reference.md)
- [endless-throttled-read: `publish URL` never ends if one file keeps getting status 503](bugs/endless-throttled-read.md)
- [former-instance-after-restore: after a restore, a running account service was named as unconfirmed](bugs/former-instance-after-restore.md)
- [move-hides-servers: after a move, descriptors omit a title's server during an outage](bugs/move-hides-servers.md)
- [native-playback: with Shaka's `preferNativeHls`, no byte is verified and a withdrawn title plays](bugs/native-playback.md)
- [partly-required-query: segments that the published query selects are confirmed if the playlists require that query](bugs/partly-required-query.md)
- [prefixed-retry-url: a page's request filter breaks Shaka's retries](bugs/prefixed-retry-url.md)
- [probe-cancels-upload: an upload over a slow link ends with "the tracker has stopped answering"](bugs/probe-cancels-upload.md)
- [redirected-last-segment: a DASH title behind a signing redirect loses its last segment](bugs/redirected-last-segment.md)
- [removal-leaves-one-zone: a removal ends with every copy in one zone](bugs/removal-leaves-one-zone.md)
- [repeated-revocation-sequence: a lost undo ended a later revocation](bugs/repeated-revocation-sequence.md)
- [share-cut-refuses-joins: a large map, or the upgrade, closed a shard to viewers](bugs/share-cut-refuses-joins.md)
- [silent-tracker-stalls-copies: after a restore, a hung tracker takes hours to remove](bugs/silent-tracker-stalls-copies.md)
- [slow-cache-write: a slow disk was treated as a hung one](bugs/slow-cache-write.md)
- [small-heap-catalogue: trackers of 512 MiB refuse the planned 40,000 titles](bugs/small-heap-catalogue.md)
- [stalled-report: `import --title` stops the report that it waits for](bugs/stalled-report.md)
- [stateless-account-unconfirmed: an account service with a read-only state directory never confirmed](bugs/stateless-account-unconfirmed.md)
- [table-fetch-timeout: a tracker on a slow link never gets the control table](bugs/table-fetch-timeout.md)
- [text-file-refused: a typed key and TTML after a long comment are taken for error messages](bugs/text-file-refused.md)
- [unchecked-playlist-structure: damaged playlists are published, and valid ones are refused](bugs/unchecked-playlist-structure.md)
- [unreachable-shard-location: one cut link between trackers keeps new titles from starting](bugs/unreachable-shard-location.md)
- [accepted-typos: commands succeed on an operator's mistake](bugs/accepted-typos.md)
- [access-token-type: tokens of the type `application/at+jwt` were rejected](bugs/access-token-type.md)
- [active-without-playback: the player page says "Sowatch is active" beside a frozen video](bugs/active-without-playback.md)
- [adopted-discarded-file: the file that an import or a discard keeps is deleted 30 s later](bugs/adopted-discarded-file.md)
- [backup-no-failover: one tracker's full or failed disk fails every backup](bugs/backup-no-failover.md)
- [backup-upstream-secret: `backup` says that a file with credentials has no keys](bugs/backup-upstream-secret.md)
- [blocked-seek: a seek waited for the rest of another channel's piece](bugs/blocked-seek.md)
- [cached-corrupt-response: a page reads a rejected response from its HTTP cache again and again](bugs/cached-corrupt-response.md)
- [cached-withdrawal: a browser keeps a 410 after `--undo`](bugs/cached-withdrawal.md)
- [copy-lock-livelock: servers that share a directory restart each other's copy](bugs/copy-lock-livelock.md)
- [corrupt-origin-wins-search: a changed origin keeps a viewer from its intact mirror](bugs/corrupt-origin-wins-search.md)
- [dead-jwks-connection: one silent connection looked like an outage of the identity provider](bugs/dead-jwks-connection.md)
- [dead-origin-connections: after a change of network, playback waits for each dead connection to the origin in turn](bugs/dead-origin-connections.md)
- [dead-server-connection: a title failed to open after a change of network](bugs/dead-server-connection.md)
- [deposed-confirmation: a control leader without a quorum keeps confirming its catalogue](bugs/deposed-confirmation.md)
- [discarded-as-media: a damaged `.discarded` file is published as video](bugs/discarded-as-media.md)
- [diverged-manifests: `diverged-ID` lacks the manifests of titles on origins](bugs/diverged-manifests.md)
- [dormant-blocks-joins: idle shards refused every viewer after a zone's loss](bugs/dormant-blocks-joins.md)
- [dormant-relay-lost: a new leader wakes no dormant peer for a relayed path](bugs/dormant-relay-lost.md)
- [doubling-refuses-joins: `shard grow` closed a filling shard to viewers](bugs/doubling-refuses-joins.md)
- [dropped-origin-signatures: a renewal drops valid signatures](bugs/dropped-origin-signatures.md)
- [early-import-end: an import ends while followers are still reporting](bugs/early-import-end.md)
- [echoed-private-query: a private query reaches viewers and backups through the playlists](bugs/echoed-private-query.md)
- [endpoint-count-lost: an endpoint with one slot got two leases after a failover](bugs/endpoint-count-lost.md)
- [entry-playlist-query: a rendition that is named by the master playlist's path and a query is dropped](bugs/entry-playlist-query.md)
- [eviction-abort-error: a page gets an uncaught error when its storage is cleared](bugs/eviction-abort-error.md)
- [expired-token-revocation: an expired token hid a revocation](bugs/expired-token-revocation.md)
- [foreign-follower-id: one server could confirm a withdrawal for another](bugs/foreign-follower-id.md)
- [full-disk-start: the first start on a full disk exits](bugs/full-disk-start.md)
- [import-drops-origins: an import adopts a title without its origins](bugs/import-drops-origins.md)
- [init-ignores-timeout: `cluster init --timeout 10` waits for 30 minutes](bugs/init-ignores-timeout.md)
- [large-token: a token with 600 titles got 431](bugs/large-token.md)
- [legacy-follower-conflict: a follower of dc6fd203 makes an import drop a title](bugs/legacy-follower-conflict.md)
- [legacy-undo-conflict: an import refuses the lost undo of a withdrawal from before the upgrade](bugs/legacy-undo-conflict.md)
- [login-hides-withdrawal: a page with an expired token plays a withdrawn title](bugs/login-hides-withdrawal.md)
- [lost-history-maps: a tracker without a leader can take maps of a lost history](bugs/lost-history-maps.md)
- [lost-map-history: replacing disks in turn loses every earlier map version](bugs/lost-map-history.md)
- [lost-move: a restore reverts a move to another origin, and nothing reports it](bugs/lost-move.md)
- [manifest-responses-heap: one viewer's requests for manifests end a server](bugs/manifest-responses-heap.md)
- [masked-withdrawal-alert: one cut-off tracker silenced the alert for an unconfirmed withdrawal](bugs/masked-withdrawal-alert.md)
- [metadata-full-disk: one tracker's full disk fails every `publish URL`](bugs/metadata-full-disk.md)
- [metadata-no-failover: one tracker's failed disk stops titles on origins](bugs/metadata-no-failover.md)
- [missed-growth: a tracker that was down during `shard grow` refuses the cluster's shard count](bugs/missed-growth.md)
- [missing-segment-hang: one missing segment on an origin stalls a page for good](bugs/missing-segment-hang.md)
- [moved-subject-key: undoing one revocation released another revoked user](bugs/moved-subject-key.md)
- [nested-absolute-reference: an absolute reference below a `BaseURL` names other segments](bugs/nested-absolute-reference.md)
- [ninth-reporter: followers that had a lost deletion were named as lacking it](bugs/ninth-reporter.md)
- [no-path-exclusion: one viewer kept a healthy peer out of all lists](bugs/no-path-exclusion.md)
- [omitted-leases: `status` leaves a slow tracker's leases out of its sum](bugs/omitted-leases.md)
- [origin-connection-limit: a viewer stalls on an origin that limits concurrent requests](bugs/origin-connection-limit.md)
- [origin-fault-limit: faults of mirrored titles hide a title without any source](bugs/origin-fault-limit.md)
- [origin-hides-servers: descriptors omit the healthy server of a title with an origin](bugs/origin-hides-servers.md)
- [origin-starves-copies: an unreachable origin stops a server's other copies](bugs/origin-starves-copies.md)
- [orphaned-cache: a new peer id left cache files uncounted](bugs/orphaned-cache.md)
- [overridden-loader: with hls.js's `cmcd`, no byte is verified and a withdrawn title plays](bugs/overridden-loader.md)
- [overwritten-file: a server uploads another title's bytes until its next scan](bugs/overwritten-file.md)
- [placeholder-with-query: Shaka with CMCD fails without `url`](bugs/placeholder-with-query.md)
- [playlist-number-formats: playlists that players accept are refused for a number's form](bugs/playlist-number-formats.md)
- [plus-for-space: an S3 URL with `+` for a space gets 404](bugs/plus-for-space.md)
- [poll-responses-heap: one revocation exhausted the heap with 3,000 servers](bugs/poll-responses-heap.md)
- [readable-cache: other local users could read cached titles' keys](bugs/readable-cache.md)
- [recovery-on-removed-tracker: `node recover` on a removed tracker discards the real survivor's data](bugs/recovery-on-removed-tracker.md)
- [redirected-playlist-files: a redirected playlist is published with an earlier version's segments](bugs/redirected-playlist-files.md)
- [relay-allowance-reset: reconnecting restores a relay's allowances](bugs/relay-allowance-reset.md)
- [relay-quota: a relay forwards several times its upload quota](bugs/relay-quota.md)
- [relay-shared-endpoint: one list request deposed every leader of a shard](bugs/relay-shared-endpoint.md)
- [relay-slots-lowered: a lower relay_slot_count never bound](bugs/relay-slots-lowered.md)
- [relay-suspension-lost: a change of leader ended a relay's suspension](bugs/relay-suspension-lost.md)
- [relay-window-offset: a relay's window missed its source's after one late heartbeat](bugs/relay-window-offset.md)
- [reload-changes-profile: reloading a second tab changes its peer id and cache](bugs/reload-changes-profile.md)
- [removal-loses-manifests: replacing the trackers loses the manifests of titles on origins](bugs/removal-loses-manifests.md)
- [removed-tracker-locates: a removed tracker says that titles have no server](bugs/removed-tracker-locates.md)
- [repeated-removal-404: a repeated removal from a policy set is refused although it took effect](bugs/repeated-removal-404.md)
- [replaced-host-supersedes: a replaced host that boots quarantines its replacement's replicas](bugs/replaced-host-supersedes.md)
- [replayed-split: a repeated split overwrites a later one after a replacement](bugs/replayed-split.md)
- [restarted-reads: repeated reads with a short timeout never left a silent server](bugs/restarted-reads.md)
- [restored-block-hashes: a restore silently drops the block hashes of titles on origins](bugs/restored-block-hashes.md)
- [retained-map-versions: fifteen cost patches exhausted the heap](bugs/retained-map-versions.md)
- [retention-by-name: after a wrong clock, each backup deletes the previous one](bugs/retention-by-name.md)
- [reused-player: the next title in the same player plays the first one again](bugs/reused-player.md)
- [reused-push-id: a map push with old headers and another body has no effect](bugs/reused-push-id.md)
- [revocation-fallback: revocations had one path, and withdrawals four](bugs/revocation-fallback.md)
- [revocation-outlasts-undo: a viewer without trackers stayed refused after an undo](bugs/revocation-outlasts-undo.md)
- [revoked-user-tickets: a server honored a revoked user's tickets](bugs/revoked-user-tickets.md)
- [server-only-withdrawal: a page that reaches only a server plays a withdrawn title from its cache](bugs/server-only-withdrawal.md)
- [session-after-pagehide: following a link gives the next page another peer id and cache](bugs/session-after-pagehide.md)
- [shaka-key-request: Shaka cannot play AES-128 titles without `url`](bugs/shaka-key-request.md)
- [shared-follower-id: one account service confirmed for another with its host name](bugs/shared-follower-id.md)
- [silent-origin: an origin that drops packets is never reported](bugs/silent-origin.md)
- [slow-segment-server: an HLS viewer stayed on a server below its bitrate](bugs/slow-segment-server.md)
- [stale-grant-resumes-playback: a stale grant overrules a current tracker's refusal](bugs/stale-grant-resumes-playback.md)
- [stale-member-list: a removed tracker makes servers and account services forget the cluster](bugs/stale-member-list.md)
- [stale-origins: a returning tracker sets descriptors back to a retired origin](bugs/stale-origins.md)
- [stalled-move-limit: two groups without a quorum stop the repair of all others](bugs/stalled-move-limit.md)
- [starved-playback: reads of one rendition kept another from any transfer](bugs/starved-playback.md)
- [sticky-origin-refusal: one past 403 from an origin disables the fallback](bugs/sticky-origin-refusal.md)
- [stored-content-encoding: `Content-Encoding: aws-chunked` is taken for a compression](bugs/stored-content-encoding.md)
- [stored-upstream-url: after an upgrade, `map show` prints the token in an ALTO server's URL](bugs/stored-upstream-url.md)
- [subdirectory-url: `url` in `hls/` or `dash/` gives the wrong playlist, or unverified segments](bugs/subdirectory-url.md)
- [symmetric-pair-lost: a new leader lists the failed pairs of a holder behind a symmetric NAT](bugs/symmetric-pair-lost.md)
- [throttled-publish: a title cannot be published from an origin with a rate limit](bugs/throttled-publish.md)
- [ticket-reveals-cache: one ticket lists a peer's viewing history](bugs/ticket-reveals-cache.md)
- [title-count-heap: a large catalogue ended every tracker for good](bugs/title-count-heap.md)
- [title-id-probing: a join cost ten times the CPU after many deletions or a restore](bugs/title-id-probing.md)
- [token-drops-query: a title whose query selects its file never plays with `origin_signing`](bugs/token-drops-query.md)
- [token-thumbprint: tokens with `x5t#S256` were rejected](bugs/token-thumbprint.md)
- [tree-holders-down: after a zone's loss, some titles cannot be published](bugs/tree-holders-down.md)
- [truncated-playlist: `publish` confirms half of a playlist as the whole title](bugs/truncated-playlist.md)
- [unawaited-block-hashes: replacing disks in turn loses block hashes](bugs/unawaited-block-hashes.md)
- [uncounted-pieces: some cached pieces had no event](bugs/uncounted-pieces.md)
- [underscore-host: an origin with an underscore in its name is refused](bugs/underscore-host.md)
- [undo-serves-predecessor: after a withdrawal, a replacement and an undo, viewers get the old edition](bugs/undo-serves-predecessor.md)
- [unescaped-url-characters: URLs and redirects that browsers follow are refused](bugs/unescaped-url-characters.md)
- [unknown-key-method: keys of `AES-256` or `SAMPLE-AES-CENC` are refused](bugs/unknown-key-method.md)
- [unlisted-withdrawal: `title list` shows a title as available that followers have withdrawn](bugs/unlisted-withdrawal.md)
- [unreported-origin-fault: browsers never report a faulty origin](bugs/unreported-origin-fault.md)
- [unsigned-origin-check: one 503 makes a healthy origin faulty for good](bugs/unsigned-origin-check.md)
- [unstarted-voter: a move beside a replica that cannot start never ends, and prevents its repair](bugs/unstarted-voter.md)
- [unstored-confirmation: a follower confirmed a withdrawal that it had not stored](bugs/unstored-confirmation.md)
- [unsupported-jwk: an unparsable key or an empty JWKS kept removed keys valid](bugs/unsupported-jwk.md)
- [unverified-origin-successor: the only playable edition is deleted for a successor on a faulty origin](bugs/unverified-origin-successor.md)
- [variantless-master: a master playlist without a variant gets a parser's error](bugs/variantless-master.md)
- [withdrawn-name-leak: a request without a login learned the names of withdrawn titles](bugs/withdrawn-name-leak.md)
- [truncated-backup: `cluster init --from` confirms a restore that dropped manifests](bugs/truncated-backup.md)
- [published-page: `publish URL` confirms a sign-in page as the film](bugs/published-page.md)
- [slow-commit-retries: after slow commits, viewers take over 3 s to find a successor](bugs/slow-commit-retries.md)
- [launch-inputs: small misreadings of the launch's files and settings](bugs/launch-inputs.md)
- [restarted-snapshot: a slow follower's snapshot downloads never finish under overload](bugs/restarted-snapshot.md)
- [blocked-refetch: a piece that was evicted before its turn was not fetched again](bugs/blocked-refetch.md)
- [unreported-withdrawal: a withdrawal was confirmed without a follower that had just started](bugs/unreported-withdrawal.md)
- [origins-5: a file that its only query selects is published as another file](bugs/origins-5.md)
- [K18: overload control was not tried against real CPU saturation](bugs/K18.md)
- [W2: needs without a reply counted as explicit overload](bugs/W2.md)
- [watch-2: another shard assigns a failed pair again](bugs/watch-2.md)
- [unmapped-peers: `disable-peers` for every ISP left peers on outside the map](bugs/unmapped-peers.md)
- [revived-report: a restore brings back a report that the operator has discarded](bugs/revived-report.md)
- [relays-1: one broken relay made a viewer drop a healthy source](bugs/relays-1.md)
- [repeated-growth: the shards' shares exceed the heap after `shard grow`](bugs/repeated-growth.md)
- [waiting-control: `status` reports ready while an emptied control group waits](bugs/waiting-control.md)
- [late-reply: a leader's late reply sent the next heartbeats to its successor](bugs/late-reply.md)
- [cold-restart: a rolling restart gave load to trackers that had not compiled their code](bugs/cold-restart.md)
- [access-1: a server whose content directory is gone stays listed and ready](bugs/access-1.md)
- [access-2: a server that listens on a wildcard copies from another ISP](bugs/access-2.md)
- [access-3: a server with another ring's access keys reports ready](bugs/access-3.md)
- [access-4: after one run as another user, `publish --each` stops after its first batch](bugs/access-4.md)
- [access-5: a restarted server reports a title that it had found damaged](bugs/access-5.md)
- [access-6: the file of an interrupted copy stays, and blocks later copies](bugs/access-6.md)
- [access-7: `publish` omits playlists that do not end in `.m3u8`](bugs/access-7.md)
- [access-8: the first viewer of a reused name gets "deleted"](bugs/access-8.md)
- [access-9: a title with an unreadable sector stays reported](bugs/access-9.md)
- [access-10: an address without a port, an empty path and other bad values are accepted](bugs/access-10.md)
- [access-11: directories that an earlier release published are refused](bugs/access-11.md)
- [admin-addresses: only the first address of a tracker's host name was used](bugs/admin-addresses.md)
- [advice-deletes: an import advises deleting a live title](bugs/advice-deletes.md)
- [alto-1: `map import` dropped rows of a pipe](bugs/alto-1.md)
- [alto-2: `map import` dropped rows with another separator](bugs/alto-2.md)
- [alto-3: a commented cost row was applied](bugs/alto-3.md)
- [alto-4: AS numbers with thousands separators were truncated](bugs/alto-4.md)
- [alto-5: a nested address range lost its AS](bugs/alto-5.md)
- [alto-6: a follower quoted one resource's tag for another](bugs/alto-6.md)
- [alto-7: a streamed prefix move was held back forever](bugs/alto-7.md)
- [alto-8: a stream of keep-alives was never replaced by polling](bugs/alto-8.md)
- [alto-9: a follower ignored a changed directory](bugs/alto-9.md)
- [alto-10: a follower quoted a stale network tag](bugs/alto-10.md)
- [alto-11: in a rolling upgrade, a resumed follower overwrote an acknowledged push](bugs/alto-11.md)
- [alto-12: slow downloads crashed a tracker whose map has feeds](bugs/alto-12.md)
- [alto-13: `map diff` failed after a restore](bugs/alto-13.md)
- [alto-14: `follow --stop` accepted a misspelled ISP](bugs/alto-14.md)
- [alto-15: following stopped while the control leader could not send maps](bugs/alto-15.md)
- [alto-stream-credential: an ALTO update stream outlasted its credential](bugs/alto-stream-credential.md)
- [answers-1: an upstream with an invalid stream was never polled](bugs/answers-1.md)
- [answers-2: a new stream of keep-alives ended polling](bugs/answers-2.md)
- [answers-3: a feed made all costs inside an ISP equal](bugs/answers-3.md)
- [answers-4: following stopped while the control leader reached a minority](bugs/answers-4.md)
- [answers-5: a smaller map collapsed a split](bugs/answers-5.md)
- [answers-6: a cost of a PID that the same push removes was dropped](bugs/answers-6.md)
- [answers-7: trackers were ready with advertised addresses that nobody can use](bugs/answers-7.md)
- [answers-8: slow backups exhausted the heap](bugs/answers-8.md)
- [answers-9: a running server never registers with a new cluster on overlapping addresses](bugs/answers-9.md)
- [audit-1: a withdrawal that only stale trackers report does not stop cached playback](bugs/audit-1.md)
- [batch-conflict: one conflict leaves a batch's later titles without files](bugs/batch-conflict.md)
- [bitrate-peak: a fast first piece kept a viewer on one slot through a bitrate peak](bugs/bitrate-peak.md)
- [blocked-port: a local cluster can listen on a port that browsers refuse](bugs/blocked-port.md)
- [blocks-1: a server keeps serving another title's tree](bugs/blocks-1.md)
- [blocks-2: late block hashes hide a corrupt peer](bugs/blocks-2.md)
- [cache-1: a second viewing evicted each piece as soon as it was played](bugs/cache-1.md)
- [cache-2: a lower limit evicted the whole cache](bugs/cache-2.md)
- [cache-3: a small disk stops prefetching for two readers](bugs/cache-3.md)
- [cache-4: a lasting write error drained the cache](bugs/cache-4.md)
- [cached-manifests: manifests did not count toward the cache limit](bugs/cached-manifests.md)
- [catalog-1: a renewal by root made a secret unreadable for its service](bugs/catalog-1.md)
- [catalog-3: a title file with an unreadable header is neither repaired nor removed](bugs/catalog-3.md)
- [catalog-4: a truncated title file is never copied again](bugs/catalog-4.md)
- [catalog-5: swapping the directory of a credential changes the TLS key at the next start](bugs/catalog-5.md)
- [catalog-6: root's umask hides a published title from its server](bugs/catalog-6.md)
- [catalog-7: a paused server blocks a copy in a shared directory](bugs/catalog-7.md)
- [catalog-8: a `master.m3u` beside an MPD was left out](bugs/catalog-8.md)
- [catalog-9: `keys generate` replaced a dangling link](bugs/catalog-9.md)
- [catalog-10: one hung file stops the hashing of all others](bugs/catalog-10.md)
- [catalog-11: four hung files stop all copying after a restart](bugs/catalog-11.md)
- [catalog-12: a renewal dropped access by an ACL](bugs/catalog-12.md)
- [catalog-13: an undo removed a title's cached servers](bugs/catalog-13.md)
- [catalogue-1: a resumed tracker ran abandoned writes, which deleted a later title](bugs/catalogue-1.md)
- [catalogue-2: `publish` exited with 0 and registered nothing](bugs/catalogue-2.md)
- [catalogue-3: `publish --each` skips a title whose key or playlist kept its length](bugs/catalogue-3.md)
- [catalogue-4: the account service keeps a name's previous title](bugs/catalogue-4.md)
- [catalogue-5: an interrupted `publish --replace` deletes the name's only playable title](bugs/catalogue-5.md)
- [catalogue-6: an empty tracker made every title "not in the catalogue"](bugs/catalogue-6.md)
- [catalogue-7: parallel copies fill a server's disk with partial files](bugs/catalogue-7.md)
- [catalogue-8: a server reports any `ID.title` as the catalogue's title](bugs/catalogue-8.md)
- [catalogue-9: `publish` overwrites another cluster's title file that was copied without its time](bugs/catalogue-9.md)
- [catalogue-10: `publish --each` publishes a part of a library that has unreadable files](bugs/catalogue-10.md)
- [catalogue-12: a withdrawn title keeps playing while its shard is cut off from the control group](bugs/catalogue-12.md)
- [catalogue-13: a flipped bit in a manifest is neither detected, repaired nor deleted](bugs/catalogue-13.md)
- [catalogue-14: while a server restarts, a name goes back to the title that it replaced](bugs/catalogue-14.md)
- [catalogue-15: a server carries a deletion to another cluster that has the same keys](bugs/catalogue-15.md)
- [catalogue-16: after a brief unmount, a server treats intact titles as damaged](bugs/catalogue-16.md)
- [catalogue-17: during a tracker outage, viewers of a replaced title cannot renew their pass](bugs/catalogue-17.md)
- [clients-1: the SDK dropped the path of the account service's URL](bugs/clients-1.md)
- [clock-ahead: a server with a wrong clock refuses every viewer and reports ready](bugs/clock-ahead.md)
- [close-waits-for-account: `Viewer.close` waits for a silent account service](bugs/close-waits-for-account.md)
- [control-1: emptied founders found a second cluster](bugs/control-1.md)
- [control-2: one DELETE request deleted two titles](bugs/control-2.md)
- [control-3: one flipped bit in `control-table.gz` dropped a write](bugs/control-3.md)
- [control-4: a tracker on a new address is never found](bugs/control-4.md)
- [control-5: removing all three trackers of a group deadlocks](bugs/control-5.md)
- [control-6: a tracker that cannot connect to the control leader serves a frozen copy](bugs/control-6.md)
- [control-7: a cut-off or empty tracker answered from its stale copy](bugs/control-7.md)
- [control-8: added shards wait for a dead founder](bugs/control-8.md)
- [control-9: rebuilds wait for a tracker with a full disk](bugs/control-9.md)
- [control-12: a tracker whose disk hangs stays a ready voter](bugs/control-12.md)
- [core-2: NO_SOURCE beside a server with idle slots](bugs/core-2.md)
- [core-3: random loss made idle trackers refuse joins and pace viewers](bugs/core-3.md)
- [core-4: twelve viewers' false retries caused false overload](bugs/core-4.md)
- [core-5: a new leader forgot an acknowledged report of corruption](bugs/core-5.md)
- [core-6: a copier's heartbeat made the leader throw](bugs/core-6.md)
- [core-7: oversized records overloaded trackers](bugs/core-7.md)
- [core-8: an urgent request got a dead server](bugs/core-8.md)
- [core-9: status showed live servers as down](bugs/core-9.md)
- [core-10: renewed lists named a peer behind NAT over TCP](bugs/core-10.md)
- [core-11: NO_SOURCE although a free window fits](bugs/core-11.md)
- [core-12: traversal off listed a peer behind NAT](bugs/core-12.md)
- [credentials-cors: a page that sets `withCredentials` cannot load from `watch`](bugs/credentials-cors.md)
- [decayed-successor: a replaced title expires although its successor is corrupt on disk](bugs/decayed-successor.md)
- [decimal-duration: a thumbnail track with `duration="12.5"` gets its title refused](bugs/decimal-duration.md)
- [decomposed-name: a title with decomposed accents is not found by its typed name](bugs/decomposed-name.md)
- [delivery-1: `publish` omits whole renditions of an HLS title](bugs/delivery-1.md)
- [delivery-2: a server that cannot poll the catalogue serves a withdrawn title](bugs/delivery-2.md)
- [delivery-3: a removed key still yields a server's TLS key](bugs/delivery-3.md)
- [delivery-5: a drill's deletion reaches production when both have the default `cluster_id`](bugs/delivery-5.md)
- [delivery-6: after a rotation and a restore, `--undo` and `publish` cannot revive a title](bugs/delivery-6.md)
- [delivery-7: the account service's withdrawal probe fails open, and calls a live name withdrawn](bugs/delivery-7.md)
- [delivery-8: a returned older title replaced a newer one](bugs/delivery-8.md)
- [disks-1: members that restart forget a frozen tracker](bugs/disks-1.md)
- [disks-2: a backup with many titles for each name cannot be restored](bugs/disks-2.md)
- [diverged-names: a diverged name gives the wrong title, or none](bugs/diverged-names.md)
- [downlink-near-slot-rate: pieces were late on a downlink just below the slot rate](bugs/downlink-near-slot-rate.md)
- [duplicate-node-id: a second process with a running tracker's id joins the cluster](bugs/duplicate-node-id.md)
- [early-drain: `node drain` says "drained" after a missed poll](bugs/early-drain.md)
- [empty-forwarded-hop: an empty element in a forwarded header hides the viewer's address](bugs/empty-forwarded-hop.md)
- [equivalent-guard: a late registration under an equivalent name undoes a deletion](bugs/equivalent-guard.md)
- [failed-pairs: later failures displace an unexpired failed pair](bugs/failed-pairs.md)
- [feeds-1: an outage of all admin listeners made every tracker unready](bugs/feeds-1.md)
- [feeds-2: a refused second process forms a quorum after a pause of the first](bugs/feeds-2.md)
- [feeds-3: `map diff` compared with the wrong version](bugs/feeds-3.md)
- [feeds-4: a stalled directory request delayed a healthy update stream](bugs/feeds-4.md)
- [feeds-5: a stream of keep-alives ended polling if it was refused first](bugs/feeds-5.md)
- [feeds-6: a listener with client certificates refused some host names and ciphers](bugs/feeds-6.md)
- [feeds-7: `map import` refused valid title rows, and still misread three inputs](bugs/feeds-7.md)
- [field-1: an `Error` during the start leaves a tracker half started](bugs/field-1.md)
- [field-2: an IPv6-only viewer could not start](bugs/field-2.md)
- [field-3: losing the first of two account services stopped all playback](bugs/field-3.md)
- [field-4: no secured role started with a `noexec` temporary directory](bugs/field-4.md)
- [field-5: `publish` refuses valid HLS playlists](bugs/field-5.md)
- [field-6: references in DASH descriptors are neither published nor refused](bugs/field-6.md)
- [field-7: a dead tracker's host name blocks the others' restart](bugs/field-7.md)
- [field-8: a server copies from another ISP beside an idle server in its own PID](bugs/field-8.md)
- [final-1: two publications after a restore erase a returned withdrawal](bugs/final-1.md)
- [final-2: a returned withdrawal misses an intermediate title](bugs/final-2.md)
- [foreign-file: `catalogue import FILE` takes the file of another cluster](bugs/foreign-file.md)
- [fork-1: a merge gives a title an id under which its servers have no file](bugs/fork-1.md)
- [fork-2: a merge and the first cluster's `shard grow` wait for each other](bugs/fork-2.md)
- [fork-3: a deletion before a merge leaves a renumbered title's other id](bugs/fork-3.md)
- [fork-4: the removal of an emptied founder keeps two foundings apart](bugs/fork-4.md)
- [fork-5: a merge leaves a pinned split on a replaced id](bugs/fork-5.md)
- [slow-pre-vote: no new leader while the surviving disks are slow](bugs/slow-pre-vote.md)
- [old-fork: a fork of the control table is not detected after 16 terms](bugs/old-fork.md)
- [first-revocation-poll: a new account service granted a revoked subject](bugs/first-revocation-poll.md)
- [forked-shard-log: replicas of two histories serve one shard](bugs/forked-shard-log.md)
- [founding-1: a second founding's maps replace the first's](bugs/founding-1.md)
- [founding-2: leftover trackers acknowledge writes beside a restored cluster](bugs/founding-2.md)
- [founding-3: a second founding that calls its seeds stops all writes](bugs/founding-3.md)
- [founding-4: a merge lowers the routing version](bugs/founding-4.md)
- [founding-5: a merge drops a replaced title's retention](bugs/founding-5.md)
- [guards-2: a copier that turned to HTTPS made the leader throw](bugs/guards-2.md)
- [guards-3: the runbook's certificate renewal stops every tracker](bugs/guards-3.md)
- [guards-4: a renewed credential changes a server's TLS key at its next restart](bugs/guards-4.md)
- [guards-5: a source accepts its previous ticket key without a time limit](bugs/guards-5.md)
- [guards-6: one viewer kept a healthy peer out of everyone's lists](bugs/guards-6.md)
- [guards-9: one viewer's retransmission loop got a healthy tracker declared unreachable](bugs/guards-9.md)
- [history-1: a small tracker that clients cannot reach kept its shards, and dormant peers made a healthy one lose them](bugs/history-1.md)
- [history-2: after a repeated restore, the next restore loses later titles and undoes withdrawals](bugs/history-2.md)
- [history-3: followers drop their withdrawals when an outdated one reaches empty trackers first](bugs/history-3.md)
- [history-4: after a rollback, replaced names lost their current title](bugs/history-4.md)
- [history-5: writes-5 remained with `publish --each`](bugs/history-5.md)
- [history-6: returned records undo a `publish` of the backup's own content](bugs/history-6.md)
- [history-7: `publish --replace` after a restore erased a withdrawal that was returned later](bugs/history-7.md)
- [history-8: a drill's deletion destroys a file of a production cluster that was itself restored](bugs/history-8.md)
- [history-9: after a restore, a replaced title is never deleted](bugs/history-9.md)
- [https-outage: HTTPS viewers hide a tracker that gets no datagrams](bugs/https-outage.md)
- [hung-successor: one hung file keeps all replaced titles of a server from expiring](bugs/hung-successor.md)
- [ids-1: a server's visit to a second cluster stops production's title](bugs/ids-1.md)
- [ids-2: the restore after a reused id brings back older content](bugs/ids-2.md)
- [ids-3: a second reuse of ids loses a withdrawal and the files](bugs/ids-3.md)
- [ids-5: a hung file of a renumbered title stops a server's copies and deletions](bugs/ids-5.md)
- [ids-6: one unreadable file leaves other renumbered titles without a server](bugs/ids-6.md)
- [ids-7: a deletion leaves a renumbered title's original file](bugs/ids-7.md)
- [ids-8: an MPD in `dash/` beside a lone media playlist was not published](bugs/ids-8.md)
- [impossible-titles: an impossible title name or id looks like a tracker outage](bugs/impossible-titles.md)
- [incomplete-backup: `backup` succeeds without a manifest that no tracker has](bugs/incomplete-backup.md)
- [K1: a removal and an emptied disk lose an acknowledged map](bugs/K1.md)
- [K2: a forgotten vote can give one term two leaders](bugs/K2.md)
- [K3: a forced recovery replaces a newer copy, and a sole survivor's old disk leads](bugs/K3.md)
- [K5: unexplained violations in runs with a lagging generator](bugs/K5.md)
- [K7: rolled-back or empty trackers can reuse a title id](bugs/K7.md)
- [K9: a running viewer kept its cache and map version under a new peer id](bugs/K9.md)
- [K10: late accusers did not ban a corrupt peer](bugs/K10.md)
- [K11: a stall made the viewer count later pieces as late](bugs/K11.md)
- [K14: a tracker of release 0.1 throws on newer kinds of shard record](bugs/K14.md)
- [K16: a QUIC transfer could wait without end](bugs/K16.md)
- [K17: a stalled log read quarantines a leader, and a damaged `identity` stops a start](bugs/K17.md)
- [K20: a stranger behind the same NAT chooses where a viewer sends handshakes](bugs/K20.md)
- [K21: the account service has more power than it needs](bugs/K21.md)
- [K23: one client address could take a listener's connections or a server's slots](bugs/K23.md)
- [K28: with drifting clocks, late pieces rose steadily](bugs/K28.md)
- [K31: `mass-return` misses the gate, and a full-size simulation filled its heap](bugs/K31.md)
- [K32: a copy loses its file lock, and republishing hides a withdrawal](bugs/K32.md)
- [K33: terms shorter than a lease never freed a dead viewer's slot](bugs/K33.md)
- [K34: readiness, replication keys and join rates are weaker than they appear](bugs/K34.md)
- [late-old-tracker: a tracker of dc6fd203 writes after the upgrade](bugs/late-old-tracker.md)
- [late-recovery: an abandoned forced recovery runs later](bugs/late-recovery.md)
- [late-shard: one shard with late commits stays on its tracker](bugs/late-shard.md)
- [lease-renewals: valid renewals were refused](bugs/lease-renewals.md)
- [leases-1: a long lease history stopped the previous build's leaders](bugs/leases-1.md)
- [leases-2: accusers whose leases were forgotten never banned](bugs/leases-2.md)
- [leases-3: a restarted tracker that missed an undo ends playback](bugs/leases-3.md)
- [leases-4: a lease archive's padding was read as viewers](bugs/leases-4.md)
- [leases-5: many busy peers hid one with a free window](bugs/leases-5.md)
- [leases-6: disabled dormant peers kept another ISP's from being woken](bugs/leases-6.md)
- [levers-1: `disable-peers` hid other ISPs' peers](bugs/levers-1.md)
- [levers-2: `status` without a quorum shows healthy servers as down](bugs/levers-2.md)
- [levers-3: a lost server keeps the PID of an earlier map](bugs/levers-3.md)
- [levers-4: a replacement drops a pinned split](bugs/levers-4.md)
- [linked-secret: `keys remove` replaced a symbolic link, and left the key in its target](bugs/linked-secret.md)
- [lists-1: NO_SOURCE beside a server whose idle slots another shard held](bugs/lists-1.md)
- [lists-2: a new leader renewed leases beyond a lower limit](bugs/lists-2.md)
- [lists-3: lists cycled through seven unreachable servers](bugs/lists-3.md)
- [lists-4: an outage of all servers makes healthy trackers count as unreachable](bugs/lists-4.md)
- [lists-5: a slow disk causes endless transfers](bugs/lists-5.md)
- [lists-6: a leader behind a slow link keeps its shards](bugs/lists-6.md)
- [lists-7: NO_SOURCE although a peer's free window fits](bugs/lists-7.md)
- [lists-8: a change of leader ended a peer's backoff](bugs/lists-8.md)
- [load-1: a lagging generator made the checker report silence that did not happen](bugs/load-1.md)
- [load-2: a run with random faults passed although it never recovered](bugs/load-2.md)
- [log-1: a pinned split collapses when PIDs that a later map added are removed](bugs/log-1.md)
- [log-2: a new control leader trusted a new stream of keep-alives](bugs/log-2.md)
- [lost-first-map: a rollback to before the first map leaves viewers without lists](bugs/lost-first-map.md)
- [lost-title-withdrawal: the withdrawal of a title that only followers have does not last](bugs/lost-title-withdrawal.md)
- [maps-1: adding one PID crashed a tracker with open update streams](bugs/maps-1.md)
- [maps-2: a paused control leader rolled followed maps back](bugs/maps-2.md)
- [maps-3: a restore silently ended following](bugs/maps-3.md)
- [maps-4: a repeated request_id took effect twice](bugs/maps-4.md)
- [maps-5: a small JSON patch to a large PID blocked every push](bugs/maps-5.md)
- [maps-6: a followed feed starved the operator's pushes](bugs/maps-6.md)
- [maps-7: one large cost made repairs name the failing server again](bugs/maps-7.md)
- [maps-8: valid costs overflowed the score](bugs/maps-8.md)
- [maps-9: one tracker's full disk failed every push](bugs/maps-9.md)
- [maps-10: a nested prefix in a feed inverted an ISP's costs](bugs/maps-10.md)
- [maps-11: `push --as-version` skipped two checks](bugs/maps-11.md)
- [maps-12: `map import` dropped all rows after an unbalanced quote](bugs/maps-12.md)
- [maps-13: `map import` read one table with two decimal separators](bugs/maps-13.md)
- [maps-14: `--max-groups` counted nested prefixes twice](bugs/maps-14.md)
- [maps-15: failing JSON patches were published, and a valid one was refused](bugs/maps-15.md)
- [maps-16: a resumed tracker published an abandoned push again](bugs/maps-16.md)
- [maps-17: a resumed tracker reversed an acknowledged `--undo`](bugs/maps-17.md)
- [maps-18: concurrent exports of an earlier version crashed a tracker](bugs/maps-18.md)
- [maps-19: a corrupt map file on a running tracker was not fetched again](bugs/maps-19.md)
- [maps-20: a patch within the PID limit was refused](bugs/maps-20.md)
- [maps-21: following stopped while the control leader could not store the map](bugs/maps-21.md)
- [maps-22: a new PID collapsed a pinned split](bugs/maps-22.md)
- [members-1: a rebuild stays on a nearly full tracker](bugs/members-1.md)
- [members-2: a seed tracker on a new address stays out](bugs/members-2.md)
- [members-3: one failed link blocks `node remove`](bugs/members-3.md)
- [members-4: `map push` blocks on a tracker whose disk hangs](bugs/members-4.md)
- [members-5: a tracker with a hung disk keeps its shards](bugs/members-5.md)
- [members-6: no tracker is ready after a recovery that lost the latest map](bugs/members-6.md)
- [merge-1: an interrupted merge reorders writes](bugs/merge-1.md)
- [merge-2: a removed tracker takes over a new cluster](bugs/merge-2.md)
- [merge-3: a registration aborts an interrupted merge](bugs/merge-3.md)
- [merge-4: a patch during a merge discards the second founding's map](bugs/merge-4.md)
- [mixed-1: a newer backup's restore withdraws an old tracker's later title](bugs/mixed-1.md)
- [mixed-2: a restored cluster's backup forgets the order of an old tracker's title](bugs/mixed-2.md)
- [mixed-3: a viewer of a reused id ignores the withdrawal of its republished name](bugs/mixed-3.md)
- [mixed-4: two more renewals locked a service out of its secret](bugs/mixed-4.md)
- [mixed-jars: an archive extracted over dc6fd203 runs a mix of both releases](bugs/mixed-jars.md)
- [moves-1: a link slower than the ping timeout blocks `node drain`](bugs/moves-1.md)
- [moves-2: reads during a merge lack the second founding's writes](bugs/moves-2.md)
- [moves-3: a write during a merge aborts it for good](bugs/moves-3.md)
- [open-1: a server that restarts while a title opens is not asked again](bugs/open-1.md)
- [open-2: a proxy's 404 hid the second account service](bugs/open-2.md)
- [open-3: an old proxy's 404 overruled a moved account service's stale descriptor](bugs/open-3.md)
- [open-4: retired servers hid a withdrawal from a cut-off account service](bugs/open-4.md)
- [open-5: a survivor without a quorum kept a server from the restored trackers](bugs/open-5.md)
- [open-6: replacing the directory of a credential changed the TLS key](bugs/open-6.md)
- [open-7: a withdrawal did not end a slow download of the manifest](bugs/open-7.md)
- [open-8: a stale account service kept renewing a credential under a removed key](bugs/open-8.md)
- [open-9: an account service that restarted during an outage forgot the omitted servers](bugs/open-9.md)
- [operator-1: failing JSON patches erased prefixes or a row of costs](bugs/operator-1.md)
- [operator-2: `map import` still dropped rows after a quote, and read `1,250` as 1](bugs/operator-2.md)
- [operator-3: a restore soon after a key rotation loses titles and undoes withdrawals](bugs/operator-3.md)
- [operator-4: a cost patch after renaming 10,000 PIDs crashed two trackers](bugs/operator-4.md)
- [operator-5: concurrent map patches were refused](bugs/operator-5.md)
- [ops-1: `policy traversal` and `policy copy-budget` refused `--undo`](bugs/ops-1.md)
- [ops-2: a running server never found trackers that were restored at other admin URLs](bugs/ops-2.md)
- [other-cluster-leftovers: leftover trackers stop a new cluster that has another `cluster_id`](bugs/other-cluster-leftovers.md)
- [origins-1: segments that differ only in their queries were published as one file](bugs/origins-1.md)
- [origins-2: a redirected playlist was published with the files beside its old URL](bugs/origins-2.md)
- [origins-3: `status` kept failing after a changed origin's title was replaced](bugs/origins-3.md)
- [origins-4: a playlist without its extension was published as a video file](bugs/origins-4.md)
- [outage-1: a stale account service kept viewers from a current one](bugs/outage-1.md)
- [outage-2: a stale account service refused a title whose withdrawal was undone](bugs/outage-2.md)
- [outage-4: the JVM's address cache delayed playback after the account service moved](bugs/outage-4.md)
- [outage-5: servers' pauses lengthened the wait for a dead server](bugs/outage-5.md)
- [outage-6: descriptors lost live servers while the trackers received no datagrams](bugs/outage-6.md)
- [pace-1: small pieces were paced above a slow downlink's rate](bugs/pace-1.md)
- [operator-input: service-variables, empty-asn, event-order and no-break-space](bugs/operator-input.md)
- [pace-2: slow start on a long path counted as starvation](bugs/pace-2.md)
- [pace-3: a player that measures from the first byte overestimated a slow downlink](bugs/pace-3.md)
- [pace-4: without trackers, readers of small pieces stayed on one slot](bugs/pace-4.md)
- [paths-2: on a downlink below the bitrate, comparisons discarded healthy peers](bugs/paths-2.md)
- [paths-3: a longer route with jitter stopped uploads without a bound](bugs/paths-3.md)
- [paths-4: a viewer floods its tracker when the only server is dead](bugs/paths-4.md)
- [paused-download: the simulator never finished a download that completed during a pause](bugs/paused-download.md)
- [paused-first-byte: after a pause, a viewer waited as long for a dead server](bugs/paused-first-byte.md)
- [paused-returns: paused followers block the others' returned records](bugs/paused-returns.md)
- [peers-1: a server that polls only a stale tracker serves a withdrawn title](bugs/peers-1.md)
- [peers-2: a restart forgets a withdrawal that a server learned without the catalogue](bugs/peers-2.md)
- [peers-3: a server with a rejected credential misses an undo](bugs/peers-3.md)
- [peers-4: viewers in one home lost their local path after the fix of K20](bugs/peers-4.md)
- [peers-6: one accuser banned a peer during an upgrade](bugs/peers-6.md)
- [pem-trailing-blanks: a listener refuses a certificate whose lines end in spaces](bugs/pem-trailing-blanks.md)
- [periodic-task: an exception stops `WakeRelay` or `LeaderClockReader` for good](bugs/periodic-task.md)
- [plain-write-delay: a write without headers that a proxy delays can run after a later one](bugs/plain-write-delay.md)
- [playback-1: after a change of title, a read returned the previous title's bytes](bugs/playback-1.md)
- [playback-2: one seek disabled server comparisons](bugs/playback-2.md)
- [playback-3: with a read timeout below 4 s, no stall counted as late](bugs/playback-3.md)
- [playback-4: a slow downlink fetched its first piece twice](bugs/playback-4.md)
- [playback-5: a title in small pieces starves on a slow peer](bugs/playback-5.md)
- [playback-6: a distant server lost every comparison with a slow peer](bugs/playback-6.md)
- [playback-7: viewers fell below the bitrate on idle servers 600 ms away](bugs/playback-7.md)
- [player-1: a server closed a running manifest download as idle](bugs/player-1.md)
- [player-2: short titles shrank the cache](bugs/player-2.md)
- [player-3: write errors emptied the cache](bugs/player-3.md)
- [player-4: a source kept reporting its former private address](bugs/player-4.md)
- [player-6: a nearly full disk stopped prefetching](bugs/player-6.md)
- [player-7: QUIC's stream limit made a viewer accuse a healthy peer](bugs/player-7.md)
- [probe-1: the withdrawal probe did not ask the only live server](bugs/probe-1.md)
- [probe-2: a renewal failed for a group that gave no access](bugs/probe-2.md)
- [probe-3: the withdrawal probe missed the one server of nine that knew](bugs/probe-3.md)
- [probe-4: after a slow response, a dead pooled connection failed `openTitle`](bugs/probe-4.md)
- [probe-5: a cut-off account service misses an undo if the server that knew the withdrawal dies](bugs/probe-5.md)
- [probe-6: after one restart of the live server, retired ones hid a withdrawal again](bugs/probe-6.md)
- [quorum-1: a forced recovery keeps lost trackers as members](bugs/quorum-1.md)
- [quorum-2: a slow link blocks `node drain`](bugs/quorum-2.md)
- [quorum-3: a disk that stalls at every write is never rebuilt](bugs/quorum-3.md)
- [quorum-4: a restore stops at a tracker whose disk is nearly full](bugs/quorum-4.md)
- [quorum-5: shards added after a recovery keep one replica](bugs/quorum-5.md)
- [quorum-6: a failed link to the only target blocks `node remove`](bugs/quorum-6.md)
- [quorum-7: emptied founders found a second cluster beside a reachable member](bugs/quorum-7.md)
- [record-1: a title does not open beside a server that its descriptor lacks](bugs/record-1.md)
- [records-1: a restore undoes what an earlier release published during an upgrade](bugs/records-1.md)
- [records-2: one hung title file unlists all titles of a server](bugs/records-2.md)
- [records-3: a server that learns of an undo by datagram does not report the title](bugs/records-3.md)
- [records-4: a hung content directory blocks a small server's health routes](bugs/records-4.md)
- [records-5: a backup's publication loses to an earlier deletion that was returned first](bugs/records-5.md)
- [records-6: a revived title lacks its file](bugs/records-6.md)
- [records-7: `publish` cannot repair a title whose header gives a read error](bugs/records-7.md)
- [records-8: a hung sync keeps a server from learning of withdrawals](bugs/records-8.md)
- [recovery-map-version: a forced recovery lowers the map version](bugs/recovery-map-version.md)
- [recovery-skips-group: `node recover` skips a group, and late commands apply](bugs/recovery-skips-group.md)
- [remote-references: `publish` refuses the URLs of key, advertisement and steering servers](bugs/remote-references.md)
- [replication-removed-key: a connection between trackers outlasts its removed key](bugs/replication-removed-key.md)
- [replicator-lock-leak: a leader that cannot read its log never restarts](bugs/replicator-lock-leak.md)
- [restore-1: a forced recovery loses an acknowledged write, or fails permanently](bugs/restore-1.md)
- [restore-2: a publish on empty trackers took a used id and blocked every restore](bugs/restore-2.md)
- [restore-3: a publish that waited during `node recover` reused a title id](bugs/restore-3.md)
- [restore-4: the rolling upgrade lost withdrawals and policy settings](bugs/restore-4.md)
- [restore-5: returned records undid a later withdrawal or deletion](bugs/restore-5.md)
- [restore-6: after a restore on other addresses, running servers never register again](bugs/restore-6.md)
- [restore-7: viewers stayed with a shard that a restore had removed](bugs/restore-7.md)
- [restore-9: `restore` refused a table that was copied during an append](bugs/restore-9.md)
- [restore-disk: a restore does not leave a tracker whose disk has failed](bugs/restore-disk.md)
- [restore-leads: a restore skipped its confirmation, and forgot pinned splits](bugs/restore-leads.md)
- [restore-staged-map: `restore` ignores a committed map that is still staged](bugs/restore-staged-map.md)
- [restore-staging: `restore` deletes a backup in `data_directory/restore`](bugs/restore-staging.md)
- [retained-1: a restore loses an undo if both releases then replaced the title](bugs/retained-1.md)
- [retained-2: a server with a hung disk does not exit on SIGTERM](bugs/retained-2.md)
- [retained-3: small pieces stalled if no tracker had ever answered](bugs/retained-3.md)
- [retained-4: a restore misorders an old tracker's write that no history has](bugs/retained-4.md)
- [retained-5: two losses misorder an old tracker's publication](bugs/retained-5.md)
- [reuse-1: a 429 to a repeated account request failed the original](bugs/reuse-1.md)
- [reuse-2: a replaced title with a reused id stays outside the catalogue](bugs/reuse-2.md)
- [reuse-3: a viewer of a renumbered title's original id ignores its withdrawal](bugs/reuse-3.md)
- [reuse-4: a second loss without a restore drops the title that kept a reused id](bugs/reuse-4.md)
- [reuse-5: servers revoke each other's copies if file times lag their clocks](bugs/reuse-5.md)
- [reused-inode: recreating the directory of a credential changes the TLS key at the next start](bugs/reused-inode.md)
- [reused-request-id: a write with a used request id gets 200 and has no effect](bugs/reused-request-id.md)
- [runbook-1: a restore revives a replaced title, and shortens its retention](bugs/runbook-1.md)
- [runbook-2: a tracker that missed a key rotation captures its clients](bugs/runbook-2.md)
- [runbook-3: after an undone withdrawal, a name gives the title that it replaced](bugs/runbook-3.md)
- [runbook-5: a replaced title expires while its successor's only server is dead](bugs/runbook-5.md)
- [runbook-6: no server copies a title from a drained server](bugs/runbook-6.md)
- [runbook-7: a change of leader forgot a failed pair](bugs/runbook-7.md)
- [saved-directory: the SDK's example saved an HLS title as a file that no player opens](bugs/saved-directory.md)
- [sdk-1: a manifest download that slowed down was never replaced](bugs/sdk-1.md)
- [sdk-2: no viewer started while the first account service answered 503](bugs/sdk-2.md)
- [sdk-3: a search's requests starved each other on a throttled downlink](bugs/sdk-3.md)
- [sdk-4: with a round trip above 2.8 s, no piece arrived](bugs/sdk-4.md)
- [sdk-5: manifest downloads starved each other on a lossy slow link](bugs/sdk-5.md)
- [self-blocked-term: a re-elected control leader refused writes for 8 s](bugs/self-blocked-term.md)
- [shard-growth-limit: `shard grow 4096` is accepted and cannot be undone](bugs/shard-growth-limit.md)
- [shared-admin-url: one disk counts twice toward a map's majority](bugs/shared-admin-url.md)
- [shared-file: periods or playlists that name one file get a wrong bitrate](bugs/shared-file.md)
- [silent-upstream-stream: an update stream that delivered nothing was never replaced by polling](bugs/silent-upstream-stream.md)
- [slot-count: the status page shows more slots than the servers have](bugs/slot-count.md)
- [slow-copies: a copy or a manifest on a slow path never completes](bugs/slow-copies.md)
- [slow-elections: no election succeeds on slow disks](bugs/slow-elections.md)
- [slow-founding: `cluster init --from` says that nothing was changed after it has restored](bugs/slow-founding.md)
- [splits-1: a change in DNS stops a healthy cluster](bugs/splits-1.md)
- [splits-2: a patch could not copy a cost from a renamed PID](bugs/splits-2.md)
- [splits-3: an upgrade changes a stored version's costs under the same tag](bugs/splits-3.md)
- [splits-4: one ALTO stream made every backup of a large map fail](bugs/splits-4.md)
- [stale-copy: emptied founders continue from a stale copy while a member is down](bugs/stale-copy.md)
- [stale-pacing: the gateway paced cached segments by an old estimate](bugs/stale-pacing.md)
- [stale-rejection: a stale account service's 401 overrules another service](bugs/stale-rejection.md)
- [start-1: a starting tracker answered without its policy or its routes](bugs/start-1.md)
- [state-read-error: a read error at a viewer's start deleted its credential](bugs/state-read-error.md)
- [stored-families: stored locations can lack every server of one address family](bugs/stored-families.md)
- [swarm-1: a renewed and restarted server is useless during a later tracker outage](bugs/swarm-1.md)
- [swarm-2: a viewer whose uploads resumed on a fallback shard fell silent](bugs/swarm-2.md)
- [swarm-6: a slow first piece excused a slow peer](bugs/swarm-6.md)
- [swarm-7: three slow servers hid a fast one](bugs/swarm-7.md)
- [swarm-9: copies made the playing title late](bugs/swarm-9.md)
- [swarm-10: at 128 kbit/s, no piece arrived](bugs/swarm-10.md)
- [swarm-11: the search had other rates than documented](bugs/swarm-11.md)
- [titles-1: a displaced title counts as a successor](bugs/titles-1.md)
- [titles-2: a restore omits the decisions in its backup](bugs/titles-2.md)
- [titles-3: an expiry erases a lost withdrawal](bugs/titles-3.md)
- [titles-4: an undo revives a deleted name's lost title](bugs/titles-4.md)
- [titles-5: a replaced tracker that resumes forms a second quorum](bugs/titles-5.md)
- [titles-6: a forced recovery voids later decisions](bugs/titles-6.md)
- [titles-7: a restore forgets a replaced title's retention](bugs/titles-7.md)
- [tls-key-mismatch: a listener started with the key of another certificate](bugs/tls-key-mismatch.md)
- [trace-1: a crowd stayed in one partition of a fully split title](bugs/trace-1.md)
- [trace-2: `shard grow` made the existing shards refuse joins](bugs/trace-2.md)
- [trace-3: one failed link makes `shard grow` fail](bugs/trace-3.md)
- [trace-4: a map push gets 500 from a tracker that is stopping](bugs/trace-4.md)
- [trace-5: a tracker keeps calling a replaced process](bugs/trace-5.md)
- [trace-6: a mass departure got a healthy tracker declared unreachable](bugs/trace-6.md)
- [trickling-peer: a viewer stays on a trickling peer after its servers have moved](bugs/trickling-peer.md)
- [twin-1: a restore admits a second cluster's title from before the backup](bugs/twin-1.md)
- [twin-2: a return to the original disks drops a renumbered title's withdrawal](bugs/twin-2.md)
- [twin-3: a second cluster's rejected record returns after a loss](bugs/twin-3.md)
- [twin-4: a second cluster's replaced title withdraws production's after a restore](bugs/twin-4.md)
- [twin-5: a second founding accepts writes after contact if its leader was removed from the first](bugs/twin-5.md)
- [two-losses: writes that two restores have lost are not ordered against each other](bugs/two-losses.md)
- [undo-hold-clock: the hold after an undo compared two trackers' clocks](bugs/undo-hold-clock.md)
- [upgrade-window: servers of dc6fd203 are not ready once the trackers are upgraded](bugs/upgrade-window.md)
- [uplink-longer-route: a longer route stopped uploads for up to two hours](bugs/uplink-longer-route.md)
- [url-secret: a refused renewal looked like an outage, and errors quoted the URL's token](bugs/url-secret.md)
- [viewer-1: at a round trip of 1 s, no byte arrived](bugs/viewer-1.md)
- [viewer-2: the gateway froze a response when the downlink slowed](bugs/viewer-2.md)
- [viewer-3: a large manifest never arrived on a slow link from many servers](bugs/viewer-3.md)
- [viewer-4: playback resumed up to 40 s after the account service](bugs/viewer-4.md)
- [viewer-5: without trackers, small pieces arrived at a third of their bitrate](bugs/viewer-5.md)
- [viewer-6: a viewer kept every manifest until its heap was full](bugs/viewer-6.md)
- [viewer-7: a starved reader got no second slot on a long path](bugs/viewer-7.md)
- [viewer-8: an interrupt during the start deleted the intact cache](bugs/viewer-8.md)
- [viewer-9: a title with larger pieces shrank the cache](bugs/viewer-9.md)
- [viewer-10: a seek during a search excluded servers](bugs/viewer-10.md)
- [viewer-11: an idle viewer kept a removed key](bugs/viewer-11.md)
- [viewer-12: without trackers, short reads never got their piece](bugs/viewer-12.md)
- [viewer-13: one failure stopped a searching viewer's descriptor requests](bugs/viewer-13.md)
- [viewer-14: each resumed transfer kept a whole piece of memory](bugs/viewer-14.md)
- [viewer-15: closing a channel did not end a read that waited for a pass](bugs/viewer-15.md)
- [viewer-16: the gateway refused its own IPv6 URL](bugs/viewer-16.md)
- [viewer-start-errors: two wrong errors at a viewer's start](bugs/viewer-start-errors.md)
- [volume-root: `lost+found` makes `publish --each` publish nothing](bugs/volume-root.md)
- [W3: the `slots` checker was lenient](bugs/W3.md)
- [W4: recovery was not judged near the limit](bugs/W4.md)
- [W5: the client's fault tests had been weakened](bugs/W5.md)
- [W6: tests turned off the default of a first piece from a server](bugs/W6.md)
- [W7: four overload checks were weakened](bugs/W7.md)
- [W8: the checks of bans and starvation were weaker than the promises](bugs/W8.md)
- [W9: tests of real processes fail now and then under contention](bugs/W9.md)
- [watch-1: viewers resumed late if a moved account service's old address still answered](bugs/watch-1.md)
- [watch-3: the gateway paced segments below the bitrate on a long path](bugs/watch-3.md)
- [watch-4: a disk without free inodes ended caching at the next title](bugs/watch-4.md)
- [watch-5: `watch` did not count the piece that a player was waiting for at Ctrl-C](bugs/watch-5.md)
- [writes-1: a refused write got 200 when it was repeated](bugs/writes-1.md)
- [writes-2: a tracker with an old map denied a committed PID](bugs/writes-2.md)
- [writes-3: during an upgrade, a late write reversed one that an old tracker had acknowledged](bugs/writes-3.md)
- [writes-4: a plain DELETE that the network delayed deleted a later title](bugs/writes-4.md)
- [writes-5: an abandoned deletion destroyed a title after `publish` had exited with 0](bugs/writes-5.md)
- [writes-6: an abandoned first push of a feed was published after a revert](bugs/writes-6.md)
- [writes-7: a split applied to a name's replaced id](bugs/writes-7.md)
- [writes-8: writes without headers got 503 on a healthy cluster](bugs/writes-8.md)
- [writes-9: during an upgrade, one deletion deleted two titles](bugs/writes-9.md)
- [writes-10: running servers starve a restore](bugs/writes-10.md)
- [writes-11: one hung title file stops all titles of a server](bugs/writes-11.md)
- [writes-12: `restore` refused a copy whose maps were taken before its table](bugs/writes-12.md)
- [writes-13: slow readers of the catalogue exhaust a tracker's heap](bugs/writes-13.md)
- [writes-14: an account service with a hung disk does not exit on SIGTERM](bugs/writes-14.md)
- [writes-15: a `master.m3u` above `.m3u8` renditions was published without audio](bugs/writes-15.md)
- [writes-16: a foreign title file leaves a batch's later titles without files](bugs/writes-16.md)

### Cannot happen

- [K4: damage in the last batch of a log passes for a torn write](bugs/K4.md)
- [K6: two peer ids on one endpoint in different shards can each lease its full slots](bugs/K6.md)
- [reused-key-id: `keys add` gives a removed key's id to a key that processes confuse with it](bugs/reused-key-id.md)
- [unserved-replaced-title: `status` wrongly reports a playable title as unserved](bugs/unserved-replaced-title.md)

### Breaks no promise

- [cheapest-source: under faults, some lists do not name the cheapest source](bugs/cheapest-source.md)
- [idle-server-leases: a few viewers can lease all of a server's slots](bugs/idle-server-leases.md)
