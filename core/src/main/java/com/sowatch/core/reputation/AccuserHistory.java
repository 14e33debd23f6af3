package com.sowatch.core.reputation;

import com.sowatch.core.member.Member;
import com.sowatch.protocol.FailureKind;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of one viewer's reports count against a source for everyone. A transfer can fail at
 * either end, so a report counts only while the viewer does well with other sources.
 */
public final class AccuserHistory {
  /** A viewer that fails with more peers, or more servers, in a row is probably the cause. */
  private static final int MAX_CONSECUTIVE_FAILURE_COUNT = 2;

  /** How long a report of slowness waits for a timely piece from another source. */
  private static final int CONFIRMATION_TIMEOUT_MS = 20_000;

  /** After one report of slowness, another within this time suggests a slow downlink. */
  private static final int SLOW_SPACING_MS = 60_000;

  private int peerFailureCount;
  private int serverFailureCount;
  private long suspectedSourceId = Member.NEVER;
  private long slowReportMs = Member.NEVER;
  private @Nullable Member unconfirmedSource;

  /** Records a report, and returns whether it counts now. */
  boolean recordFailure(Member source, FailureKind kind, long nowMs) {
    return switch (kind) {
      case CORRUPT -> true;
      case NO_PATH -> false;
      case SUSPECTED -> {
        suspectedSourceId = source.peerId;
        yield false;
      }
      case SLOW -> {
        // After a suspicion, the viewer has itself compared the source with its replacement.
        boolean isConfirmed = source.peerId == suspectedSourceId;
        suspectedSourceId = Member.NEVER;
        if (!isConfirmed) {
          deferSlowReport(source, nowMs);
        }
        yield isConfirmed;
      }
      case UNREACHABLE, REFUSED ->
          (source.isServer ? ++serverFailureCount : ++peerFailureCount)
              <= MAX_CONSECUTIVE_FAILURE_COUNT;
    };
  }

  /**
   * Records bytes from {@code source} in an exchange without failures.
   *
   * @param isTimely whether the exchange reports accepted pieces, and no late one
   * @return the source whose slowness this confirms, or null
   */
  @Nullable Member recordDelivery(Member source, boolean isTimely, long nowMs) {
    if (source.isServer) {
      serverFailureCount = 0;
    } else {
      peerFailureCount = 0;
    }
    Member slowSource = unconfirmedSource;
    if (!isTimely || slowSource == null) {
      return null;
    }
    unconfirmedSource = null;
    return slowSource != source && nowMs < slowReportMs + CONFIRMATION_TIMEOUT_MS
        ? slowSource
        : null;
  }

  private void deferSlowReport(Member source, long nowMs) {
    // An unacknowledged report is repeated in the next exchange.
    if (source != unconfirmedSource) {
      unconfirmedSource = nowMs < slowReportMs + SLOW_SPACING_MS ? null : source;
    }
    slowReportMs = nowMs;
  }
}
