package com.sowatch.protocol;

/**
 * What keeping each piece of a range would save the operator. A device evicts the lowest first.
 *
 * @param endPiece exclusive
 * @param value comparable across titles and shards; it rises by {@link #STEPS_PER_DOUBLING} when
 *     the saving doubles
 */
public record RetentionValue(int titleId, int startPiece, int endPiece, int value) {
  public static final int MIN_VALUE = 1;
  public static final int MAX_VALUE = 255;
  public static final int STEPS_PER_DOUBLING = 8;

  public RetentionValue {
    Arguments.checkRange("titleId", titleId, 0, Limits.MAX_TITLE_ID);
    Arguments.checkRange("startPiece", startPiece, 0, Limits.MAX_PIECE_COUNT - 1);
    Arguments.checkRange("endPiece", endPiece, startPiece + 1L, Limits.MAX_PIECE_COUNT);
    Arguments.checkRange("value", value, MIN_VALUE, MAX_VALUE);
  }

  /**
   * Returns the value to store. A shard counts only the copies that are online, and an eviction is
   * final, so one low value must not decide it.
   */
  public static int blendValues(int storedValue, int newValue) {
    return newValue + (storedValue - newValue) / 2;
  }
}
