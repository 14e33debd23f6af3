# core-3: random loss made idle trackers refuse joins and pace viewers

Status: fixed

Found by a model testing the trackers. With 40% of 3,000 viewers' datagrams dropped at random, 32% of other viewers' joins were still refused from 30 to 90 s.
`PacketLimitEstimatorTest` had been lowered from 30% to 16% of loss, which hid it.

A tracker cannot tell random loss from a packet limit until it has lowered the rate. That test never ended, for four reasons. The last three showed only in a trace of the estimator, once a second.

| Cause | Fix |
|---|---|
| The accepted loss was capped at 15%, so above 22% the next test began at once | The whole loss is accepted. The cap applies only if the rate has not recovered 30 s after the pace, as under a limit that has fallen |
| The accepted loss was one window of 2 s, about 50 samples, and could be 0.1 too low | It is the mean over the test |
| The pace lowered a small tracker's rate below 60 a second, which counts as an outage. Retries were then ignored for 8 s, so the loss seemed to end, which **confirmed** the limit | A rate that the pace has lowered is no outage |
| Ignoring retries after an outage also eroded the accepted loss, from 0.31 to 0.10 in 8 s | Only retries beyond the usual share are ignored |

| Build | Joins refused from 30 to 90 s; the reproduction allows 5% |
|---|---|
| ec8b68cd | 32% |
| Only the cap removed, in an attempt that was reverted | 9% |
| The first two fixes | 5.5%, 6.5% |
| The first three | 0.6% |
| All four, on a machine with a load average above 130 | **22%**, which was not traced; 1.7% |
| And a recovery to 1.5 times the paced rate suffices | 2.3% |

The last change came from the trace of the 1.7%: a limit had been measured in a burst of retransmissions, so the rate never recovered to it, the cap applied, and the test began again. That probably caused the 22%.
Before that change, 30,000 viewers behind a real packet limit recovered from a cut and from a kill with send rates of 1.32 and 1.07 times normal.

**Second fix.** The test itself still refused 31 to 55% of the joins in the first 30 s, and the reproduction failed whenever it ended late. But under a packet limit a refusal saves no datagram, and the usual joins
only replace viewers that leave. `JoinReserve` is a token bucket that gains a token for 20 exchanges while no limit is estimated, and that every admitted join drains. In an estimate's first 60 s, its tokens admit joins.
A crowd has emptied it before it reaches a true limit.

With 6,000 viewers, 0 of 174 joins were refused in the first 30 s, under a pace of up to 17 s, and 0 of 354 afterwards. With 3,000, none was refused, but that run set no limit at all.

**Third fix.** From a lead of a model testing the levers, and shown only in `NodeAdmissionTest`: recurring light loss keeps an estimate beyond its first minute, so heavy loss then refused joins.
A limit is now also unproven while loss continues below it, and for 60 s after it is measured again. The bucket refills between such tests, and refused joins drain it, so a waiting crowd keeps it empty.

Bursts of loss that end by themselves look like a limit that the pace has relieved. With 40% for 5 s in every 30 s, that model saw about 45% of its probes paced. No fix was tried.

**Cost.** A crowd that arrives just after a true limit has fallen adds up to a fifth to the viewers. The test still paces viewers, and recurs when the accepted loss has decayed, by calculation after about 8 minutes. Beside an accepted loss of 35%, a real limit is noticed only from 46%.

**Tests.** `PacketLimitEstimatorTest` has its 30% again, and `lossThatContinuesAtAlmostNoRateIsIgnored`. `heavyLossIsNeverIgnoredForLong` asserted the bug: that a loss of 35% at two rates is
a limit. `heavyLossIsNotIgnoredForLongIfTheRateStaysLow` and `limitIsFoundBesideHeavyRandomLoss` keep what it protected. `NodeAdmissionTest` covers the second fix.

**Remaining limit.** When heavy random packet loss begins, trackers delay viewers for 10 to 30 s.
