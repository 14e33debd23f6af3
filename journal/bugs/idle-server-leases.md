# idle-server-leases: a few viewers can lease all of a server's slots

Status: breaks no promise

A lead from reading: one viewer may hold 32 leases in each shard, also on servers.

On real processes, five ids that repeated urgent repairs leased all 32 slots of the only server, at most 8 each. Another viewer's join got `NO_SOURCE`. `sowatch watch` still read ten pieces, none in more than 0.91 s, because a server gives a leased but idle slot to a direct request.

If the ids use their leases, the server is really full. A lower limit for each id does not help: a reader may need 8 slots, and ids are free. The README names that limit, with [core-1](core-1.md).
