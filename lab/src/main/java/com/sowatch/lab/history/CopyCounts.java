package com.sowatch.lab.history;

import com.sowatch.core.retention.RetentionModel;
import com.sowatch.lab.workload.World;
import org.jspecify.annotations.Nullable;

/**
 * The online copies of each block in one ISP, or in all. Threads may share it if they use different
 * titles. A count wraps at 65,536, far above those that affect a value.
 */
final class CopyCounts {
  private static final int OPEN_SHIFT = 16;

  private final World world;
  private final int[] @Nullable [] countsByTitle;

  CopyCounts(World world) {
    this.world = world;
    countsByTitle = new int[world.scenario().catalogue().titles()][];
  }

  /** Returns the packed counts of one copy. */
  static int packCopy(boolean isOpen) {
    return isOpen ? 1 + (1 << OPEN_SHIFT) : 1;
  }

  static int getCount(int packedCounts) {
    return (char) packedCounts;
  }

  static int getOpenCount(int packedCounts) {
    return packedCounts >>> OPEN_SHIFT;
  }

  int getPackedCounts(int titleId, int block) {
    int[] counts = countsByTitle[titleId];
    return counts == null ? 0 : counts[block];
  }

  void addPackedCounts(int titleId, int block, int packedCounts) {
    int[] counts = countsByTitle[titleId];
    if (counts == null) {
      int pieceCount = world.titles().getTitle(titleId).getPieceCount();
      counts = new int[Math.ceilDiv(pieceCount, RetentionModel.BLOCK_PIECE_COUNT)];
      countsByTitle[titleId] = counts;
    }
    counts[block] += packedCounts;
  }
}
