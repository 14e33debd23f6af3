package com.sowatch.tracker.control;

import com.sowatch.protocol.Limits;
import java.util.concurrent.ThreadLocalRandom;

/** The blocks of title ids that are skipped because a lost history may have used them. */
final class TitleIdGaps {
  /** Set from a start of the whole cluster until the next id is assigned. */
  static final String COLD_START_KEY = "titles/cold-start";

  private TitleIdGaps() {}

  static int drawAfterLoss(int nextId) {
    return drawGap(computeMinGapAfterLoss(nextId));
  }

  static int computeMinGapAfterLoss(int nextId) {
    return computeMinGap(nextId, 16);
  }

  /** Such starts are far more frequent than losses. */
  static int drawAfterColdStart(int nextId) {
    return drawGap(computeMinGap(nextId, 1_024));
  }

  private static int computeMinGap(int nextId, int divisor) {
    return Math.max(0, Limits.MAX_TITLE_ID - nextId) / divisor;
  }

  /** Random, since one backup or disk copy can be restored twice. */
  private static int drawGap(int minGap) {
    return minGap + ThreadLocalRandom.current().nextInt(minGap + 1);
  }
}
