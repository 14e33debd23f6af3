# maps-19: a corrupt map file on a running tracker was not fetched again

Status: fixed

Found by a model testing maps and ALTO. After one flipped bit, every `map revert` to that version failed with status 500.

**Cause.** Only the start quarantined files, and only those of the latest chain.

**Fix.** Files are verified at the start and before each use. A corrupt one is quarantined, the request gets 503, and the tracker fetches a snapshot of that version from another. A version that this tracker skipped also gives 503, since another may have it. This closes the lead that `map history` showed corrupted headers, and a corrupt delta is no longer sent to peers.

**Cost.** A start reads every retained map file once. A repair uses one of the four retained snapshots.

**Test.** `MapReplicationTest.runningTrackerRepairsACorruptFileOfItsHistory`.

The test fails when the fix's deciding line is removed, and the reproduction exits with 0.
