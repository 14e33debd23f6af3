package com.sowatch.client.logic;

import java.util.List;

/**
 * The verified bytes of the open title that are only in memory: blocks of incomplete pieces, and
 * pieces that the disk cannot take or keep. Memory is not shared. Offsets are within the piece.
 */
public interface MemoryCache {
  boolean containsPiece(int piece);

  /** Returns how many pieces it can hold while the disk cannot keep prefetched ones, else 0. */
  int getCapacity();

  /** Returns whether the piece's block hashes are at hand, or can be expected with its bytes. */
  default boolean canVerifyBlocks(int piece) {
    return false;
  }

  /** Returns the start of the first missing block from that of {@code offset}, or past the end. */
  default int findMissingBlock(int piece, int offset) {
    return Transfer.alignDown(offset);
  }

  /** Returns the start of the first verified block from that of {@code offset}, or past the end. */
  default int findVerifiedBlock(int piece, int offset) {
    return Integer.MAX_VALUE;
  }

  /** Returns whether a reader waits for the index entry of its file, and so is about to read. */
  default boolean isLocatingFile() {
    return false;
  }

  /** Returns the pieces of which some blocks are verified, but not all. */
  default List<Integer> listPartialPieces() {
    return List.of();
  }
}
