# K20: a stranger behind the same NAT chooses where a viewer sends handshakes

Status: open

Found by a model writing [windows-and-traversal-review.md](../windows-and-traversal-review.md). A source's `local_endpoint` is its own claim, and the viewer sends QUIC handshakes there for 0.5 s.

No fix was built:

| Option | Why not |
|---|---|
| Dial only the viewer's own subnet | The home's devices are in it |
| The source sends first, to the viewer's `local_endpoint` | The same flaw, with the roles exchanged |
| Never dial a `local_endpoint` | Two viewers in one home lose each other unless their router hairpins |
| Ask on a fixed multicast group, and dial only who answers | It would work, since only peers receive that. It is a new part of the protocol |

**Test.** `PathTableTest.localEndpointThatNoPeerHasProvedGetsNoHandshake` is an expected failure.
