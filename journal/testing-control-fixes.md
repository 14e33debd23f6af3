# Testing the fixes of founding, recovery and membership

A model that had not written them read and tested the fixes of [stored layouts](stored-layouts.md), [deposed-confirmation](bugs/deposed-confirmation.md), [titles-5](bugs/titles-5.md) and [lost-policy](bugs/lost-policy.md).

## Finds

All three are new since 92c502a9.

| Find | Result |
|---|---|
| [drill-policy](bugs/drill-policy.md): a test cluster's server turns production's peers off, even with another `cluster_id` | Fixed, except for an older test cluster with the same id |
| [slow-heartbeat](bugs/slow-heartbeat.md): a long election timeout makes healthy trackers call their copies stale | Fixed |
| A follower with an old disk returns `rollout 10` first, and the later lost `rollout 50` then changes nothing. Shown in JUnit only | Open, as part of lost-policy. A fix would store each lever's value before the first return. A returned write could then also turn peers on, after `status` has said that they are off |

## What ran

- `restore/upgrade_keeps_restarts_automatic` passed in one run: a rolling upgrade from 92c502a9, with all trackers killed after each step, and then a restore. No step needed an operator.
- One default fault audit found no loss and no wrong answer, but **failed** on `availability`: a shard issued no list for 11.6 s during `fill_leader_disk`.
  Other tests started on the same four cores at about that time. Leaders answered `OVERLOADED`, and a tracker took 35 s to start, so starvation is the likely cause. That is not proven.
- A second audit, with the two fixes and also on shared cores, repeated `kill_all` and `fill_leader_disk`, and added two power losses on all trackers. It had no violation, and the gap during `fill_leader_disk` was 1.6 s.

## Changed tests

`NodeAnnouncerTest`, `OpenApiTest` and `TrackerDiscoveryTest` keep every assertion. The mock of the last sends an unconfirmed list by default, and its new test covers removal.

## The arguments for the open bugs

Each expected failure was run, and failed at its intended assertion.

| Bug | Verdict | Its expected failure |
|---|---|---|
| lost-policy | Holds for maps, and for writes that no follower saw. **A fix is left** for `peers off --title` and `--isp`, which followers could keep too. The runbook implied that they return, and is corrected | Shows the loss of another lever |
| forked-log | One side's writes must go, but the sides are not equal: the rollback had already given up the third tracker's. **A fix is left:** a survey reaches all three, so two members whose digests agree could outvote the third | Shows it for a group, not for `node recover` |
| memory-rollback | No argument is made. **A fix is left**, the random positions that its file describes | Shows only that a lost position is accepted, in a table; no request overwrites anything |
| emptied-shard | Holds for the holdings, and for a restart without the operator. It costs availability only | Shows it on replicas, without trackers |
| forced-recovery-loss | Holds | Shows it. The case of an unreachable removed tracker has no test |
| leftover-writes | Holds: a leftover cannot tell a restore from a drill | Shows the acknowledgement. Its two clusters have different keys, so a fix would need a new test |
| K8 | Holds for released viewers, which return no signed version | Shows the lower version |
| tracker-clock | Holds among trackers. **A fix is left** for one or two trackers: servers and account services have wall clocks of their own, and could vote | Only states the ambiguity, on the function's input |
| reserved-seed | Does not hold for a restart. **A fix is left:** store the reservation and its expiry. Nothing acknowledged is lost | Shows it, with modelled messaging |
| damaged-identity | Holds as a refusal to guess. "Loses nothing" needs other trackers, and is corrected | Shows the refusal. The server's half has no test |

## Read, but not tried

- [table-fetch-timeout](bugs/table-fetch-timeout.md): a member that answers keepalives while its handler is blocked now holds a fetch for 10 minutes. The one such path found is a hung disk in `ControlStore.createCopy`, during a founding.
- A late `peers on` that changes nothing succeeds without being recorded, so a returned `peers off` can override it. So can one that is written through a downgraded tracker.
- `collectLatestView` fetches only from the highest revision. After a rollback that may be a removed tracker's lost history, which would hide a member's later copy.
- A seed that 92c502a9 reserves refuses that founding's table for 30 s, since the reservation is not its id.
- [snapshot-change-timeout](bugs/snapshot-change-timeout.md) was still open.
