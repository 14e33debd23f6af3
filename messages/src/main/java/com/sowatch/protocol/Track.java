package com.sowatch.protocol;

/**
 * Consecutive pieces of a title that are played in order, such as one rendition.
 *
 * @param endPiece exclusive
 * @param pieceDurationMs the mean playing time of a piece
 */
public record Track(int firstPiece, int endPiece, int pieceDurationMs) {
  public Track {
    Arguments.checkRange("firstPiece", firstPiece, 0, Limits.MAX_PIECE_COUNT - 1);
    Arguments.checkRange("endPiece", endPiece, firstPiece + 1L, Limits.MAX_PIECE_COUNT);
    Arguments.checkRange("pieceDurationMs", pieceDurationMs, 1, Title.MAX_PIECE_DURATION_MS);
  }
}
