# Keeping a peer id without an account database

**Problem.** A restarted viewer must keep its peer id, since its holdings, its reputation and its
map version belong to it. No caller may take another's id. The reference service stores nothing.

| Option | Verdict |
|---|---|
| The caller names its id | Anyone can impersonate anyone |
| The id is a hash of a secret that the viewer picks | Ids have 63 bits. Hitting any one of 2 million viewers takes about 2^42 offline hashes |
| A separate long-lived identity token | A second secret, with its own format and rotation |
| The previous credential proves the id, up to 30 days after its expiry | **Chosen**: no new cryptography, and each renewal moves the viewer to the active key |

A viewer that is offline across the removal of its key gets a new id. So does one that is pointed
at another cluster, which happens with every fresh local cluster. Its stored map version would then
make it discard every list, and its cache would be offered under other titles' ids. A new id
therefore resets both.

The response states the validity as a duration, because viewers' wall clocks cannot be trusted.
Renewals are at least one lease apart, because a source accepts tickets under its current and
previous keys only.

## A key that is removed too early
A tracker cannot answer under a key that it no longer has, so to a running viewer this is an outage.
It used to wait for its next renewal, refuse the new peer id, and ask to be restarted.

| Option | Verdict |
|---|---|
| An unauthenticated notice from the tracker | Anyone could forge it, and so direct load at the account service |
| Renew after a few seconds of silence | In a real outage, 2M viewers would renew within seconds |
| Renew after 20 to 140 s of silence, doubling; and at once if servers fail and no descriptor is given | **Chosen**: by calculation, 17,000 renewals a second at 2M viewers. The direct path bridges the wait |

The viewer adopts the new id, but offers no slot for 47 s: the shards would otherwise lease its slots under both ids. It does not store the
id, because the service may belong to another cluster, and only a start can empty the cache and reset the map version.
