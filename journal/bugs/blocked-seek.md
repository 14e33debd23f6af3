# blocked-seek: a seek waited for the rest of another channel's piece

Status: fixed

Found by a model testing the viewer SDK. At 1 Mbit/s, a seek took 17 s while the previous connection was open. Of 16 connections, 8 timed out.

**Cause.** A slow link had one slot, so that each piece could meet its deadline. The earlier read held it to the end of its piece.

**Fix.** That of [starved-playback](starved-playback.md). More than 8 readers are served round-robin.

**Cost.** Pieces that share a slow link each end later, and may count as late.

**Tests.** `ReadFairnessTest.readsOnASlowLinkDoNotWaitForWholePieces`. In `viewer/seek_waits_for_previous_piece`, the seek now takes 1.4 s.
