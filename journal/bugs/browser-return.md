# browser-return: browsers that regain the trackers at the same moment exceed the send rate

Status: open

In `web-gateway-failure.yaml`, half of 20,000 browsers reach no tracker for 30 s, and then all of them do. No piece is late, but the audience sends 0.41 datagrams a second for each browser: 2.08 times normal, where the gate allows 0.34.

**Cause.** The first guess was the retries that the model counts during the outage. Those peak at 0.30. The excess is in the 10 s after it: each returning browser needs a new list, and two signals for each new path.
Lists rise from 0.05 to 0.13 a second and browser, and signals from 0.016 to 0.11. The allowance was set for native viewers, whose normal rate is 0.11 to 0.15 and not 0.20.

A gateway's death does not do this, since the survivors pace their handshakes ([figures](../web-gateway.md#a-gateways-death)). It takes a fault between the gateways and the trackers.

**Attempts,** on the test's run, where all 1,000 browsers return at once. In its first 10 s they send 3,150 exchanges, of which 630 meet a follower, and 1,740 signals.

| Attempt, dropped | Datagrams in those 10 s, against 4,896; the limit is 3,400 |
|---|---|
| Peers register within 20 s, not 6 s | 4,836. A new path needs the second exchange at once anyway |
| After a long silence, four attempts at the leader for each at an alternate | 4,691 |
| Both | 4,666 |

One exchange for each browser, a second for each peer, and two signals for each path already exceed the limit. So the paths would have to open over 20 s or more, on servers meanwhile.

| Fix, not built | Why not |
|---|---|
| A longer backoff for browsers | It prolongs the time on servers after every outage |
| Keep idle WebRTC connections for longer | The sources have changed by then, and each connection holds memory |

**Test.** `NatSimulationTest.browsersThatReturnAtOnceStayWithinTheSendRate`, an expected failure. The two before it pass: a spread return, and the lateness of this one.
