package com.sowatch.tracker.control;

import java.time.Duration;

/**
 * Notices that clients do not reach a tracker, although the other trackers may. A tracker that
 * leads nothing gets no exchanges either way, so the finding is kept for a while. Does no I/O.
 */
public final class IsolationDetector {
  static final int MIN_SAMPLE_COUNT = 3;
  static final Duration MIN_RETENTION = Duration.ofMinutes(2);

  private static final Duration MAX_RETENTION = Duration.ofHours(1);
  private static final int MIN_MEMBER_COUNT = 10;

  /** Members times silent samples. Fewer members must be silent for longer to rule out chance. */
  private static final int MIN_MEMBER_SECONDS = 300;

  /** A member sends about every 4 s. Servers alone, or forwarded exchanges, stay below this. */
  private static final double MIN_RATE_PER_MEMBER = 0.02;

  /** What a tracker's recent samples show. */
  public enum ClientContact {
    ACTIVE,
    ISOLATED,
    UNKNOWN
  }

  private int activeCount;
  private int silentCount;
  private long retentionMs;
  private long isolatedUntilMs = Long.MIN_VALUE;

  /** Call once a second, with the sums over the shards that the tracker leads. */
  public ClientContact addSample(double exchangesPerSecond, int memberCount, long nowMs) {
    boolean isMeasurable = memberCount >= MIN_MEMBER_COUNT;
    boolean isActive = exchangesPerSecond >= MIN_RATE_PER_MEMBER * memberCount;
    activeCount = isMeasurable && isActive ? Math.min(activeCount + 1, MIN_SAMPLE_COUNT) : 0;
    silentCount = isMeasurable && !isActive ? Math.min(silentCount + 1, MIN_MEMBER_SECONDS) : 0;
    if (activeCount > 0) {
      retentionMs = 0;
      isolatedUntilMs = Long.MIN_VALUE;
    } else if (silentCount >= MIN_SAMPLE_COUNT
        && (long) silentCount * memberCount >= MIN_MEMBER_SECONDS) {
      if (nowMs >= isolatedUntilMs) {
        retentionMs =
            Math.clamp(2 * retentionMs, MIN_RETENTION.toMillis(), MAX_RETENTION.toMillis());
      }
      isolatedUntilMs = nowMs + retentionMs;
    }
    if (nowMs < isolatedUntilMs) {
      return ClientContact.ISOLATED;
    }
    return activeCount == MIN_SAMPLE_COUNT ? ClientContact.ACTIVE : ClientContact.UNKNOWN;
  }
}
