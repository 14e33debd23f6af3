# Viewers that start in the same second

## Problem
2,000 viewers that join within 1 s all need the same piece at the same time, so none is ever ahead of another. They took 79% of their bytes from servers
from 40 to 100 s after the start, against 9% when they joined over 60 s, and only seeks loosened that.

## Options
| Option | Verdict |
|---|---|
| Every viewer on a server draws a random lead | Not built. The long tail is on servers too, and would waste server bytes at each seek for nothing |
| **The shard sends a few uploaders ahead** | It already records the last four pieces that no peer had. Four within 2.5 s and one piece of each other are lockstep |

No new message was needed. The flag for a contended source makes a viewer fill a 60 s buffer; a viewer that gets it while it names no peer's lease may fill it from its server.
Its followers then contend for its slots, fill their own buffers, and can be followed in turn.

## Numbers
`sim`, seed 1, 2,000 joiners on one title, 300 s scored. Delivery cost, by the shortages that appoint one leading slot and by how long a viewer leads:

| Shortages, duration | Joins over 1 s | Over 8 s | Over 60 s |
|---|---|---|---|
| Off | 91.3% | 53.0% | 14.9% |
| 24, 120 s | 49.7% | 36.2% | 13.5% |
| 8, 120 s | 47.5% | 34.4% | 13.5% |
| **4, 120 s** | 44.0% | 34.0% | 12.8% |
| 2, 120 s | 42.4% | 32.3% | |
| 4, 30 s | 45.5% | 36.5% | |
| 4, 400 s | 43.4% | 33.6% | |

No piece was late. `peak` at scale 0.02 costs 67.45% with it and 67.46% without. The guess that few leaders would be cheapest was wrong: each of their bytes is one that they
would have taken from a server anyway. The optimum is flat, and 4 was taken over 2 because a false alarm sends fewer viewers ahead.

The server share still swings between 5 and 38% with a period of about 50 s, because leaders that filled together refill together. Random refill points are the next thing to try.
