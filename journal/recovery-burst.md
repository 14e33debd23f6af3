# The burst after a long outage

## Problem
`tracker-outage` and `quorum-loss` missed the gate's send rate of 1.5 in `sim`, with up to 1.61. The peak is not in the outage but 10 s after it. Counted by purpose, it has three parts: the first exchanges of late viewers,
a second exchange from each peer, whose stamp has expired, and the heartbeats of those that came back first. A return from a fallback shard adds a hint, a list and the move of the slots.

## Options
`sim`, one run each. A cell is the send rate and the rise of the server share in points, whose limit is 2. The builds differ between the groups of rows.

| Change | `tracker-outage`, scale 0.015 | The same, 0.05 | `quorum-loss`, 0.05 | The same on three trackers |
|---|---|---|---|---|
| None | 1.45; 1.1 | | | |
| **A peer echoes its new stamp within 6 s**, not at once (4.5 and 9 s in the first column) | 1.41, 1.39; 1.1 | 1.50; 1.0 | **1.51**; 0.2 | **1.53**; 0.6 |
| Also probes of the home shard every 16 s, not 12, and after a minute of silence a spacing of 8 s, not 6 | 1.35; **2.4** | 1.40; **2.9** | 1.47; 0.2 | 1.44; 1.6 |
| The same with 7 s | 1.36; 1.9 | 1.43; 1.9 | | 1.45; 1.1 |
| With 6.7 s, on other seeds ("Spread the return from a long outage") | 1.37; **2.5** | 1.42; 1.95 | 1.47; 0.2 | 1.46; 0.9 |
| **Probes every 16 s, and the spacing stays 6 s**, on those seeds | 1.43; 1.9 | 1.49; 1.5 | | 1.43; 0.9 |

A slower return lowers the peak and raises the server share, so both limits are close. I tuned the spacing to a value that then failed on another seed, and it had never been needed: three trackers passed because of the probes.
At these sizes, the share also swings by 2 points with a period of 15 s before any fault.

## `mass-return`
Its `overloaded` refusals went with the new pacer, and its send rate is 1.21 to 1.26. **It still misses the rise.** Without `--reference`, the gate scores the minute in which almost nobody is online, when no peer can exist.
With it, the rise was 3.9 and 4.3 points. At the larger size, it came after the crash, while both runs fetched 90 to 150% of the played bytes from servers, and not after the partition. The cause of that difference was not found.

A restarted viewer offers no slot for 47 s, which is why that lasts so long. It could store the shards that it has offered slots to, and end the hold once they confirm, as a server does. That costs a sync for each
new shard, and was not built.
