package com.sowatch.protocol;

import org.jspecify.annotations.Nullable;

/**
 * The pieces that a viewer fetches next. Every assignment in the answering list holds all of {@code
 * firstPiece} to {@link #getEndPiece}.
 *
 * @param pieceCount the pieces that cannot wait for the next exchange; with 0, the shard may leave
 *     the viewer on a source that is still fetching {@code firstPiece}
 * @param slotCount the concurrent transfers that the title's bitrate needs
 * @param minMapVersion the highest map version that the viewer has been served
 * @param isUrgent the deadline leaves no time for another failure, so a server is preferred
 * @param isFallback the viewer was redirected here, or its own shard is unreachable, so this shard
 *     must not redirect it
 * @param cadence absent if the viewer needs whole slots
 */
public record Demand(
    int titleId,
    int firstPiece,
    int pieceCount,
    int slotCount,
    long minMapVersion,
    boolean isUrgent,
    boolean isFallback,
    @OptionalField @Nullable Cadence cadence) {
  public Demand {
    Arguments.checkRange("titleId", titleId, 0, Limits.MAX_TITLE_ID);
    Arguments.checkRange("firstPiece", firstPiece, 0, Limits.MAX_PIECE_COUNT - 1);
    Arguments.checkRange("pieceCount", pieceCount, 0, Limits.MAX_PIECE_COUNT - firstPiece);
    Arguments.checkRange("slotCount", slotCount, 1, Limits.MAX_LIST_SIZE);
    Arguments.checkRange("minMapVersion", minMapVersion, 0, Long.MAX_VALUE);
  }

  /** Creates a demand for whole slots. */
  public Demand(
      int titleId,
      int firstPiece,
      int pieceCount,
      int slotCount,
      long minMapVersion,
      boolean isUrgent,
      boolean isFallback) {
    this(titleId, firstPiece, pieceCount, slotCount, minMapVersion, isUrgent, isFallback, null);
  }

  public Demand withCadence(@Nullable Cadence newCadence) {
    return new Demand(
        titleId,
        firstPiece,
        pieceCount,
        slotCount,
        minMapVersion,
        isUrgent,
        isFallback,
        newCadence);
  }

  /** Returns the same demand for other pieces, as far as a title can have them. */
  public Demand moveTo(int newFirstPiece, int newPieceCount) {
    int first = Numbers.clamp(newFirstPiece, 0, Limits.MAX_PIECE_COUNT - 1);
    int count = Numbers.clamp(newPieceCount, 0, Limits.MAX_PIECE_COUNT - first);
    return new Demand(
        titleId, first, count, slotCount, minMapVersion, isUrgent, isFallback, cadence);
  }

  /** Returns the most assignments that the answering list may have. */
  public int getMaxListSize() {
    return cadence == null
        ? slotCount
        : Math.min(Limits.MAX_LIST_SIZE, slotCount + Cadence.EXTRA_ASSIGNMENT_COUNT);
  }

  /** Returns the exclusive end of the pieces that a list must cover: at least one. */
  public int getEndPiece() {
    return firstPiece + Math.max(1, pieceCount);
  }
}
