package com.sowatch.core.retention;

import com.sowatch.protocol.Limits;

/**
 * Divides a title into the blocks for which copies are counted. After the first 128, blocks double
 * in length every 64, so that a false report of the longest title costs 5 KB of counters.
 */
final class Blocks {
  private static final int MIN_LENGTH = RetentionModel.BLOCK_PIECE_COUNT;
  private static final int DOUBLING_BITS = 6;

  private Blocks() {}

  static int findBlock(int piece) {
    int unit = piece / MIN_LENGTH;
    int shift = Math.max(0, Integer.SIZE - 1 - DOUBLING_BITS - Integer.numberOfLeadingZeros(unit));
    return (shift << DOUBLING_BITS) + (unit >> shift);
  }

  static int getStartPiece(int block) {
    int shift = Math.max(0, (block >> DOUBLING_BITS) - 1);
    return Math.min(
        ((block - (shift << DOUBLING_BITS)) << shift) * MIN_LENGTH, Limits.MAX_PIECE_COUNT);
  }

  static int getMiddlePiece(int block) {
    return (getStartPiece(block) + getStartPiece(block + 1)) / 2;
  }

  /** Returns the number of blocks whose middle piece is below {@code piece}. */
  static int countBlocksBelow(int piece) {
    int block = findBlock(piece);
    return piece > getMiddlePiece(block) ? block + 1 : block;
  }
}
