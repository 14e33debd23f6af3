# Wrong lists and wrong blame

## A banned peer was listed again, and audits missed holdings
Both were reported from one 15-minute simulation whose scenario was not kept. Rebuilding it from the description took four tries:
`steady` with `admission_limit: 1.25`, a join storm, fewer server slots, and the busiest tracker down for 390 s.

| Variant, scale 0.005 to 0.01 | Result before the fixes |
|---|---|
| Storm and kill at 60 s | 12 `durability` violations, from 367 s after the kill |
| 2,000 titles, 1% or 5% corrupt peers | None |
| 200 titles, 10% corrupt peers, seeds 1 to 3 (`scenarios/long-overload.yaml`) | 2, 0 and 9 `hash` violations |

After the fixes, the three runs that had violations have none.

**The audits were the checker's fault.** It withholds a source's exchanges during an audit, and audits are shed first. A server's record takes several pages, so it
expired between two of them, 330 s after the last heartbeat that the checker had let through. The checker excused an expired record only if the first page was empty.
It now lets through exchanges that cannot change holdings, which also stops it from starving the shard of servers. If a record still expires, the pages read before must be
right, and the last must say that no record exists. The second condition is new, so the check is slightly stricter than it was.

**The ban was the shard's fault.** A log of every accusation and removal showed three accusers, the ban, the record's removal after 330 s of silence, and then the peer's
return with a clean record. Bans and first accusations now last until a day of silence, for at most 20,000 silent peers a shard. The day restarts at an election.

The first guess was that accusations were dropped: a viewer could accuse only its last released peer, and only for 2 minutes. The log showed every accusation accepted. That limit was
real, though, so the source now remembers the last 32 viewers whose leases expired, and departed viewers are no longer kept for 2 minutes.

## Two peer ids on one endpoint
| Option | Verdict |
|---|---|
| The newer id replaces the older | Any peer behind the same NAT address evicts another by naming its port |
| The first id owns the endpoint while it is live | A peer that offers a slot and no piece is never accused, and blocks the port forever |
| The lowest budget binds all | A budget of 0 evicts |
| **Each id's budget is compared with the leases of all** | An impostor gets leases whose tickets fail, and is backed off. To hold the slots it needs a viewer that does not complain, which could lease the victim directly |

Only shared endpoints are logged, so that a new leader charges inherited leases before it has heard from their source. Two ids in different shards are not detected: no shard sees both.

## Address families
Each swarm has separate indexes for each family. A filter in the search would let 2,048 nearer holders of the other family exhaust it. A viewer has the one family that it is seen in,
so a dual-stack viewer does not bridge the two swarms. Only servers may name a second endpoint, because no echo verifies it.

The simulator turned out to mix families: a host got IPv6 once its serial number exceeded its group's IPv4 prefix, so all servers were IPv4 and nearly all viewers IPv6. Modelled hosts are now all IPv6.

## Blame
A report of slowness says that a path was slow. The tracker now counts it once the same viewer has an on-time piece from another source within 20 s, and not at all if the viewer
has called another source slow within a minute. Evidence from before the report was rejected, because a downlink can slow down at any time. The SDK compares rates itself, and sends `SUSPECTED` first.

Unreachable peers cannot wait for such evidence: a server's success says nothing about a firewall that blocks peers, and a thin swarm has no second peer. Those reports count at once, but only two in a row from one viewer.

## Equal holders
Ties went to the lowest index in a leaf, which is the order of registration. They now start at an index that depends on the viewer, and a peer's leased share adds to its score when a new source is chosen.
`title-sample`, seed 1, 240 s scored:

| Weight of the leased share | Before | 0 | 0.03 | 0.1 |
|---|---|---|---|---|
| Delivery cost | 33.00% | 33.00% | 33.01% | 33.01% |

The fear that spreading would strand last slots was wrong. 0.03 is below the step from a group to its metro, so it reorders only holders that are about equally near.
