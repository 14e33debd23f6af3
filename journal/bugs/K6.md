# K6: two peer ids on one endpoint in different shards can each lease its full slots

Status: cannot happen

Noted by a model reviewing wrong lists: one shard adds the leases of ids that name one endpoint, but no shard sees two ids in different shards.

The leases exist, but by reading they break no promise, which is about the assignments that a source honors. One process listens on an endpoint. A ticket has its source's incarnation
and a MAC under that source's key, so the process refuses the other id's tickets with 403. A process that adopts a new id offers no slot for 47 s, longer than its earlier leases last.
`UploadGate` bounds the uploads in any case.

The effect is that of any dead or lying peer: viewers fail with it, and two reports back it off. `TicketAndPassTest` and `UploadGateTest` cover the refusals; nothing was run for this entry.
