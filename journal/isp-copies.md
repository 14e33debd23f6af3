# Copies inside an ISP

## Problem
On `steady`, most paid bytes have no holder in the viewer's ISP, and often one has just left. Peers that watch other titles have empty cache space.

## Options
Only the last was built.

| Option | Why not |
|---|---|
| Copy only the title that is playing | No further grant, but the titles that need copies have one to five viewers in the ISP |
| The title's shard picks one of its own viewers | A link has one demand and one set of leases, so ranking, failover and the checker would each need a second kind |
| **The peer asks a random other shard for an order** | Two exchanges for each request |

On that link the copier is an ordinary viewer, which the shard gives only idle slot time of peers in its ISP, and which yields to any claim. It needs the title's access pass, so it holds nothing that the account
service has not granted. Afterwards the link is [dormant](dormant-peers.md). The shard values a block as for [retention](retention.md), less for each further copy and for the copies that the ISP usually has. It takes the best of 16
titles if that reaches a threshold, which rises while the budget is spent. An order counts as a copy at once, so two peers do not get the same one.

Three switches are off by default: the operator's budget, the device's, and the account service's grants by id, which would otherwise let any viewer list the catalogue.

## Results
`steady` with `catalogue: {titles: 1000, ranks_per_title: 40}`, 50,000 viewers, one machine a cluster, no splits, and a budget of 27%. Seed 1. A run starts without copies.

| Minutes | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 | 60-120 |
|---|---|---|---|---|---|---|---|
| Cost without copies | 24.0% | 23.2% | 23.0% | 22.9% | 22.9% | 22.6% | |
| With | 23.9% | 22.3% | 21.3% | 20.9% | 20.5% | 20.1% | 20.0 to 20.4% |

Bytes never played rose from 1.6% to 16%, and the map cost per byte from 12.4 to 13.2: a copy crosses the ISP, and only about one in six replaces a paid byte. **So the target of 20% is missed by 0.1 points after an hour and by 4 in a
12-minute run, and copies do not lower the map cost.** On `title-sample`, with copies of 22%, the first 12 minutes cost 31.1% against 31.3%, and exchanges rose from 0.23 to 0.32 a second for each viewer.
`homes-sample` went from 24.7% to 23.8% in 15 minutes, with 13% of bytes never played; it had no control run.

## Wrong guesses
- **That the choice of orders decides the gain.** Sampling 48 titles, weighing further copies three times as much and preferring a title's first blocks each left `title-sample` at 31.1%. Probably the good candidates need
  much less than the budget, and the gain is limited by the rate at which misses bring new blocks into the ISP.
- **That the cost's fall within a run was the gain.** The run without copies falls by 2 points too, as early fetching fills its buffers.
- A copier's test found that a shortage in a peer's primary shard took back the idle slots of a woken link. That link's weight now exceeds every other.

A throwaway test on three real trackers had an SDK viewer copy from another, and then serve a third viewer after being woken. One of its copies once stalled with all bytes received, for a cause that was not found; a copy's transfer now times out after 12.5 s.
