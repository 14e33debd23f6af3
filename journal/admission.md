# Admission by measured saturation

**Superseded by [pacing](pacing.md)**; "Pace clients in place of detecting saturation" removed all of this. The rest is the record of that controller.

The first design is followed by [its replacement](saturation-detector.md#second-design), by [its corrections](saturation-detector.md#corrections), and by the end of [shedding members](shedding-members.md#shedding-members).

## Problem
The admission limit was a fixed rate. 24 cold trackers saturated below it, and one answered 80% of its exchanges with `NOT_LEADER` ([scale.md](scale.md)).

It reproduces with three trackers pinned to one vCPU and 20,000 viewers that start within 20 s. At cadfbfa, lists had stopped after 30 s and never resumed.
70 to 80% of the replies were `NOT_LEADER`, also in periods without an election. **The cause is the receive buffer.** Its 10,000 datagrams take a slow thread
seconds. After two timeouts a client asked a follower, which named the leader, where it timed out again. With no leader, it sent every 150 ms, 27 times its
normal rate. The leader meanwhile answered exchanges that their clients had already replaced.

## Method
One 8-vCPU AMD EPYC VM holds trackers and generator. Trackers and datagrams are real, and transfers are modelled. The scenario is `steady` with a warm-up of 50 s
and a `join_storm` of 40 or 50 s, and no `admission_limit`. Trackers run with `-XX:ActiveProcessorCount=1`, and so with the serial collector, and are pinned with
`taskset -a -p`. A storm's viewer leaves when it is refused, and stays if it gets no answer, so silent drops make the offered load grow without bound.

Each step below had one to three runs, which vary widely, and other changes to the tracker landed between them. They show direction, not gain.

| Step | Commit | Observation with three trackers on one vCPU |
|---|---|---|
| Clients back off: 250 ms, 500 ms, then half to all of the unanswered time, up to 6 s | 3e1bf3e, 53750a4 | Not run alone. A leaderless shard gets at most 10 datagrams from a client in 4 s, not 27 |
| Shed by utilization and backlog; discard the queue as the last resort; longer retry times under saturation | 7075955 | A cold start of 10,000 viewers completes. A storm still collapses goodput to 20% of its peak or less, but the trackers recover within 20 s of its end |
| Discard joins without a reply before refusing heartbeats | b3838ea, removed by 9965ca0 | **Worse.** A discarded join returns 250 ms later, and a refused one does not. In the collapse, refusals fell from 31,000 to 10,000 a second (that run was limited to C1) |
| A saturated follower refuses a join instead of naming the leader | b3838ea | Kept; not separated from the row above |
| Shed joins when commits are slow | 757c41a | Not enough: 30,000 joins were still admitted in 8 s |
| Weight a join by its later heartbeats | b31cf4f | The first storm in which goodput never fell below its level before. 3,600 sources still expired |
| Count `NO_SOURCE` replies as joins | 9439d6c | Once servers were full, each admitted viewer had asked every second: 5,000 repairs a second, and a collapse. In the next run, about 150 |
| Never refuse a source that was last heard 5 s ago | 0be2f14 | Not separable from the variation |
| Stop a storm's joins at 65% utilization, not 90%; count `NO_SOURCE` only in a storm | 0848ea1 | The results below. A title without servers no longer sheds the joins of other titles |

## Results
At 971efc4, with `offered_load: 3` for 40 s. Every run is listed. None had an election, a violation or a late piece.

| Trackers | Viewers | Acknowledged a second: before; in each 10 s | Rest refused | Live sources expired |
|---|---|---|---|---|
| Three on one vCPU from the end of the warm-up, three shards | 10,000 | 3,240; 5,860, 7,220, 7,750, 8,440 | 99.9% | 0 |
| The same | 10,000 | 3,240; 4,710, 6,420, 7,350, 7,750 | 99.8% | 0 |
| The same | 10,000 | 3,240; 5,440, 7,050, **5,930**, 8,000 | **79%** | **451** |
| One shard; one tracker on one vCPU and two on another, from the start | 30,000 | 7,150; 8,630, 9,790, 11,330, **5,380** | **66%** | **8,444** |
| The same | 30,000 | 7,200; 9,080, 10,760, 11,460, 13,790 | **95.5%** | 0 |
| Three on one vCPU from the start, three shards | 20,000, not all admitted before the storm | 2,730; 2,160, **1,130**, 2,500, 2,770 | **60%** | **5,268** |

With one shard, cadfbfa dropped 47,000 to 69,000 datagrams a second through the storm and after it, and the generator gave up. Another run of the first setting,
at 0848ea1 on a shared machine, fell to 1,950 and expired 6,713 sources; its generator stalled for 1.7 s once.

Goodput rises during a storm because the admitted joiners add heartbeats. The failures begin suddenly, from a utilization near 60%. The likely triggers are pauses
of the serial collector (up to 209 ms were logged) and recompilation: C2 took 29% of the vCPU in a profile of a storm. Neither was confirmed.

**The default limit against saturation.** There is no default rate. A trickle of joins stops at 80 to 90% of a thread's wall time, or 55 to 65% in a storm, and everything else is
admitted up to saturation. One unpinned thread served 18,500 exchanges a second at 31%, which extrapolates to 60,000. No run measured a warm thread's saturation directly.

**The cost** is a slower mass start. 80,000 viewers that joined one cold shard within 20 s were all admitted after about 30 s.

## A regression
The weight made `one-title` refuse 94% of its list requests at 13% utilization. Every join of a split title first visits the home shard for its redirect, and those
counted as joins although no heartbeat follows. 152435d redirects a join before admission. None of the storms above had a large split title. `turnover`, whose sessions
last 5 s, overstates a join's later load in a similar way, and has not been rerun.

## Wrong guesses
- Lost elections were thought to cause the `NOT_LEADER` replies. The queue delay does it alone.
- A refusal was thought to be nearly free. Reading, opening, sealing and sending remain, so a storm that refusals alone cannot absorb has no good outcome.
- Utilization alone was thought to be enough. A join is cheap when it is admitted, and its load arrives 4 s later.
- `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` was tried against deoptimization on the first refusal. It about doubled the utilization at the same load.
