# browser-return: browsers that regain the trackers at the same moment exceed the send rate

Status: open

In `web-gateway-failure.yaml`, half of 20,000 browsers reach no tracker for 30 s, and then all of them do. No piece is late, but the audience sends 0.41 datagrams a second for each browser: 2.08 times normal, where the gate allows 0.34.

**Cause.** The first guess was the retries that the model counts during the outage. Those peak at 0.30. The excess is in the 10 s after it: each returning browser needs a new list, and two signals for each new path.
Lists rise from 0.05 to 0.13 a second and browser, and signals from 0.016 to 0.11. The allowance was set for native viewers, whose normal rate is 0.11 to 0.15 and not 0.20.

A gateway's death does not do this, since the survivors pace their handshakes ([figures](../web-gateway.md#a-gateways-death)). It takes a fault between the gateways and the trackers.

| Fix, not built | Why not |
|---|---|
| A longer backoff for browsers | It prolongs the time on servers after every outage |
| Keep idle WebRTC connections for longer | The sources have changed by then, and each connection holds memory |

**Test.** `NatSimulationTest.browsersThatReturnAtOnceStayWithinTheSendRate`, an expected failure. The two before it pass: a spread return, and the lateness of this one.
