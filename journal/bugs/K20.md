# K20: a stranger behind the same NAT chooses where a viewer sends handshakes

Status: fixed

Found by a model writing [windows-and-traversal-review.md](../windows-and-traversal-review.md). A source's `local_endpoint` is its own claim, and the viewer sent QUIC handshakes there for 0.5 s.

| Option | Verdict |
|---|---|
| Dial only the viewer's own subnet | The home's devices are in it |
| The source sends first, to the viewer's `local_endpoint` | The same flaw, with the roles exchanged |
| Never dial a `local_endpoint` | Two viewers in one home lose each other unless their router hairpins |
| **Ask on a fixed multicast group, and dial only who answers** | Built. Trackers are unchanged |

**Fix.** The viewer asks its link for the source's id, which the tracker has authenticated, and dials only after an answer from the claimed endpoint. The answer repeats a random nonce: the lease id would not do, since the source knows it and might forge an origin. A stranger thus chooses neither the target nor the content of a packet in the home.

**A failed attempt.** The first version joined the group on the interface that has the local address. The lab's homes have their addresses by a route alone, so both pairs behind one router took all 100 pieces from servers. Such an address now uses the loopback interface.

**Cost.** One more socket for a viewer behind NAT, and one local round trip. Viewers with one public address lose their local path if they are on different links, if multicast is blocked, or if the source runs an older SDK ([peers-4](peers-4.md)). The binding for Windows was not run.

**Tests.** `PathTableTest.localEndpointThatNoPeerHasProvedGetsNoHandshake`. `RouterPairTest`, unchanged, shows that two viewers behind one router connect.
