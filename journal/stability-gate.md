# Scoring stability

**Problem.** A run with 1M viewers sent 90% of its bytes to servers for minutes after one power loss, and met the gate: only 0.0002% of the pieces were late.
Servers hide a collapse, so the gate needed the clients' send rate and the server share.

## Whose datagrams count

| Option | Why not, or why |
|---|---|
| All datagrams at the sockets | A crowd or a join storm is demand, not a retry. It also counts the checker's audits, and exists only in cluster mode |
| Clients older than some age | The members of a crowd pass that age, and then look like a rise |
| **Servers, and viewers that no event brought or restarted** | Chosen. It is counted where the logic sends, so it is the same in `sim` and `cluster` mode. Ordinary arrivals count, which is stricter than needed: they pile up during an outage |

A departure lowers this total, so after the 30% departure of `peak` the limit of 1.5 is looser for each client.

## The share without the fault

| Option | Why not, or why |
|---|---|
| Always run the scenario twice | Doubles the cost, and a run on many machines costs about 60 core-hours |
| Score only scenarios without other events | `peak` could then never fail |
| **The share before the first event, or a `--reference` run** | Chosen. By default the crowd and the departures count against the fault |

I expected the default to be too strict for `peak`. At 2M viewers the release's share rose by 0.8 points with the crowd and the departures, so it is not.
It is too strict for small runs, where 10 s of a few thousand viewers vary by more than 2 points.

## Which faults lose a quorum

The report cannot see placement, so it reads the timeline: `all`, fewer than three trackers, total loss of datagrams, a partition of clients, or two overlapping
tracker faults that are not in one zone of three or more. Two trackers that share no shard are thus excused although they need not be.
One tracker that is cut off from clients only leaves a reachable quorum, so its shards must move within 30 s.

## A packet limit in cluster mode

nftables needs root and a namespace, and its limit must be set from outside once the steady load is known. The generator drops the excess itself instead, with the simulator's
token bucket. A tracker sees the same in both cases: nothing.
