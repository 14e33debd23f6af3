# The search for a server without trackers, and the last delays in it

## The independent check
An independent review read the changes to replication, shards, maps, clients and the checker from cadfbfa
to c8c7aa4, and then ran the faults.

### Review
Reading found no wrong answer and no loss of data. Four tests or fixtures had been replaced:

| Change | Verdict |
|---|---|
| `RandomFaultTest`, for turn-taking (899d70a) | Weaker: it passed when every viewer ignored `isSourceContended` and filled a deep buffer. The old bounds apply again to viewers that take no turns (9938296), and that mutation now fails |
| `BrokenSystemTest`, slow clock (26ce7d9) | As strict: with a normal clock it sees no violation, and fails |
| `ClientFaultTest`, replays (734918a) | As strict: the recovery assertions stay, and `DatagramReplayerTest` checks each copy |
| `MultiHostTest`, fewer slots (9c7476a) | The same assertions, with more refusals to check |

### Runs
| Commit | Runs | Result |
|---|---|---|
| 3c5773a | Seeds 401 to 407 and 411 to 417, 8 minutes each | 416: one `live_source` violation. Late pieces, which are not judged here, were 0.09 to 0.87% |
| 3c5773a | Separate machines, 10 and 8 minutes | No violation, and every group recovered. In all: 4 power losses of every tracker and 4 of one, 12 partitions, 9 disk faults. The first 3 minutes had no tracker fault |
| c8c7aa4 | 416 | No violation, by chance: see below. I stopped 421 within a minute to free its machine |
| fedf050 | 416, and 10,000 simulated schedules | No violation |

For the last two rows I compiled the changed classes into the jars of 3c5773a. Every `ERROR` in the trackers' logs on separate machines followed a corrupt or full disk.

### The violation
In seed 416, servers changed their addresses at 414.8 s and again at 420.2 s, with all trackers down from 416.1 s. One viewer got no byte from 418.7 to 430.3 s.
The lab's descriptors show a new address after 4 s, and a viewer asked for one at most every 5 s. So it could get two outdated ones in a row, and the third too late.

A real-time run does not repeat, so I put those events in a simulated `process-faults` at `--scale 0.005`, with all servers of the largest ISP:

| Build | Between the changes | Violations |
|---|---|---|
| 3c5773a, c8c7aa4 | 5.4 s | 4 each |
| c8c7aa4 | One change only | 0 |
| A request every 2 s (fedf050) | 4, 5.4 (two seeds), 6.4 and 7.4 s | 0 |

While a viewer's servers keep failing, it now asks the account service up to 2.5 times as often. I did not measure that load. The search was still sequential;
[that was the root cause](#the-sequential-search). The real account service learns addresses from trackers, so during their outage it would have no new ones at all.

### Wrong guesses
- I expected c8c7aa4, which bounds the avoidance of servers, to have fixed seed 416, and the rerun passed. Only the simulation showed that it had not.
- A leader now steps down after 3 s, so I expected one that can send but not receive to block its group for that long. In five such cases another
  replica led 1.1 to 1.4 s after the partition was requested.

## The sequential search
fedf050 had not fixed the cause of seed 416, but only one of the delays that add up. Each silent server cost 0.7 s, every seventh 2.8 s, and each refusal up to 1 s.
Three of six sweeps of 10,000 schedules had failed a seed or two in this way. The lab also hid most of it: its descriptors name 6 servers, and a real one names the live candidates and up to 64 more.

`ServerSearchTest` reproduces it without trackers. Before the fix, the viewer had no piece 10 s after the deadline behind 20 silent servers, or behind 64 full ones.

| Option | Verdict |
|---|---|
| Shorter timeouts | They fail distant servers ([deadline.md](deadline.md#the-connect-timeout)), and the time stays linear. Not built |
| A TCP probe of all servers | The kernel accepts for a paused or full server. Not built |
| Ask all at once | Every live server would start sending 2 MB. Not built |
| Overlapping requests at a rising rate; the first byte wins (6468c62) | Chosen. It starts only after a direct request has failed |

| Simulated, one seed | Before | After |
|---|---|---|
| The events of seed 416, `process-faults` at `--scale 0.005`: late pieces of 138,000 | 333 | 131 |
| `steady` at `--scale 0.002` | | The same pieces, shares and latency |

There was no violation in schedules 1 to 300 at 6468c62, or in 301 to 1,500 at f8341c0. Servers that have refused are still asked once a second in all: faster passes would
multiply the load on servers exactly when they are full.
