# K5: unexplained violations in runs with a lagging generator

Status: fixed

From the journal's own runs on real trackers. All were void, and their examples were not kept, so each report is explained by a reproduction. A checker of the packet capture, which shares no code with the lab's, says which side was wrong.

| Report | Wrong side | Cause |
|---|---|---|
| `silence` | The lab | See [load-1](load-1.md) |
| `slots`, 13 to 167 in five runs | The lab | It expired leases by the stopped clock, until 357a7bf6. Inferred from printed examples |
| `slots`, 486 at 2 s of lag | **The trackers** | The standby charged a lease twice, and a later leader gave its slot away, until 2f94fa0d |
| `live_source`, 159 at 7.4 s of lag on many hosts | The lab | A lagging host reaches nobody, but its viewers and servers counted as reachable |

**`slots`.** The benchmark's scenario and seed ran with 10,000 viewers on three CPUs, with 24 busy loops for 12 of every 35 s. That causes both a lag and repeated elections.

| Build | Lag at p99 | In the report | In the capture |
|---|---|---|---|
| The parent of 2f94fa0d | 0.7 s | 17 | Not captured |
| The same | 2.1 s | 13 | 18 of 261,713 leases, with the report's five examples among them |
| 2f94fa0d | 2.3 s | 0 | 0 of 255,620 |
| 36b89413, with the fixes below | 4.0 s | 0 | Not checked |

The capture also counts replies that the lab's network then loses, or that come too late. In the examples, a new leader grants a slot although a whole lease from an earlier term still has it.
So the lag was no cause, and a void run had hidden a true violation.

**`live_source`.** One of three `lab host` processes was stopped for 7 s and then starved, without any fault of a tracker. The report had 745 starvations, and 610 after a plain pause of 20 s.
The capture had no uncovered list and no silent source. The clocks of several hosts never stop, so the lagging one's servers answered nobody and its viewers were suspended.

**Fix.** A host's viewers and servers count as cut off while it lags by 1 s or more. The reproduction then had no violation. A model reviewing this found that one short lag could excuse a true starvation in a valid run, so such a run is now void.

Reading found three more errors, which only unit tests show:

| Error | Fix |
|---|---|
| A list that waited in a paused host's socket could count as `silence` | It counts from the socket's previous read |
| A lagging host's leases ended early by its lag, which could hide an overlap | They end in real time |
| While the hosts' clock caught up, a lease counted although it had expired for its viewer and its source | It ends on either clock |

**Failed attempts.** Five runs of the old builds with SIGSTOP of the generator and of trackers, and two simulations of 40,000 viewers, had no violation. They lacked the CPU starvation and the benchmark's length.

**Wrong guesses.** That the lag caused the 486, by a late timer or by reordered observations. The modelled round trip keeps a release before the next grant.

**Tests.** `ShardWindowTest.standbyReplacesALeaseWhoseWindowIsLoggedAgain` came with 2f94fa0d. These fail without their fixes: `ScoringTest.lagOfEitherHostExcusesAStarvationOnlyWhileItLasts`, `listThatWaitedInTheSocketCountsFromItsEarliestArrival` and
`leaseOnALaggingHostCountsInRealTime`, and `LeaseCounterTest.leaseExpiresOnItsViewersClockWhileTheGeneratorCatchesUp`. `ResultMergerTest` covers the void run.
