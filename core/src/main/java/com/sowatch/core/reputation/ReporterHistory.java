package com.sowatch.core.reputation;

import static com.sowatch.core.flat.Rows.NEVER;
import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.member.Members;
import com.sowatch.protocol.FailureKind;

/**
 * Decides which of one viewer's reports count against a source for everyone. A transfer can fail at
 * either end, so a report counts only while the viewer does well with other sources.
 */
final class ReporterHistory {
  /** A viewer that fails with more peers, or more servers, in a row is probably the cause. */
  private static final int MAX_CONSECUTIVE_FAILURE_COUNT = 2;

  /** How long a report of slowness waits for a timely piece from another source. */
  private static final int CONFIRMATION_TIMEOUT_MS = 20_000;

  /** After one report of slowness, another within this time suggests a slow downlink. */
  private static final int SLOW_SPACING_MS = 60_000;

  private final Members members;
  private int peerFailureCount;
  private int serverFailureCount;
  private long suspectedSourceId = NEVER;
  private long slowReportMs = NEVER;
  private long unconfirmedReference = NONE;

  ReporterHistory(Members members) {
    this.members = members;
  }

  /** Records a report, and returns whether it counts now. */
  boolean recordFailure(int source, FailureKind kind, long nowMs) {
    return switch (kind) {
      case CORRUPT -> true;
      case NO_PATH -> false;
      case SUSPECTED -> {
        suspectedSourceId = members.getPeerId(source);
        yield false;
      }
      case SLOW -> {
        // After a suspicion, the viewer has itself compared the source with its replacement.
        boolean isConfirmed = members.getPeerId(source) == suspectedSourceId;
        suspectedSourceId = NEVER;
        if (!isConfirmed) {
          deferSlowReport(source, nowMs);
        }
        yield isConfirmed;
      }
      case UNREACHABLE, REFUSED ->
          (members.isServer(source) ? ++serverFailureCount : ++peerFailureCount)
              <= MAX_CONSECUTIVE_FAILURE_COUNT;
    };
  }

  /**
   * Records bytes from {@code source} in an exchange without failures.
   *
   * @param isTimely whether the exchange reports accepted pieces, and no late one
   * @return the source whose slowness this confirms, if any
   */
  int recordDelivery(int source, boolean isTimely, long nowMs) {
    if (members.isServer(source)) {
      serverFailureCount = 0;
    } else {
      peerFailureCount = 0;
    }
    int slowSource = members.resolveReference(unconfirmedReference);
    if (!isTimely || slowSource == NONE) {
      return NONE;
    }
    unconfirmedReference = NONE;
    return slowSource != source && nowMs < slowReportMs + CONFIRMATION_TIMEOUT_MS
        ? slowSource
        : NONE;
  }

  private void deferSlowReport(int source, long nowMs) {
    // An unacknowledged report is repeated in the next exchange.
    if (members.getReference(source) != unconfirmedReference) {
      unconfirmedReference =
          nowMs < slowReportMs + SLOW_SPACING_MS ? NONE : members.getReference(source);
    }
    slowReportMs = nowMs;
  }
}
