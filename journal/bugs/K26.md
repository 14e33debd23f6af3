# K26: at the onset of an overload, some needs get no reply within 3 s

Status: open

Found by a model reviewing the overload checks. At three times the capacity, 4 to 11% of the needs get no reply in 3 s, and count as postponed by a time to return from an earlier acknowledgement.

No fix was tried, because none seems possible for a packet limit. When it falls to a third of the demand, two thirds of the next round of exchanges are dropped before the tracker sees them, and it has no way to
reach their senders sooner: telling every viewer once takes 13 s. A reply within 3 s for 99% would need the viewers to be paced before the overload. Under a CPU limit a refusal costs about 70% of an answer, so the same holds.

A second model checked that argument. All viewers send within 4.5 s, so their replies are due within 7.5 s, in which at most 56% of them can be received. Followers' answers do not help, since their trackers have the same limit.
One gap: if only inbound packets are limited, a tracker could send every member an unrequested pace. That is a new message, which existing clients ignore, and it would not help under a CPU limit. It was not built.

The documented guarantee is an answer or a time to return, which holds. Every such viewer keeps its list, and can ask a server directly.

Hints do not close that gap. With intervals of 10 s, telling every member at a third of an exchange's cost takes the whole capacity for 10 s, in which they all send anyway.
At ten times the capacity, both times to return can pass before a viewer is reached, and 5% of the needs on real trackers had neither.

On real trackers at three times their CPU capacity, 0.9 to 1.7% of the needs had neither. Two causes are fixed, and were not tried apart:

- A pace ended in the lull before its viewers returned, where the thread seemed faster and the demand lower. That caused half of those needs in the traced run. The demand is now a mean over 10 s.
- A polling link's last return went to the third replica, which was discarding its datagrams. It now goes to the leader.

`load/overload_on_whole_cores_keeps_goodput:3` then had 0.81, 0.83 and 0.71%, with a goodput of 82.9, 82.0 and 80.7%. **Both margins are thin.** With a load average of 100 on the machine, it had 0.88% and 77.7%, and failed.
That run alone also answered redirects while the leader was idle ("Spare only a former leader's redirects, and an idle leader's", removed by "Shed a follower's datagrams also while its leader is briefly idle").
Most of the missing goodput is a lull from 25 s after the onset: every sparse link's third return goes to a follower, and the first paced viewers are due 10 s later.

Pacing from [a calendar of scheduled returns](../brief-overloads.md#one-simpler-controller) did not change the onset either: at twice the CPU capacity, 4.4% of the needs had no reply in 3 s, against 5.1%.

With the limit of 12 s on a brief saturation's pace, and clients that wait longer for a late leader, one run on a busy machine had a goodput of 97% and **1.22%, and failed**. A third of those needs fell in one burst of 3 s late in the run, whose cause was not found. It was not repeated.

**Tests.** `OverloadTest.membersAtThreeTimesCapacityAreAnsweredFromTheStart` and `membersAtElevenTimesTheCpuAreAnsweredOrDelayedExplicitly`, expected failures.
