# local-subnets: viewers behind one public address connect locally only by multicast

Status: open

Found by a model comparing the fix of [K20](K20.md) with the promise that such viewers connect locally. On two subnets of one router, none of about 45 pieces came from the peer ([peers-4](peers-4.md)). Blocked multicast, or a source with an earlier SDK, has the same effect unless the router hairpins. Other sources deliver the pieces.

**Cause.** A viewer dials a local endpoint only after an answer to its multicast query.

**Two requirements conflict.** Without multicast, the first packet must go to the address that the other side claims, and K20 forbids that a stranger aims a packet at a device in the home. A unicast query to the claimed host, at the fixed port 21335, would leave the stranger no choice of port or content. It was rejected because the stranger still chooses the device.

**Test.** `PathTableTest.peerThatNoMulticastReachesIsDialedLocally` is an expected failure. It contradicts K20's test, as the requirements do.
