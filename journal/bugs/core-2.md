# core-2: NO_SOURCE beside a server with idle slots

Status: fixed

Found by a model testing the trackers. With 12 shards and the nearer server full, drained or dead, 11 viewers were refused for 60 s beside 11 idle slots.

**Cause.** A server with fewer idle slots than shards gives them to the shard with the most demand. Unmet demand was credited only to the best site without a usable server, so the shard
that needed the slots never showed any.

**Fix.** Every such site is credited. A second model, auditing that fix, found the sibling: a failing server with free slots made its site look usable, which hid the demand for the live server beside it. Such a site is now credited too.

**Tests.** `ShardAnswerTest.unmetDemandReachesTheServerBeyondAFullOne` and `unmetDemandReachesTheServerBesideAFailingOne`.
