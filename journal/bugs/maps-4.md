# maps-4: a repeated request_id took effect twice

Status: fixed

Found by a model testing maps and ALTO. A model testing the control group found it too (control-10). On a tracker that had missed more than 16 versions, a repeated JSON patch removed a second prefix.

**Cause.** Earlier results were looked up in the local history, which has a gap after a catch-up by snapshot.

**Fix.** The transaction that moves `maps/head` also stores the result in a ring of 4,096 control keys. Followed versions do not use the ring. The same lookup lets a commit whose response was lost recognize itself after the head has moved on.

**Cost.** Up to about 1 MB in the control table, by arithmetic. A bare `request_id` that is repeated after 4,096 later operator changes is a new request; with the base revision header, which the CLI sends, it is refused instead.

**Test.** `MapReplicationTest.requestIsRecognizedAfterACatchUpBySnapshot`.

The test fails when the fix's deciding line is removed, and the reproduction exits with 0.
