package com.sowatch.tracker.control;

import com.sowatch.core.ServerContact;
import java.time.Duration;
import java.util.List;

/**
 * Notices that clients' datagrams do not reach a tracker, although the other trackers may, and
 * forward HTTPS exchanges to it. A tracker that leads nothing gets no datagrams either way, so the
 * finding is kept for a while. Does no I/O.
 */
public final class IsolationDetector {
  static final int MIN_SAMPLE_COUNT = 3;
  static final Duration MIN_RETENTION = Duration.ofMinutes(2);

  private static final Duration MAX_RETENTION = Duration.ofHours(1);
  static final int MIN_MEMBER_COUNT = 100;

  /** A member sends about every 4 s. Servers alone stay below this. */
  private static final double MIN_RATE_PER_MEMBER = 0.02;

  // A new leader's clients come by way of the former one, which may be overloaded.
  private static final int TAKEOVER_SAMPLE_COUNT = 10;
  private static final double MIN_TAKEOVER_RATE_PER_MEMBER = MIN_RATE_PER_MEMBER / 10;

  /** What a tracker's recent samples show. */
  public enum ClientContact {
    ACTIVE,
    ISOLATED,
    UNKNOWN
  }

  private int leaderSampleCount;
  private int activeCount;
  private int silentCount;
  private long retentionMs;
  private long isolatedUntilMs = Long.MIN_VALUE;

  /** The same without knowledge of servers. */
  public ClientContact addSample(double datagramsPerSecond, int memberCount, long nowMs) {
    return addSample(datagramsPerSecond, memberCount, List.of(), false, nowMs);
  }

  /**
   * Call once a second, with the sums over the shards that the tracker leads, and each one's
   * contact.
   *
   * @param isServerHeard whether another tracker hears a server
   */
  public ClientContact addSample(
      double datagramsPerSecond,
      int memberCount,
      List<ServerContact> serverContacts,
      boolean isServerHeard,
      long nowMs) {
    boolean isMeasurable = memberCount >= MIN_MEMBER_COUNT;
    boolean isActive = datagramsPerSecond > MIN_RATE_PER_MEMBER * memberCount;
    if (!isMeasurable) {
      // So few viewers may all have left, but a server that other trackers hear has not.
      boolean isServerActive = serverContacts.contains(ServerContact.ACTIVE);
      isMeasurable =
          isServerActive
              || (!isActive && isServerHeard && serverContacts.contains(ServerContact.SILENT));
      isActive = isServerActive;
    }
    leaderSampleCount =
        memberCount == 0 ? 0 : Math.min(leaderSampleCount, TAKEOVER_SAMPLE_COUNT) + 1;
    if (leaderSampleCount <= TAKEOVER_SAMPLE_COUNT
        && datagramsPerSecond > MIN_TAKEOVER_RATE_PER_MEMBER * memberCount
        && !isActive) {
      isMeasurable = false;
    }
    activeCount = isMeasurable && isActive ? Math.min(activeCount + 1, MIN_SAMPLE_COUNT) : 0;
    silentCount = isMeasurable && !isActive ? Math.min(silentCount + 1, MIN_SAMPLE_COUNT) : 0;
    if (activeCount > 0) {
      retentionMs = 0;
      isolatedUntilMs = Long.MIN_VALUE;
    } else if (silentCount == MIN_SAMPLE_COUNT) {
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
