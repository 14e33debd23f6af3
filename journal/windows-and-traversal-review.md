# Review of lease windows, return times, traversal and copies

It covers wrong answers and leaks in the changes since commit 34dc315. The mutations and the return times were run; the rest is from reading code and tests.

## Promise 2 with windows
No counterexample was found. `LeaseCounter` counts each cell over all shards and leaders, and keeps a narrowed lease's former cells until the wider ticket has expired. For whole slots it is the former check.
It checks at each grant and renewal, and only that lease's cells. So an excess in other cells, when a lower report becomes the limit, is found at the next renewal there, where it was found at any grant.

`lab faults scenarios/fault-base.yaml --count 50`, with one mutation at a time:

| Mutation | Failed schedules |
|---|---|
| None | 0 |
| `Member.findFreeCells` lets a window overlap the next by one cell | 50 |
| `LeaseLedger.widenLease` ignores other leases | 50 |
| `completeNarrowing` frees cells before the wider ticket has expired | 45 |
| A changed window is not logged, so a new leader charges the old one | 16 |
| `SlotAllocator` does not reserve a shard's partly leased slots | 18 |
| An upload continues after its window | 50 |

**Stored records.** Release 33d20ae reads the first 32 bytes of a lease and charges a whole slot, which is safe; a record of 32 bytes loads as a whole slot.
But its `ShardTable.apply` throws on the record kinds 4 to 6, which it does not know, though the format version is still 3.
`SHARD_COUNT` needs `shard grow`, `DORMANT_PEER` an upgraded viewer, and `SHARED_ENDPOINT` two accepted sources on one address and port. So the changelog's order, trackers first, matters, and a tracker cannot be downgraded afterwards.

## Times to return
A need is postponed only by a time from the link's latest timely acknowledgement, twice at most, and any datagram between 3 s and that time makes it unanswered.

**Fixed:** the time had no end. A link that stayed silent long after it, or was closed long after it, also counted as postponed. It must now return or close within 3 s.
The clients obey that: with 2,000 viewers at three times a packet limit, on 1 and 3 shards and seeds 1 and 2, `unanswered_share` rose by at most 0.008 points, and is 0.47 to 0.58%.

The figure says less than "99% are answered":
- In those runs another 6 to 11% of the needs had no reply within 3 s, and were postponed.
- Every acknowledgement gives the times, with or without an overload. A cut of all trackers for 10 s therefore scores 1.1 to 1.2% unanswered and 6.3% postponed.
- The time counts from the next heartbeat. A lost list request is postponed by it too: by up to 28 s for an idle viewer without slots (13 s and 15.2 s).
- Each return is another need, so it enlarges the denominator.

## Where a client can direct packets

| Value | What limits it |
|---|---|
| A source's public endpoint | The address is attested or echoed. The source chooses only the port |
| A punch's target | The viewer's origin, after it has echoed a cookie for that address and port. Notices are rate-limited at both ends |
| A punch's origin | It changes only the dialled port, once |
| `alternate_endpoint` | Refused from peers |
| `alternate_port` | Only trackers state one |
| `local_endpoint` | RFC 1918 or RFC 6598 only, checked in exchanges and in lists; never loopback, link-local or public |

**Open until [K20](bugs/K20.md):** any peer with the viewer's public address chooses the `local_endpoint`. Behind a carrier-grade NAT that is a stranger, who can have QUIC handshake packets sent for 0.5 s to any private address and port in the viewer's home.
It chooses no content and sees no reply, and a failed path avoids that pair. Limiting the target to the viewer's own subnet would still include the home's devices.

Tickets and passes are written only after a handshake with the pinned key, over TCP and QUIC. Without a fingerprint nothing is dialled. A pass goes only to servers and trackers.

## Copies
They need three settings, each off by default: `copy-budget`, `setCopyBytesPerHour` and `grants_copies`. A copier's demand passes the same `GrantChecker` as any other, with a pass for that title and viewer.

## Tests that became weaker

| Test | Change |
|---|---|
| `ClientFaultTest`, direct pieces after recovery | First pieces no longer count. They were also subtracted a second time, which hid as many fallbacks |
| `ClientFaultTest`, failed transfers | 1.5 times the reference in 5 s, in place of 1.2 times in 20 s |
| `RandomFaultTest` | The last piece may be one earlier, and as late as the lead in the tracker's own list, in place of 60 s. Started transfers are bounded by accepted ones, not by progress, so it now also asserts that no piece is accepted twice |
| `SimulationTest` | The product's `server_share_bound` may fall to 0.005, from 0.01. The baseline now has the former bound |
| `OpenApiTest` | `idle_cells`, `cache_advice` and its members need not appear in any response |
| `PacerTest` | Goodput is checked over 2 s, not 1 s, though with a higher floor. Joins under a pace, once none, may be 20 a second |
| `OverloadControllerTest` | A saturated tracker's retry time is 2 to 6 s, where it was at least 10 s |
| `ShardLivenessTest` | A silent peer stays listed until its time to return, up to 13 s, in place of 8.9 s |
| `OverloadTest` | Its whole-run check accepts postponed needs. Its former checks count them as late, and cover more time |
| `TestViewer`, `DualStackTest` | They turn off the default of a first piece from a server |
| `BufferPolicyTest`; contention and recall in `ShardRankingTest`, `ShardLeaseTest` and `SlotAllocatorTest` | Deleted with turn-taking |
| `PacketLimitEstimatorTest` | Rewritten with the estimator, so not comparable |

No existing file in `scenarios/` changed.
