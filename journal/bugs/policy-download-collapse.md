# policy-download-collapse: after a restore, followers' copies of the policy block admin writes

Status: fixed

Found by a model [testing the fixes](../testing-history-fixes.md) of [lost-policy](lost-policy.md), which caused it. 3,000 servers had each been drained once, so the policy had 3,000 subjects. After a restore, 3,000 modelled followers downloaded them and reported 300, and the operator's writes failed with 503.

**Cause.** That of [catalogue-download-collapse](catalogue-download-collapse.md): trackers signed every requested page at once, also after its follower's timeout. After each write, every concurrent request also parsed all entries.

**Fix.** A page or report of over 50 writes needs a [download slot](../followers-downloads.md), and is signed or verified only then. One request parses the entries, and the others wait for it.

| Build | Operator's writes that failed | Followers' timeouts |
|---|---|---|
| Before | 4 of 11, and 5 of 15 | 15,570 and 30,446 |
| After | 0 of 25, twice | 6,447 and 5,166 |

Three real trackers and the model shared four cores, on a machine with a load of 70 to 190. The first figure of each row is from runs at the same time.

**Cost.** With such a policy, a lost `peers off` applies only once a follower has got a slot, for which it competes with downloads of the catalogue.

**Test.** `restore/policy_downloads_block_admin_writes`.
