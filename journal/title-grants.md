# A grant for each title

## Problem

A viewer's credential was enough for any title. With a descriptor for title 0, a `JOIN` for title 1 got a list with tickets. Only the
direct path checked the descriptor's access pass. The account service also held the master keys, although it faces the Internet.

## Where the grant lives

| Option | Cost for each exchange | Why not |
|---|---|---|
| The account service registers each grant with the shards | A lookup | A write for each descriptor, to every shard that a fallback or a split may choose. It fails in exactly the outage that cached descriptors are for |
| The title id in the token, so that the session key proves it | None | The ticket key would change with each title, while a peer's leases on its cached titles are live. It also changes what `AccountClient` returns |
| A new grant with a cheaper MAC, such as SipHash | Not built | A second secret and a second descriptor field. Every custom account service would have to change |
| **The existing access pass, sent with the exchange** | One HMAC and 36 bytes | Chosen |

Verification takes 0.34 to 0.49 µs (six rounds of 4 million, one core of a loaded AMD EPYC), only for an exchange with a demand. At 400,000
viewers a core an exchange has about 11 µs, so that is 3 to 4%. A cache of verified passes was not built: at 16 MB a thread it would
miss a third of the time, and each hit is a cache miss of the processor, so it could save about 1.5%.

The check runs before the shard, so lists, renewals, extensions and fallback shards need nothing of their own, and the simulator is
unchanged. The pass is beside the `Exchange` record, not in it.

A released HTTPS client posts its JSON to `exchange_urls[0] + "/v1/exchange"` and has no field for a pass. The descriptor's URLs therefore
end in `/passes/PASS`, and such a client works unchanged, for its own title only. A pass in a URL can reach a proxy's log, but it is
useless at a tracker without the credential, and it already crosses the network in the clear on the direct path.

## A viewer that plays from its cache

It sends no demand, so it never heard of a withdrawal. Polling the account service every 40 s would be 50,000 requests a second at 2 million
viewers. Instead the pass goes with every heartbeat, and a tracker refuses it if the title is withdrawn. The viewer asks the account
service only after 30 to 40 s without a leader's reply. A total tracker outage does cause that load, and the promise allows nothing less.
`NOT_LEADER` and `NO_QUORUM` do not count as a reply, because an isolated tracker sends them from a stale catalogue.

After a suspension, the first read would beat the first reply. Reads are held for up to 2 s if nothing was checked for 50 s. The monotonic
clock may stop in a suspension, so the SDK adds the wall clock's forward steps. The pass's expiry is read against the credential's,
so the device's date does not matter.

An account service that reaches no tracker goes on issuing passes. It cannot tell a partition from a total outage, in which viewers must
still play. Servers that know of the withdrawal refuse those passes.

## The account service's keys

Released credentials of all roles derive from one secret, and must stay valid, so viewers moved to a new secret and not the other roles.
The account service cannot verify a stored viewer credential then. A new identity would empty each viewer's cache, so it asks a tracker, once for each viewer.

My first version marked the new secret with a new role code. The released SDK refuses to parse that, so an old viewer would have lost even
the direct path once the account service was upgraded. The mark is now the top bit of the key id, and a released `watch` plays against a new cluster.

`key_ring_file` is still accepted, with a warning. The deployment guide also gave the account service the trackers' TLS key, with which it could
have posed as a tracker and collected operators' credentials. It now has its own.

## Certificates

The JDK checks no date of a trust anchor, and a self-signed certificate is one. Checking only the server's certificate would still trust an
expired authority, and filtering the trust file at startup would miss an expiry while the process runs. The anchors are filtered at each handshake.
A kept connection or a resumed session has no handshake, so each response's certificate is checked too.
