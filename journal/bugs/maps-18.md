# maps-18: concurrent exports of an earlier version crashed a tracker

Status: fixed

Found by a model testing maps and ALTO. 13 slow downloads filled a 2 GB heap at 6,000 PIDs.

**Cause.** Each export decoded its own copy, and held it until the client had read it.

**Fix.** At most two earlier versions are sent at a time; further requests get 503. Exports of the active version had the same flaw while versions kept changing, and now share the ALTO service's limit of four pinned versions.

**Test.** `MapReplicationTest.exportsOfEarlierVersionsAreLimited`.

The test fails when the fix's deciding line is removed, and the reproduction exits with 0.
