# peers-4: viewers in one home lost their local path after the fix of K20

Status: fixed

Found by a model testing that fix with two hosts behind one router. With each trigger, none of about 45 pieces came from the peer; servers delivered them.

| Trigger | Cause | Fix |
|---|---|---|
| The source's interface is replaced, with the same address | The group membership ended with the old one | The interface is checked every 2 s, which also repeats a failed join |
| The viewer has a stateful firewall that admits the group | The unicast answer is not related to the multicast query | The answer also goes to the group |

**Not fixable with [K20](K20.md):** two routed subnets of one router, which no multicast connects, or a firewall that admits only replies. Either needs a first packet to the claimed address, which is what K20 forbids. That is its cost.

**Test.** `LocalDiscoveryTest`, which receives only through the group, and failed without the periodic check. In the reproduction, the two triggers gave 43 of 44 and 45 of 46 pieces from the peer.
