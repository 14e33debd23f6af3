# Admission by measured saturation

**Superseded by [pacing](pacing.md)**; "Pace clients in place of detecting saturation" removed all of this. The rest is the record of that controller.

The first design is followed by [its replacement](#second-design), by [its corrections](#corrections), and by the end of [shedding members](#shedding-members).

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

## Second design
The first design met the targets in two of six storms, and refused 7.3% of the list requests of `one-title`.

### Causes
Each thread's CPU and run-queue time were sampled every second from `/proc/PID/task/*/schedstat`, beside the collector's log and the detector's state.
The settings are those of the table above, through `tools/benchmark-overload`:

| Name | Viewers | Three trackers on |
|---|---|---|
| A | 10,000 | One vCPU, from the end of the warm-up |
| B | 30,000, one shard | One vCPU for one and another for two, from the start |
| C | 20,000 | One vCPU, from the start |
| D | 50,000 | One vCPU each |
| E | 100,000 | Two vCPUs each |

1. **The compiler.** In A, it took 20 to 45% of the vCPU throughout, and Raft's fixed cost 45% before the storm. The serving threads waited 4 to 10 times as
   long as they ran. A thread's throughput varied fourfold within one storm.
2. **Members are permanent, and the measurement was momentary.** At a utilization of 30% in a quiet second, A admitted 18,000 viewers in 8 s, and collapsed at the next
   burst of compilation.
3. **Retransmissions kept a collapse going.** Once replies took over 250 ms, the offered load doubled, and went to followers on the same vCPU.
4. **Viewers without a source ask every second**, four to ten times the usual rate. A's servers are full at about 25,000 viewers.
5. **Pauses of the serial collector** lasted up to 2.8 s on a shared vCPU with an untouched heap. One of 1.3 s caused an election, and the new leader's code was interpreted.
6. **`one-title`**: a high share of joins alone counted as a storm and lowered the limit to 55%, although its threads need 60 to 75% at 1M viewers.

A refusal cannot be made much cheaper. It takes about 15 µs against 26 for an exchange. In a storm, half of the serving thread's time is the kernel's, and no Java method has over 5%.

### Steps
Single runs on a machine whose other vCPUs were all busy, where the first design failed A (64% refused, 4,478 sources expired) and passed B twice. They show direction, not gain.
Rows with "touched" used `-XX:+AlwaysPreTouch`.

| Step | Rest refused; sources expired |
|---|---|
| The first design, with all compiler threads at nice 10 | A: 62%; 6,119. A leader moved just before the storm |
| Newest first, a limit of 75 to 85% and no storm mode | **Worse.** A: 48%; 6,759. B: 54%; 18,636. Both void. Followers answered 13,000 exchanges a second with hints |
| Followers refuse joins when hints are costly; longer batches under load (touched) | A: 50%; 8,007, void. With FIFO order: 62%; 7,590, and it collapsed 10 s earlier |
| A reserve that grows with shedding (touched) | A: 59%; 6,577. With compilers at nice 5: 69%; 1,536 |
| A storm is admitted against the peak utilization, and stops on a shortage of sources (touched) | A: 84%; 158. **With compilers at nice 5: 99.94%; 0**, at less than half the utilization. B: void and collapsed, while a build ran on its vCPUs |
| Only C2 at nice 5, set by the tracker | A: 89%; 34, with elections and two leader transfers. B: 83%; 416, void |
| Nice 10, a storm limit of 60%, a peak that decays in 20 s (068058c) | B: 99.98%; 0. C: 89%; 99. A: 52%; 4,797, void: one shard never shed, and admitted 15,000 viewers without a source |
| A shortage counts outside a storm too; a storm ends later than it starts (00c5de4) | [Below](#runs) |

No run isolates the gain of newest-first order or of the longer batches. Newest-first has a cost: when members alone overload a thread, the oldest datagrams
are discarded without a reply. The detector's test of that case now uses 120% of capacity, not 150%, because its model had priced a refusal at a fifth of an exchange.

### One title
1M viewers on a quiet 32-vCPU VM, one run each unless two figures are given.

| Commit | Change | Scored | Refused | Generator lag at p99 |
|---|---|---|---|---|
| 068058c | A storm is recognized by shedding | 35 s | 0.17%; none in the crowd's first 10 s | 1 ms |
| 00c5de4 | | 100 s | 5.5%. A brief shedding started a storm, whose limit was below the members' own load, and 25,000 retrying viewers kept it going | 77 ms |
| 6913529 | A storm is a share of the work; a limit of 90%; even partitions | 180 s; 90 s | 1.1%; 2.2%, mostly in bursts as the last viewers joined | 164 ms; 293 ms |
| 69aa430 | A trickle of joins is shed only on sustained load | 180 s | 0.011% | 133 ms |

ead72aa sent a crowd's excess joins to other shards until the split, and f2e1715 removed it: the home shard had refused nothing without it.

### Runs
Rest refused, and expired sources if any. Each figure is one run. "Busy" is the machine of the steps above; the others ran side by side on separate vCPUs of a quiet VM.

| Commit | A | B | C | D | E |
|---|---|---|---|---|---|
| 00c5de4 | 99.97%, 99.94% | 99.2% | 99.99% | 99.96%, 99.91% (void) | 99.93% (void) |
| 00c5de4, busy | 99.96%, 99.96% | 100%, **97.0% and 5** (void) | | | |
| 6913529 | 99.96%, 99.96% | **98.8%** | 99.90% | | |
| 69aa430 | 99.95% | 99.3%, **98.0%** | **97.9% and 8** | 99.3% | **97.9%** |
| 69aa430, busy | 99.96% | | | **98.8% and 1** (half the viewers; void) | |

Goodput stayed above 93% of its peak so far, except 88% in the void run of B. **The last two commits traded some margin in storms for `one-title`**, it seems: their higher
limit admits more before a storm is recognized. The runs are too few to be sure.

### Saturation
One shard with 30,000 viewers and one vCPU for each tracker, with 10,000 slots a server. After the warm-up, 300,000 viewers join over 120 s. Two such runs ran side by side at 69aa430, one
with `findRefusal` edited to return null. The figures are thousands of exchanges acknowledged a second, over 5 s.

| Viewers, thousands | 124 | 149 | 173 | 185 | 209 | 257 | 316 |
|---|---|---|---|---|---|---|---|
| Default | 32.5 | 33.7 | 37.7 | 36.0 | 34.0 | 34.2 | 32.2 |
| No shedding | 32.9 | 40.4 | 44.1 | 49.2 | 39.7 | 57.2 | 41.7 |

Without shedding, retransmissions doubled the offered load after 49,200, later acknowledgements include duplicates, and sources expired. By default none did.

### The second after `overload`
The storm's admitted viewers all leave in its last millisecond, and half send a notice. That second had 1.99 times the mean at 00c5de4, and the next busiest 1.05 times, so retries play no part.
d3d6009 spread the departures over 10 s, and 985d101 undid that, because it only made the workload easier. Joins now stop at 95% of a fixed limit, which admits
about a fifth fewer of the storm's viewers and lowers goodput by 5%. The second then had 1.73 and 1.76 times the mean in two runs.

### Turnover
The first run with admission by saturation refused 0.8% of its list requests; an earlier one, on eight vCPUs, had refused none. 4,000 joins a second met cold trackers on five shared vCPUs, and one shard
shed for about a minute. The prediction also assumes that a joiner stays, which these do not. The leader's heap settled 80 MB higher after two changes of leader; the cause was not examined.

### Wrong guesses
- Newest-first order was expected to end collapses by itself. On a shared vCPU, the requests that it leaves unanswered go to followers, which take the leader's CPU.
- The 2 s before a split were expected to use up the refusals of `one-title`. They had none.
- Lowering the compiler's priority also removed an early warning. A thread now waits little until the CPU is exhausted, and C went from 40% to saturation within 5 s.

## Corrections
Each serving thread logged its meter and the drop counters once a second, in a build that differed only by that line. The other 24 vCPUs were busy. A to D are the settings
[above](#causes), now through the lab's `--tracker-cpus`. That option confines trackers from the start of the warm-up, so A is harder than it was: it used to warm up on all vCPUs.

### The storm sustained itself
A cold start of 170,000 viewers on one shard began a storm, whose limit of 60% stopped at 95,000 members. The others retried for ever, and their refusals kept the storm on.

| Option, in the detector's model | Result |
|---|---|
| Move the limit, and the peak, to their normal values over 40 s, for all joins | Admits everyone. But the backlog reaches 1 s in a lasting storm, and 3.2 s when capacity varies threefold |
| The same, keeping the peak; final limits of 85 to 95%; restoring the reserve from a backlog of 100 or 200 ms | Backlogs of 1.3 to 2.2 s when capacity varies. Below 95%, some viewers are never admitted |
| Release the reserve over 20 s, only to exchanges with a sequence above 1 (a80e3e1, fc4b1ac) | Admits everyone, and first attempts are treated as before. Chosen |

On real trackers at 8c0e07a, that start was in a storm for 50 s, and all 170,000 were admitted at a utilization of 70% (one run). It still refused 3.9% in the scored 40 s, after one backlog of 2.2 s.
The run was void from generator lag, and the cause of that backlog was not found.

The viewers of `join-storm` never retry, so it does not test the released reserve. **A real storm of retrying viewers is admitted up to 90%, with less margin.** Only the model covers that.

### The missing 2%
It was not lost during the storm. In every run of B and D that had drops, all were `RECEIVE_BUFFER_FULL`, in the storm's last second, when the admitted viewers' leave notices arrive together. The more viewers a run
had admitted, the more it lost, as in the runs at 69aa430. The thread handled 256 to 512 datagrams for each 1,024 that it read, while its queue had room for three receive buffers. It now reads until the socket is empty or the queue is full (8c0e07a).

The same notices are the busiest second after a storm. No other second exceeded 1.11 times the mean. Delaying or omitting a notice would keep a departed viewer's slots and listing, so that was not tried.

### Runs after the corrections
Rest refused; sources expired. One run each.

| Build | A | B | C | D |
|---|---|---|---|---|
| 4155191 | | 99.93%; 0 (void) | 42%; 6,117 (void) | |
| With `--tracker-cpus` | | 100%; 0 (void) | 37%; 2,730 (void) | |
| Touched heaps, and the reserve released to every join by mistake (4e4d93f) | | 97.2%; 0 (void) | 40%; 8,899 | 97.0%; 0 (void) |
| The same, and members served before other senders in a backlog; not committed | | | 17%; 5,697 (void) | |
| 4e4d93f with Nettle's cipher in the trackers | | | 45%; 10,947 | |
| First exchanges have sequence 1, and bursts are read first (4c1dafb, 8c0e07a) | 55%; 6,740 | 99.91%, 99.94% (void); 0 | | 99.99%, 99.85%, 99.04% (all void); 0 |

No run separates the last two changes. D admitted nearly as many viewers with them (37,700 to 39,400 exchanges a second, against 43,200), and lost 0 to 8,300 datagrams against 28,600.
Void runs had generator lag. The generator used Shenandoah up to the first run of D at 8c0e07a, except for ZGC in the first row, and the parallel collector after it. E did not fit on the eight vCPUs.

**A and C fail for lack of CPU.** Their vCPU is fully used from the start of the warm-up: 40 to 60% for replication, and 10 to 20% for the compilers, which in B take over 20 s of CPU before the storm.
Cold threads refuse about 20,000 joins a second in all, and retransmissions triple the offered load once replies are late. Touching the heaps cut the longest collection from 3 s to 0.2 s, and did not save C.

### The heap after a change of leader
Nothing leaks. A tracker that had led three shards and given up two had one live `Shard`. A shard in virtual time, with 1,000 new sources a second, gave these class histograms:

| | Members | `Member` | `byte[]` | `long[]` | `Object[]` |
|---|---|---|---|---|---|
| Level | 330,000 | 71 MB | 36 MB | 21 MB | 6 MB |
| 325 s after an election | 656,000 | 142 MB | 70 MB | 41 MB | 15 MB |
| 1,000 s after it | 330,000 | 71 MB | 70 MB | 33 MB | 17 MB |

A new leader does not know when a source was last heard, so it retains every record for another 330 s. The cell array, the hash tables and the expiry buckets double meanwhile, and stay so. Shrinking at a quarter
of the capacity would not have released them. A fix for frequent elections would have to log each source's silence.

### Members alone at 150%
The detector's test stays at 120%. With a refusal at half the cost of an exchange, answering 150% of capacity means refusing two thirds, so goodput is 50% of capacity, and the test expects 75%.

### Wrong guesses
- Collector pauses were expected to cause the missing 2%. No drop followed one in B or D.
- A first exchange was assumed to have sequence 1, as the protocol says. Holdings took numbers from the same counter.
- Serving members first was expected to keep sources alive in a collapse. Its one run was unhealthy before the storm, and no better in it.

## Shedding members
`peak` at 1.2M and 1.4M viewers refused lists for 25 to 40 s after each change of leader, and once expired 68,000 live sources ([the runs](cluster-generator.md#the-runs)).
The design that refused members is in a77b0e5, and 3719959 removes it.

### Method
Three trackers with three shards run `peak` for 65 s, with the crowd at 5 s and the kill at 25 s. At `--scale 0.22`, the busiest shard has about 175,000 viewers and needs 55 to 65% of
its thread. Trackers and datagrams are real, and transfers are modelled. These builds are dc1de23, with or without the changes, and with two uncommitted edits: each serving thread logs its counters and CPU time once a second, and
the initial viewers join in the first 40 s of a 60 s warm-up. Other work ran on the machine's other 12 vCPUs. A shard of 123,000 viewers, at 43%, peaked at 87% and shed nothing.

### Cause
1. **A failover doubles the load for 4.5 s.** Each source sends one exchange to get the new leader's stamp, and another to echo it. 44,000 exchanges a second became 85,000, against a capacity of 70,000 to 80,000.
2. **After 2 s of that, two thirds of all exchanges were refused.** The backlog is the time since the queue was empty, not a delay, so a queue of 150 ms counted too. Shedding then took half of the work by the meter.
3. **A refusal costs about 70% of an exchange**, 9 to 10 µs against 13, and the meter assumes 50%. Admitted exchanges fell from 68,000 a second to 24,000 to 29,000, which is below the shard's usual load.
4. **A refusal raises the load.** A refused heartbeat returns in 1 to 3 s instead of 4. A refused refresh is followed at once by the heartbeat that it carried. So the backlog, and with it the shedding, did not end.
5. The thread still discarded up to 65,000 datagrams a second. Exempting overdue sources could not help those.
6. The members' refusals counted as a storm, which refused every join for another 6 s after the backlog.

Any 2 s of saturation could start this. In one run it began before the kill, on a shard at 80%. That is probably the unexplained backlog of 2.2 s [above](#the-storm-sustained-itself), which was not rerun.

### Steps
One run each, two at a time on 10 vCPUs each. The cells give list requests refused; live sources expired; and the generator's lag at p99, which voids a run above 100 ms.

| Step | `--scale 0.22` | `--scale 0.26`: the shard needs about 74% |
|---|---|---|
| Before | 6.4%; 11; 104 ms | 27%; 66,364; 363 ms |
| Shed no member | 0.33%; 0; 150 ms | 2.9%; 81; 64 ms |
| Also shed a trickle of joins only on sustained load, not on a backlog of 1 s (3719959) | 0.11%; 0; 88 ms | 1.3%; 409; 102 ms |

In the last run at 0.22, 1,327 of the 1,408 refusals for overload came from a follower that was about 30% busy with hints. It now refuses misdirected joins only if they are a large share (6027743).
In the runs below, that left 0 to 682 such refusals, most of them before the kill.

### Before and after
Alternating, on 20 vCPUs, at `--scale 0.22`. All six runs were valid, with no violation and at most 3 late pieces of 7.6M. The host's speed varied, so the last column gives the shard's CPU share before the kill; only seed 1 compares equal conditions.

| Seed | Refused | Expired | Seconds with over 50 refused lists | List p99, ms | CPU share |
|---|---|---|---|---|---|
| 1 | 2.1% → 0.056% | 0 → 0 | 14 → 4 | 1,543 → 671 | 65% → 65% |
| 2 | 16.5% → 0.004% | 13,027 → 0 | 39 → 1 | 15,167 → 659 | 78% → 61% |
| 3 | 18.7% → 0.007% | 17,559 → 0 | 36 → 1 | 18,815 → 659 | 65% → 55% |

Unedited builds then ran [the whole timeline](release-results.md#peak) with 915,000 viewers on 6 shards, once each. Both runs were valid.

| Commit | Refused | Expired | List p99; in the worst 5 s |
|---|---|---|---|
| a77b0e5 | 1.64% | 906 | 1,439 ms; 9.2 s |
| af8b5fc | 0.001% | 0 | 75 ms; 2.7 s |

The storms did not change. Rest refused, in one run each, side by side; no source expired, and both runs of D were void. C was not run.

| Commit | A | B | D |
|---|---|---|---|
| a77b0e5 | 99.92% | 97.9% | 99.82% |
| af8b5fc | 99.90% | 99.03% | 99.95% |

### Members alone, without CPU
The cost is that an excess of members gets no explicit refusal. The detector's test of that case used to require refusals and a short queue at 120% of capacity, in a model whose refused members never returned. It now requires full goodput
at 150%, so it is stricter on goodput and no longer checks for an answer.

To look for a regression, three trackers with 280,000 viewers were confined to one vCPU for 30 s. **Both designs collapsed**, from 61,000 acknowledgements a second to under 5,000. One run each; both were void, and had one late piece.

| | Refused | Expired | From the release to a normal offered load |
|---|---|---|---|
| Before | 32% | 198,032 | About 28 s |
| After | 13% | 181,968 | About 12 s |

### Which joins are retries
A sequence above 1 also follows a change of title, or the redirect of every join to a split title. A storm now remembers the peers that it has shed, in a table of 262,144 ids (af8b5fc). A flag in the exchange would be exact, but changes the protocol.
Only the detector's model covers this, because no scenario has a storm that retries. `one-title` on 20 vCPUs refused 0.026%, in a void run.

### Options that were not built
- **Pacing the echoes.** Sources would stay unlisted for another 4 s, and their viewers would ask for repairs instead.
- **Answering a stale echo with `ECHO_REQUIRED`, without a commit.** By the costs above, it saves about a tenth of the doubled load.
- **Refusing a bounded share of members.** Each refusal displaces 0.7 acknowledgements, and the rest would still be dropped.

### Wrong guesses
- The storm's limit was suspected. It only prolonged the refusals, and only because members were shed: without that, no storm began.
- Members were shed to keep overload explicit and the queue short. On real clients it did neither.

## Next
In a storm, also limit joins by the idle time of the tracker's CPUs. Make a refusal cheaper than opening the exchange. Postpone leader balancing during a storm: a new leader has cold code and does not know of the storm.
Give a split title's home shard a smaller partition, because it also redirects every join.
