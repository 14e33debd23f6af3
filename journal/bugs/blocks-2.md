# blocks-2: late block hashes hide a corrupt peer

Status: fixed

Found by a model reading the code, and reproduced with mock peers. A server took over 4 s for a piece's record, so the viewer fetched the whole piece. One peer sent a corrupt half and disconnected, another resumed, and then the record arrived.
The viewer rejected the copy, but reported no peer as corrupt. The reader's bytes were exact.

**Cause.** `BlockCache` had identified the block's source, but `DownloadEnvironment.findCorruptBlock` returned it only for transfers that had begun by blocks. The agent therefore waited for a verified copy to compare with, and that had only the reader's blocks.
By the code, the comparison could also read past the end of the cancelled transfer's buffer.

**Fix.** The agent learns of every corrupt block. Its job selects its range again before the next transfer, so it may change to blocks.

**Test.** `ViewerBlockTest.hashesThatArriveDuringAResumedWholePieceBlameOnlyTheCorruptPeer`.
