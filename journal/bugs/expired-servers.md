# expired-servers: a shard that has not heard its servers says that there is no source

Status: fixed

Found in the runs with 2M viewers. Twice, about 3,000 servers expired within 10 s, and 3,700 requests got `NO_SOURCE` beside idle servers. So did 4,600 after a cut of all clients.

| Cause | Fix |
|---|---|
| A shard did not tell an unlisted server from a missing one | It answers `DEFERRED` while a server with the title is unlisted, unless it has heard others and not that server for 30 s. A new leader counts the servers of its inherited records. A viewer with an origin is still told to use it |
| A server replaces an exchange after 2 s, and ignored the replies to it. Behind a queue of over 2 s it got no new stamp, and every server of the shard expired together. This is from reading, and was not traced in those runs | A client takes a newer stamp from any acknowledgement. The echo is still a lower bound on the time of sending |

The next run with 2M viewers, through the same faults, expired no server and had 7 refusals of `NO_SOURCE`. It had other changes too.

**Cost.** A title whose only server has died gets `NO_SOURCE`, and counts toward its alert, 15 s later than before. Earlier clients treat `DEFERRED` as any refusal with a retry time.

**Tests.** In `ShardLivenessTest`, `newLeaderDefersAJoinUntilItHasHeardTheServer`, `expiredServerDefersJoinsUntilItCountsAsDown` and `shardThatHasHeardNobodyTakesNoServerForDown`; and `LateTrackerTest.stampOfAReplyToAReplacedExchangeIsEchoed`.
