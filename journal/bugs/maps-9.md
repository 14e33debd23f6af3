# maps-9: one tracker's full disk failed every push

Status: fixed

Found by a model testing maps and ALTO. A model testing the control group found it too (control-11). The command printed only "No space left on device", beside two healthy trackers.

**Cause.** A local write error became status 500, and clients move on only after 503.

**Fix.** It is 503 with the cause, and the client's message names the URL. The retry is safe since maps-4 and maps-16.

**Test.** `MapReplicationTest.trackerThatCannotStoreAMapReportsThatAndPassesThePushOn`.

The test fails when the fix's deciding line is removed, and the reproduction exits with 0.
