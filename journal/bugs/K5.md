# K5: unexplained violations in runs with a lagging generator

Status: open

From the journal's own runs on real trackers. All of them were void.

| Report | Explanation | Evidence |
|---|---|---|
| `silence` | The checker: see load-1 | Reproduced against a packet capture, and fixed |
| `slots`, 13 to 167 in five runs | The checker expired leases by the stopped clock | The runs precede 357a7bf6, which expires them in real time |
| `slots`, 486 at 2 s of lag | Unknown | The examples were not kept, and the run predates a fix of the standby's leases |
| `live_source`, 159 at 7.4 s of lag | Unknown | The examples were not kept. The run used many hosts, whose clocks never stop |

**Attempt.** A run with one-slot peers, a killed tracker and 24.8 s of lag had 20,743 leases that filled their source. Neither the lab's checker, made stricter by W3, nor an independent checker of the packet capture found a `slots` or `live_source` violation.

**Wrong guess.** While the clock stands still, a release and the next grant could get the same time and be sorted the wrong way round. They cannot: the modelled round trip lies between them.

No expected failure exists, because nothing reproduces the two unexplained reports.
