# Seeded fault schedules

## Problem
The reference scenarios have one fault at a time, at round times. The bugs that break promises need faults that overlap. A schedule is 170 s
of a 150-viewer world with 40-piece caches, clocks off by up to 1.9%, and 2 to 12 random events, half of them within 2 s of the previous one.
It costs about 0.4 CPU-seconds. Of the first 150 seeds, 32 failed.

## What they found
| Finding | Cause | Fix |
|---|---|---|
| `live_source`: a viewer never fetched a piece (seeds 12, 16, 35, 42 and others) | The fetcher skipped a whole cached range at once. If one of its pieces was evicted before its turn, nothing went back for it | It rewinds to a skipped piece that is missing, until that piece's deadline. Fetched pieces are exempt, or a tiny cache would refetch in a loop |
| `live_source`: a viewer starved while trackers were unreachable (21, 132, 160, 187) | Its descriptor dated from a server outage and named only the servers that were live then | Descriptors name silent sites too, last |
| `durability`: an acknowledged eviction was undone (3) | A shard dropped an empty record after 20 s. A registration delayed by 30 s then restored the old holdings. They were never listed, for lack of a fresh echo | Empty records are kept as long as others |
| `silence`, in the 11 failures with delays up to 40 s | The checker's error: it dated a discarded list by its arrival | The simulator shows it such a reply when it is sent. Every issued list is still checked, and the viewer still receives the late copy |

My first fix of the skipped piece went back only to pieces whose turn was still ahead, and left seeds 35 and 52 failing: a piece is needed until its
deadline, not only until its turn.

With those fixes, seeds 1 to 500 passed, and 12 of the next 2,000 failed:

| Finding | Cause | Fix |
|---|---|---|
| `map_version` (1829) | A viewer ignored the version of a list from a shard that it had just left, and then used an older list | Every timely list raises the stored version |
| `hash`: a refetch from the corrupt peer (797) | The viewer was given that peer again, and only pending accusations kept a peer out | The piece's job remembers the peer |
| `hash`: accepted before its last byte (894) | The checker's error: it forgot a running refetch when the piece's turn came | It keeps the record |
| `live_source` after `move_title` (649, 834, 1015, 1282, 1334, 1816, 1837) | Judging by their timelines: the title left the servers of the viewer's descriptor, and no tracker answered | A viewer fetches a new descriptor when all its direct servers have failed |
| `live_source` (2258) | A viewer that was cut off from all peers never took the direct path while lists kept naming a source | After four attempts at a late piece, it alternates with the direct path |
| `hash` (2189) | The model's error: a false accuser skipped verification of a piece that really was corrupt | It falsely accuses sound transfers only |

## The first run of 10,000 schedules
It failed 7 seeds that the first 2,500 had not reached.

| Finding | Cause | Fix |
|---|---|---|
| `live_source` (5892, 9745) | The fix above, itself: a descriptor fetched while the title was on no server replaced the list with an empty one, and with no server left to fail, nothing asked again | An empty list is ignored, and having no server also prompts a request |
| `live_source` (8911, 9260) | The three oldest cached pieces are held but no longer reported. The fetcher took them for missing and stalled on them during a server outage, while the player went on. Each refetch also evicted the next piece, so one seek refetched the whole cache | The fetcher skips every held piece |
| `live_source` (2787) | First taken for the same cause, wrongly. A smaller cache evicted a piece just after its turn; the fetcher paused its clock for the refetch, and so never reached the piece that the player needed | Such a refetch does not pause the clock |
| `map_version` (2964) | A list arrived on a link that had just been closed, so its version was ignored | Every authenticated list raises the stored version |
| `hash`: an offender still listed after four reports (8553) | Blame for a stitched piece comes after its lease has ended. Which leases a viewer had is leader-local, so after a failover the reports were ignored | For one lease duration, a new leader accepts reports of corruption without that proof |

## Pauses, address changes, replays and one-ISP partitions
These were added later, as 1 to 4 further events, so a seed keeps its earlier ones. A restart now also changes the port. They failed 7 of the
first 2,000 seeds, all on `live_source`; [faults.md](faults.md#bugs-in-the-product) has the causes.

## Not drawn
The loss of more than one disk, and wall clocks. A full or corrupt disk would be the same model as a crash or an empty disk, so only real processes get
them. Raft itself is modelled, so its faults are found only there too.

## Loaded trackers
`fault-loaded.yaml` has 500 viewers on trackers at 70% of a packet limit and of their CPU, and runs until 90 s after the last fault. A schedule costs 2.4 CPU-seconds. It found no violation, and 13 lasting overloads in 300 seeds:

| Finding | Cause | Fix |
|---|---|---|
| Paced long after random loss (7 and 11, before that run) | The received rate under loss was taken for a limit | A higher rate disproves a limit |
| Paced at 80% of the true limit (62, 103) | At 140 exchanges a second, noise in the retry share ended every probe | A probe allows for the sampling error |
| Overloaded after a crowd (72, 202, 293) | The check's error: the crowd stays, and the run without faults ends at the limit too | Such a run fails only above 30% unanswered |

The same 300 seeds then passed. The third row is a weakness as well: those runs lost 10 to 25% of their needs without pacing, because the lowest of 16 small samples rarely reaches 15%.
