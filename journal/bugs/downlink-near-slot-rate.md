# downlink-near-slot-rate: pieces are late on a downlink just below the slot rate

Status: open

Found by a model writing the test of swarm-9, in the client's simulated cluster only. At 7.2 Mbit/s, a 4 Mbit/s title had 50 late pieces in 1,500 s, without copies. The guess, not checked, is that the link counts as fast from 6.8 Mbit/s, so two prefetches overlap. No fix was tried. `CopyTest.noPieceIsLateWithoutCopiesJustBelowTheSlotRate` shows it.
