package com.sowatch.client.logic;

/**
 * The spacing of overlapping requests for the same bytes to different servers. It shrinks
 * gradually, because each request that may still be answered can waste bytes.
 */
public final class RequestPace {
  public static final int MAX_SPACING_MS = 500;

  /** With the timeout of a request, this bounds the open connections. */
  static final int MIN_SPACING_MS = 50;

  private RequestPace() {}

  /** Returns the delay before the next request, after {@code requestCount} (at least 1). */
  public static int computeSpacingMs(int requestCount) {
    return Math.max(MIN_SPACING_MS, MAX_SPACING_MS / requestCount);
  }
}
