# bitrate-peak: a fast first piece kept a viewer on one slot through a bitrate peak

Status: fixed

Found by a model rerunning earlier cases ([closing-audit.md](../closing-audit.md)): a scene of 14 Mbit/s beside three peers of 9 Mbit/s stalled for 4 and 12 s on shared cores.

**Cause.** The first piece comes from a server. Its rate remained the reference for one transfer, so two peers seemed to gain nothing. The model stalls for 4.9 s with a server of 160 Mbit/s, and not with one of 64. The real stalls were not traced, so they may have another cause too.

**Fix.** A single transfer that reaches the slot rate replaces a reference that is over 1.4 times as high.

**Cost.** A waiting reader on a varying link may get a second slot that gains nothing.

**Test.** `ReaderTest.fastFirstPieceDoesNotHideTheGainOfASecondPeer` failed without the fix.
