# uncounted-pieces: some cached pieces had no event

Status: fixed

Found by a model testing the viewer SDK. With four readers, `watch` counted 153 to 167 of its 200 cached pieces.

**Cause.** Only a finished transfer reported its piece. One that was cancelled after its last block left the piece to `Playback`, which cached it silently.

**Fix.** `Playback` reports such a piece to the listener and the trackers, as on time. Pieces that were reported before the manifest arrived are marked, so none counts twice.

**Tests.** `ViewerBlockTest.pieceOfATransferThatIsCancelledAfterItsLastByteIsCounted`. `viewer/cached_pieces_lack_events` now counts 200 of 200.
