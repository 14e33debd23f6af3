# A login, subjects in peer ids, and revocations

## Problem

The account service let anyone watch everything, and gave out any number of ids, so two of them could ban an honest peer ([K19](bugs/K19.md)).
It must verify the operator's JWTs, yet stay without a database. Trackers and servers must know a viewer's subject, yet the formats of tokens and passes are fixed ([pass-binding.md](pass-binding.md)).
Only the chosen options were built; the others were rejected on paper.

## Where the subject lives

| Option | Verdict |
|---|---|
| A field in the token and the pass | 16 more bytes in each exchange, a column in each shard and its log, and earlier clients cannot parse either |
| A table from ids to subjects on the trackers | A replicated write for each new device, and none can start while the trackers are down |
| The id is a hash of the subject and a device number below a limit | Bounds the ids exactly, but gives a number to a second device once they have run out |
| **Bit 62, 28 bits of the subject's hash, and 34 random bits** | Chosen. No message or record changes. Only reports mask the id, and an exchange pays one read of an empty array, or a binary search once someone is revoked |

The split trades two collisions. By calculation, with 10 million subjects of 10 ids each:

| Hash and device bits | Expected ids that two devices of one subject share | Other subjects that one revocation hits |
|---|---|---|
| 44 and 18 | 1,700 | 6 × 10^-7 |
| **28 and 34** | 0.03 | 0.04 |

The first kind cannot be repaired, and the second can: the account service knows the revoked subjects exactly, so it moves the other subject to its next hash. That viewer gets a new id, and an empty cache.
A viewer therefore waits 15 s for a new id before a tracker's refusal stops it. So "no id goes to a second device" is a probability, as it was for random ids.
A timestamp in place of the random bits is worse, since two tabs that reach two services in one second would always collide.

The hash has no key, because an id outlasts every key of the ring. A peer can therefore link a user's devices, and test a guess of `sub`.
Half of the earlier releases' random ids have bit 62. They act as subjects of their own. With a login they are replaced, since they would escape a revocation.

The rate of new ids is a token bucket in each service's memory. Sharing it would put a tracker in every first join.

## The provider's outage

Cached keys are not enough: tokens often last 5 minutes, and a provider that is down issues no new one.

| Option | Verdict |
|---|---|
| The credential ends with the token | Every viewer stops within minutes |
| Renewals need no token | They would not check the entitlement |
| **While the JWKS fails, accept an expired token from the holder of an unexpired credential of its subject** | Chosen, for 4 hours. The entitlement is the last one that the provider stated |

If only the token endpoint fails, the service cannot tell. The SDK then plays on until its pass expires, which a client could do anyway.
My first version answered such a renewal with 401 before it looked at the title, which hid a withdrawal from a viewer that reached no tracker.

Nimbus's `JWKSourceBuilder` has a cache and an outage tolerance, but loses its keys in a restart, and does not tell a caller that the provider is down. `JwksCache` does, and Nimbus does all parsing and verification.

## Revocations after a loss

Catalogue records need an operator's decision, since importing one may destroy a file ([diverged-histories.md](diverged-histories.md)). A revocation destroys nothing and can be undone, so it returns by itself.

| Option | Verdict |
|---|---|
| A set in the policy | A restore loses it silently |
| Records in the catalogue's history | Import, advice and signatures all assume a title |
| The later of two writes wins | Clocks have failed at this before |
| **An observed-remove set** | Chosen. Each revocation has a random id, and an undo leaves a tombstone for it. A follower returns whatever disappears, with the trackers' MAC, and an id without a tombstone was lost |

Undos are not returned, so neither a drill nor a server can end a revocation. The price is that a lost undo must be repeated.
The command waits until one follower has the revocation on disk; before that, a loss of all trackers' disks could lose it.
Followers download the whole list after a change, which is why it holds at most 10,000. Tombstones stay on the trackers.

Trackers refuse with `NOT_GRANTED` and a mark in the stamp. A new reason would not decode in earlier clients, while this one already makes them ask the account service.

## CPU

Nimbus 10.10 alone, in thread CPU time for each token: three warm rounds of 1,000 on a busy machine. A whole join with a login was not measured.

| Algorithm | C1 only, as the account service runs | C2 |
|---|---|---|
| RS256, 2,048 bits | 0.69 to 0.71 ms | 0.11 to 0.14 ms |
| ES256 | 3.2 to 3.4 ms | 2.3 to 2.4 ms |

A cold join takes 4.3 to 4.6 ms without a login ([join-cost.md](join-cost.md)). I had expected a negligible cost; ES256 adds three quarters. A verified signature is therefore cached for a minute, until the keys change, so that a credential and its descriptor pay once.

## Tests

`LoginTest` and `RevocationTest` run a tracker, a server, the account service and the SDK against an identity provider on loopback.
The system test `viewer/login_outage_and_revocation` runs real processes. In one run, `watch` played through an outage of 150 s with passes of 120 s, and answered 403 24.7 s after the start of `subject revoke`.
Its token had expired, so that is the slow path: a heartbeat, and then the 15 s wait.
