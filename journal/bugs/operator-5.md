# operator-5: concurrent map patches were refused

Status: fixed

Found by a model testing the operator's tools; caused by the first write guards. 19 of 24 concurrent patches of different rows exited with 1.

**Cause.** Any write after the base was a conflict, and the command never started again.

**Fix.** A definite refusal has `Retry-After: 0`. `AdminClient` then takes a new id and base, unless an attempt had an unknown outcome or took over 10 s. The first try missed map pushes, whose handler sent its errors itself and dropped the header; all use `HttpCall.sendError` now.

**Cost.** Of n concurrent writers to one subject, the last may send its request n times.

**Tests.** `MapWriteTest.concurrentPushesAreAllPublished` and `AdminWriteTest.concurrentWritesToOneSubjectAllSucceed` fail without the header. The reproduction held in 2 of 2 runs.
