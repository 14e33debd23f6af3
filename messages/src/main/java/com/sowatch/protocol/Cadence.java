package com.sowatch.protocol;

/**
 * When a viewer needs its pieces, and how long it takes to fetch one. With it, a shard leases only
 * the {@link LeaseWindow windows} that those transfers need.
 *
 * @param intervalMs the time between the turns of two pieces
 * @param startMs the time until the transfer of the demand's first piece must start
 * @param downlinkMs the time that the viewer's own link takes for a piece
 * @param setupMs what each transfer takes before its first byte
 * @param guardMs the error of the viewer's estimate of a source's clock
 * @param maxLeadSeconds how far ahead of playback the viewer can store pieces
 */
public record Cadence(
    int pieceBytes,
    int intervalMs,
    int startMs,
    int downlinkMs,
    int setupMs,
    int guardMs,
    int maxLeadSeconds) {
  /** A list has at most this many assignments beyond the demand's slots. */
  public static final int EXTRA_ASSIGNMENT_COUNT = 3;

  /** A viewer starts a transfer up to this long after the time that it asked for. */
  public static final int START_TOLERANCE_MS = 250;

  public static final int MIN_INTERVAL_MS = 100;
  public static final int MAX_START_MS = 3_600_000;

  public Cadence {
    Arguments.checkRange("pieceBytes", pieceBytes, 1, Integer.MAX_VALUE);
    Arguments.checkRange("intervalMs", intervalMs, MIN_INTERVAL_MS, MAX_START_MS);
    Arguments.checkRange("startMs", startMs, 0, MAX_START_MS);
    Arguments.checkRange("downlinkMs", downlinkMs, 0, 65_535);
    Arguments.checkRange("setupMs", setupMs, 1, 65_535);
    Arguments.checkRange("guardMs", guardMs, 0, 65_535);
    Arguments.checkRange("maxLeadSeconds", maxLeadSeconds, 0, MAX_START_MS / 1_000);
  }

  public Cadence withStartMs(int newStartMs) {
    return new Cadence(
        pieceBytes, intervalMs, newStartMs, downlinkMs, setupMs, guardMs, maxLeadSeconds);
  }
}
