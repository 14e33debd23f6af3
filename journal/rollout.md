# The off switch and the rollout

## Problem
An operator could turn peers off only for one ISP at a time, and had no control group. The switch must act within 20 s without a stall, but a viewer without slots sends an exchange only every 21 s, and a lease lasts 30 s.

## Options
| Question | Option | Result |
|---|---|---|
| Who decides | The account service marks descriptors | Acts only at a renewal, up to 20 minutes later |
| | The shard | Chosen. The cohort is a hash of the subject in the peer id, so no message or table gains a field |
| Viewers whose exchange is late | Wait | Up to 21 s and the running transfer |
| | Sources refuse uploads | Needs a new field in every client, and each refusal is a failure that its viewer must repair. Not built |
| | A hint for every viewer | 0.015 a second reaches 20% of them in time |
| | A hint only if the next exchange is over 13 s away | Chosen. That is a third of the viewers without slots, so the budget suffices while those are under about 55% |
| A viewer that goes to an origin gets no list, so nothing retires its lease | A range extension that ends at piece 0 | Chosen. dc6fd203's viewers already obey it |
| A title's key | Its id | A replacement would turn peers on again, so the policy stores the name |

## Result
`rollout.yaml` in `sim` at scale 0.1, seed 601, one run: 198,601 viewers, 5% for a minute, 100% for two, then off.

| | |
|---|---|
| Late pieces; violations | 3 of 12 million; none |
| Peers' bytes in each 5 s from the switch, GB | 417 before; 341, 135, 14, 0.01, 0 |
| Bytes of viewers outside the cohort | None before the switch. One piece ended in the 21st second after it |
| Exchanges for each viewer and second | 0.105 at 5%, 0.14 to 0.18 at 100%, 0.243 in the worst 5 s after the switch |

A rerun at 3f5995fa7 had 1 late piece of 12,277,627, which is 0.00001% against the limit of 0.01%, and 0.0002% in the worst 10 s against 0.5%.
It had no stall, no violation, and no forbidden peer byte. Peers' GB in each 5 s from the switch were 344, 137, 13, 0.02 and 0.

In both runs the lab's gate on the send rate is missed, at 2.3 times: it compares with the rate at 5%. Against the 5 s before the switch, the peak is 1.38 times.
