# Starving beside a free slot

## Problem
`server-shortage` at scale 0.01, seed 1, had 116 `live_source` violations. The examples all name one server. Its four slots were leased, so no shard could
assign it, and idle, because a server's transfer takes a tenth of a piece's duration. Only the direct path could use them, and no starving viewer asked there.

There were four causes, and only the first shows in that run:

1. The simulator's descriptors named the 6 nearest clusters. A shard's named one server of every site and 64 spares, so the model was the stricter one.
2. A search asked at most 20 servers a second, which is 18 s for those 364. The checker allows 10 s.
3. A descriptor named at most three of a site's ten machines, and always the same ones. It preferred a server whose slots were all in use under leases, since `load_percent` counted only direct uploads.
4. Servers that had answered 429 were asked once a second in all, so a viewer noticed the end of one's overload after up to *n* seconds.

## Options
| Option | Verdict |
|---|---|
| Only lengthen the simulator's descriptors | Hides 2 to 4. `ServerSearchTest` has cases that fail for each of 2 and 4 |
| A `NO_SOURCE` refusal names idle servers | Needs a tracker, and the promise holds without one |
| Ask every server every 7 s, overloaded or not | 73 requests a second from each waiting viewer, and nothing that a server could say would slow them. With 2M waiting and 300 servers left, each would get 285,000 a second. Not built |
| That pace for servers that invite it, and 11 a second for overloaded ones; trackers sort refusing servers last | **Chosen** |

A viewer's pieces used to search separately, up to three at once. They now share one schedule, in which the earliest piece goes first. That pays for part of the faster pace: the worst
case for overloaded servers went from 3 to 11 requests a second, and for full ones from 60 to 73.

The first version took due servers strictly in order of their last request. A pass over 64 overloaded servers then delayed a merely full one by 3 s, which an existing test caught.
The two kinds now alternate.

Sorting all 3,000 servers for each descriptor took 2 to 4 ms of a serving thread, on a busy machine. Sorting only the sites, and stopping at 512 accepting servers, takes 0.15 ms.

## Result
`server-shortage`, scale 0.01, seed 1, with the new search and the simulator's complete descriptors:

| | Violations | Late pieces | Transfers refused | Transfers |
|---|---|---|---|---|
| Before | 116 | 0.87% | 42% | 1.36M |
| After | 0 | 0 | 16% | 0.93M |

With every fix, seeds 1 to 12 had no violation. Nor had variants with half those slots (one seed), with no tracker, and with 6 machines a cluster and 40% of clusters down (two seeds each).

The faster search sends fewer requests, because it ends sooner. 93% of list requests are still refused: the servers' slots are leased and mostly idle.

What remains is bounded by physics, not by the pace: if no tracker answers, and more than 64 of a title's servers have each answered 429, the others are retried once a second in all (now every 0.6 s: [K24](bugs/K24.md)).
Each of them is then refusing over 100 requests a second, so a slot that frees there is taken within 10 ms.

## The timers

When a direct request fails, the viewer asks the descriptor's other servers with overlapping requests, and keeps the first that sends a byte.
It asks for a new descriptor every 2 s meanwhile. A descriptor names up to 512 servers, those that refuse no request first; successive ones rotate through a larger fleet.

| Servers | Pace, for all of a viewer's pieces together |
|---|---|
| Not yet asked, silent or full (503) | One every 50 ms, or faster if a pass would take over 7 s; each at most once a second. While one is unanswered, the first ten are up to 250 ms apart. A request gets 2.8 s to connect, and one at a time gets 5.6 s |
| Overloaded (429), or any other refusal | The descriptor's first 64 every 7 s each, and one of the others every 0.6 s, so each of 512 within 270 s |

If a late piece's server stalls within its first 64 KiB, the search itself may be filling a slow downlink. For the next 5.6 s, doubling to 22.4 s, unanswered requests that have connected are then 2.8 s apart, and a server that stalls so early is kept.

A full server answers 503 to 100 direct requests a second, and 429 to the rest, so a waiting viewer sends overloaded servers at most 11 requests a second.

While no byte of the manifest arrives, it is requested from one more server after 500 ms, and every 50 ms from the tenth on. While bytes arrive, the spacing doubles up to 4 s, and downloads that cannot finish first are cancelled; their servers are asked again, one every 8 s, or every 4 s during a pause.
From 2 s on, a viewer that has asked them all and receives nothing gets a new descriptor every 2 s, and asks its new servers. Failed ones are asked again, at most every 2 s each.
A title fails to open only if every server has failed 5 s ago, or if the last was asked 20 s ago and less than 8 KiB has arrived in 20 s.
