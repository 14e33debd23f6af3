# queued-overload: behind a queue of seconds, a lasting overload leaves requests unanswered

Status: open

Found in runs with 2M viewers. [hidden-queue.md](../hidden-queue.md) has the cause and five failed attempts: a pace acts after 5 to 10 s, and the queue fills sooner.

**Test.** `OverloadTest.lastingOverloadBehindAQueueLeavesFewNeedsUnanswered` is an expected failure. At 80% of the demand behind a queue of 3 s, two seeds left 21 and 23% of the needs unanswered; the limit is 1%.
