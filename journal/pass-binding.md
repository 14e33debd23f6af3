# Binding passes and tickets to content

**Problem.** A pass named a title id, and an id can name other content after the trackers have lost writes ([K7](bugs/K7.md)). On real processes, a pass for a free title fetched the paid title that had reused its id ([pass-reuse](bugs/pass-reuse.md)). Tickets had the same fault: a peer that had cached the lost title served it to viewers of the new one, which would then accuse it of corruption.

**Constraints.** The viewers of dc6fd203, and clients written from its protocol, parse a pass of 34 bytes and a ticket of 52, and copy both into datagrams of fixed layout. As sources, they verify a ticket's MAC. Block hashes will later be added to registered titles, without ending their passes.

| Option for the pass | Result |
|---|---|
| A longer pass with the digest | Earlier viewers cannot parse it |
| The digest only in the MAC's input | The verifier must know the digest. Trackers that have lost a title would refuse all its viewers, so the newest titles would lose their peers until an operator imports them |
| Bits of the other claims | Earlier verifiers check all of them but the expiry's last few |
| **A 48-bit tag and an 80-bit MAC in the 16 bytes of the MAC** | Chosen. Any key holder reads the tag, and the length stays |

RFC 2104 gives 80 bits as the least length of a truncated HMAC. Two titles under one id share a tag with probability 2^-48, and only an operator can choose a title's content.

| Option for the ticket | Result |
|---|---|
| The digest in the MAC's input | Earlier peers would refuse every ticket, so each source would have to announce its release |
| The viewer names the digest in its request | A viewer can lie |
| **The tag in place of the viewer id** | Chosen. No source used that field, since a ticket is a bearer token. Earlier sources verify the MAC as before |

**The identity** is the manifest digest in the catalogue's entry, which never changes. Caches and descriptors use it too, so block hashes must be a document of their own.

**Passes without a tag** stay valid. Only a key holder can make one, and removing a tag breaks the MAC, so accepting them weakens no other pass. This needs no switch during the upgrade, and an account service that was written from the earlier protocol keeps working. They cost a verifier a second HMAC.

`field/peers_of_two_releases_share_pieces` checks both directions with a viewer of dc6fd203.

**Limits.**

- A peer of dc6fd203 ignores the tag. A tracker that has other content under the id still refuses the list.
- A peer that has cached other content under an id [can be listed](bugs/reused-id-holdings.md) for it, and answers 403.
- The exchange form of a pass hides the tag, and earlier viewers derive that form themselves. A tracker resolves it with its catalogue's tag, so over HTTPS a title that the trackers lack plays only from servers.
