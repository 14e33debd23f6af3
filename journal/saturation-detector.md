# Detecting saturation: the second controller and its corrections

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
