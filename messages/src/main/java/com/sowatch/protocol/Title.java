package com.sowatch.protocol;

/**
 * The size and pace of a published title.
 *
 * @param id assigned densely by the catalogue, and never reused
 * @param pieceBytes the length of every piece but the last
 */
public record Title(int id, long byteCount, int pieceBytes, int pieceDurationMs) {
  public static final int DEFAULT_PIECE_BYTES = 2_000_000;
  public static final int MAX_PIECE_BYTES = 16_000_000;
  public static final int MAX_PIECE_DURATION_MS = 3_600_000;

  /** The unit that can be verified alone. Blocks count from the start of their piece. */
  public static final int BLOCK_BYTES = 16_384;

  public Title {
    Arguments.checkRange("id", id, 0, Limits.MAX_TITLE_ID);
    Arguments.checkRange("pieceBytes", pieceBytes, 1, MAX_PIECE_BYTES);
    Arguments.checkRange("byteCount", byteCount, 1, (long) pieceBytes * Limits.MAX_PIECE_COUNT);
    Arguments.checkRange("pieceDurationMs", pieceDurationMs, 1, MAX_PIECE_DURATION_MS);
  }

  public int getPieceCount() {
    return (int) Numbers.ceilDiv(byteCount, pieceBytes);
  }

  public double computeBitsPerSecond() {
    return pieceBytes * 8_000.0 / pieceDurationMs;
  }

  public int getPieceLength(int piece) {
    return (int) Math.min(pieceBytes, byteCount - (long) piece * pieceBytes);
  }
}
