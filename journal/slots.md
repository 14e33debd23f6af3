# Slots: the source owns them, and lends them to shards as budgets

## Problem
A source's assignments, summed over all shards and leaders, may never exceed its slots. Servers serve every shard, peers change
shard, leaders fail, datagrams arrive late or twice, and clocks are not synchronized. Other systems' users report both ways of
getting this wrong: every announce given the same peers, and slots leaked by downloaders that died.

## Options
| Option | Why not |
|---|---|
| No reservation; sources refuse the excess | Breaks the promise, and herds. It stays in the lab as the `nearest` baseline |
| One shard owns each source; others ask it | A cross-shard round trip in about 8% of lists, and that shard's outage takes its servers from everyone |
| Fixed equal budgets | A premiere's shard gets a twelfth of each server while the rest sit idle; a peer with one slot cannot be divided |
| **The source divides its slots, and moves one only when it is provably free** | Chosen: one mechanism for servers, cached titles and moves |

## What is logged, and what is not
The starting design put holdings, leases, budgets and the map version in the log. Two of those writes turned out to be unnecessary.

- **Budgets are not logged.** A leader may use a budget only if it arrived with an echo of that leader's own stamp, and every
  heartbeat restates it. A logged budget could never be used by the next leader anyway.
- **Renewals are not logged.** A new leader charges every inherited lease for a full term from its takeover. A renewal's reply
  waits for a commit like any other, so it was decided before the takeover. At one renewal for each viewer every 20 s, that
  saves up to 100,000 records a second.

What remains is one record for a grant, one for a release, and one for a change of holdings.

## Releases are declarative
An exchange lists the leases that the viewer still holds, and the shard frees the rest. Explicit release messages would need their
own acknowledgements and retries. This is safe because a viewer accepts only a reply to its latest exchange: once exchange n+1
omits a lease, no reply to n can hand it over. A retransmission keeps its sequence number, so it frees nothing that its first
copy granted, and takes no second slot.

## Two numbers in an offer
The first sketch had one: the budget limited both grants and renewals. But a source divides its slots from lease counts that are
up to a heartbeat old. Whenever it moved an apparently idle slot that had just been leased, that viewer would have been evicted.
Now `budget` limits new grants, and `leaseLimit` limits renewals and falls only when the source really has fewer slots.

## Restart
A restarted source does not know what it had lent. Persisting each budget would put an fsync in every heartbeat. Instead a peer
offers nothing for 47 s (stamp validity, lease and drift). A server cannot afford that, and need not wait: it talks to every shard,
so it starts as soon as all of them have confirmed their lease counts to the new process.

## Freshness
Wall-clock timestamps would need synchronized clocks. Last-heard times alone let a delayed or replayed heartbeat, or a paused
leader, keep a dead peer listed. An echoed stamp bounds all of these on the leader's own clock: a source is listed for at most 15 s
after a stamp that it has provably seen, and a reply is discarded after 3 s, which keeps within the promised 20 s. The stamp also
carries a cookie for the address, so the same echo shows that a peer receives datagrams at the host that it advertises.
