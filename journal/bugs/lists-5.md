# lists-5: a slow disk causes endless transfers

Status: fixed

**Found** by a model testing source lists under faults. Each sync of one tracker took 3 s. After another's restart, two shards changed term every 5 s without end, and the healthy trackers were not ready a fifth of the time.

**Cause.** A disk counted as failed only after 10 s, so balancing kept choosing the slow tracker. It stored its own vote for longer than the others waited for a leader.

**Fix.** `DiskProbe` writes as a vote does. After two writes in a row that take longer than an election timeout, the tracker logs that, and is neither a target nor a successor while another can be.

**A second trigger.** The tester saw the same once with a target whose round trip exceeded the election timeout; my one run did not. A leader now refuses such a transfer if another follower answers in time
(`LeadershipTransferTest.transferToTargetThatCannotWinInTimeIsRefused`).

**Rejected.** A backoff after each failed transfer would still cause elections, and a drain or a stop would keep choosing the same target.

**Tests.** `DiskProbeTest.trackerWithSlowDiskIsGivenNoLeadership` fails if the planners ignore the report. The reproduction had no new term with syncs of 0.22, 0.6 and 3 s (one run each).
