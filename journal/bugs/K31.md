# K31: `mass-return` misses the gate, and a full-size simulation filled its heap

Status: fixed

From the journal's own runs.

**The heap: fixed.** `peak` at 2M held 73M `UplinkCensus.Uplink` objects. Each census was evaluated in a `ForkJoinTask`, whose result was kept for the report, and such a task keeps its lambda, and with it the census. A `CompletableFuture` drops it. `TaskRunnerTest` fails without that. The run at 2M was not repeated.

**The gate: explained, and still missed.** It is a cost, and breaks no promise. Viewers fetch up to 800 s ahead from near peers. During the partition they play those pieces and get no new ones, and 80 s later, at the crash, they have not caught up. After the restart nobody uploads for 47 s, so each piece that a cache lacks comes from a server. Recovery itself is complete: the share is at the reference's level within 30 s of the partition's end.

I tested that with `mass-return` in `sim` at scale 0.025, seed 1, against `--without-faults`, and again with a build that caps those leads at 6 s.

| Build | Pieces that starting viewers took directly from servers, over the reference's | Worst rise from the viewers' return on |
|---|---|---|
| Unchanged | 43,927 over 42,683 | 4.6 points |
| Leads of 6 s | 45,180 over 45,172 | 0.7 points |

The second build still missed the gate, with 3.1 points in a window with 407 viewers online.

**Not done.** Shorter leads would only raise the reference's cost. Leaving windows out of the gate would weaken it.

**Wrong turns.** With 4,000 viewers, two runs differ by 4 points by chance, which hid the effect; a test with 500 missed by 50 points. I then suspected copies, which that scenario does not make.
