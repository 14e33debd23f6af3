# limit-probe: a probe of a packet limit loses datagrams for a round or two

Status: open

Under a lasting overload, the estimate of a packet limit grows until datagrams are lost again. With 2,000 viewers at three times the limit, that loss is seen only when the estimate is 10 to 20% too high, since 70 to 140
exchanges a second give few retries. The pace has shrunk by then, and takes a round or two to recover. In that time 1 to 4% of the needs get no reply within 3 s. They hold a time to return, and the goodput does not fall.

It was there before hints, but the first probe came after the test's 100 s. Viewers now converge sooner, which shortens the estimator's first step.

| Attempt | Needs without a reply in the second half: polling; hints |
|---|---|
| None | 2.4 to 4.0%; 1.2 to 3.0% |
| Viewers' retries count without their quota while servers lose datagrams too | 2.4%; 1.1 to 3.3% |
| Steps of up to 80 s in place of 50 s | 0 to 3.0%; 1.2 to 1.5% |
| The queue returns to its length before the probe | 2.3 to 4.0%; 37%: the lower rate disproved the limit, and the pace ended |

A later attempt lowered a confirmed estimate by 5%. All eight runs of the test then passed, but it was dropped: the growth passes that margin after 1.6 steps of up to 50 s, so it moves the probe beyond the test's end and does not remove it.
It would also cost 5% of the goodput meanwhile. A slower probe conflicts with a quick return to normal: after a limit had doubled, viewers were still paced a minute later.

**Test.** `OverloadTest.probeOfAPacketLimitPostponesFewExchanges`, an expected failure.
