# blocked-refetch: a piece that was evicted before its turn was not fetched again

Status: fixed

Found by `lab faults scenarios/fault-base.yaml`, seed 702839 at 7d85600f, as a violation of `live_source`. The other 2,999 of seeds 700001 to 703000 passed.
A viewer seeked back into its cache, and the cache then shrank. It waited 17 s for an evicted piece beside a free server.

**Cause.** `ClockQueue` went back to the evicted piece, but three jobs for later pieces filled the queue, and those waited for their own turns. Playback through a reader has another queue.

**Fix.** After such a rewind, a piece before every job is admitted to a full queue.

**Test.** `ClockQueueTest` fails without the fix, and the seed passes with it.
