package com.sowatch.core;

/**
 * Detects a swarm that lacks peer slots. A small swarm uses servers because nobody holds the
 * pieces, which no sharing of slots can fix, so only a large one counts.
 */
final class ScarcityDetector {
  private static final int WINDOW_EXCHANGE_COUNT = 256;

  /** A swarm of about 100 viewers fills a window in this time. */
  private static final int MAX_WINDOW_MS = 10_000;

  private static final int MIN_SHORTAGE_COUNT = WINDOW_EXCHANGE_COUNT / 8;

  /** Sharing slots ends the shortage that triggered it, so it outlasts the evidence. */
  private static final int SCARCITY_MS = 600_000;

  private int exchangeCount;
  private int shortageCount;
  private long windowEndMs = Member.NEVER;
  private long scarceUntilMs = Member.NEVER;

  void recordExchange(long nowMs) {
    if (++exchangeCount >= WINDOW_EXCHANGE_COUNT || nowMs >= windowEndMs) {
      if (exchangeCount >= WINDOW_EXCHANGE_COUNT && shortageCount >= MIN_SHORTAGE_COUNT) {
        scarceUntilMs = nowMs + SCARCITY_MS;
      }
      exchangeCount = 0;
      shortageCount = 0;
      windowEndMs = nowMs + MAX_WINDOW_MS;
    }
  }

  /** Notes that no peer could serve the viewer of the latest exchange. */
  void recordShortage() {
    shortageCount++;
  }

  boolean areSlotsScarce(long nowMs) {
    return nowMs < scarceUntilMs;
  }
}
