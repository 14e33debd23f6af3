package com.sowatch.core.reputation;

import com.sowatch.core.member.Member;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Exponential backoff for a source whose transfers fail. Each step takes a different accuser from
 * the one before, with no success in between, so one viewer cannot take a source out of use.
 */
public final class Reputation {
  private static final int INITIAL_BACKOFF_MS = 15_000;
  private static final int MAX_DOUBLING_COUNT = 6;
  private static final int DEPARTURE_SPACING_MS = 600_000;

  /** A shard forgets a lease soon after its end, so a late report may be true without proof. */
  private static final int UNPROVEN_ACCUSER_COUNT = 4;

  private long[] corruptionReporterIds = {};
  private @Nullable Long lastAccuserId;
  private @Nullable Long corruptionAccuserId;
  private int backoffCount;
  private long nextDepartureMs = Member.NEVER;
  private long backedOffUntilMs = Member.NEVER;

  void recordFailure(long accuserId, long nowMs) {
    // Reports during a backoff are about the leases from before it.
    if (lastAccuserId != null && lastAccuserId != accuserId && !isBackedOff(nowMs)) {
      backedOffUntilMs =
          nowMs + ((long) INITIAL_BACKOFF_MS << Math.min(backoffCount++, MAX_DOUBLING_COUNT));
    }
    lastAccuserId = accuserId;
  }

  /** Returns whether a second viewer has now reported corruption. Successes do not excuse it. */
  boolean recordCorruption(long accuserId) {
    if (corruptionAccuserId == null) {
      corruptionAccuserId = accuserId;
    }
    return corruptionAccuserId != accuserId;
  }

  /** Returns whether so many viewers have reported corruption that their leases need no proof. */
  boolean recordCorruptionReport(long reporterId) {
    if (corruptionReporterIds.length < UNPROVEN_ACCUSER_COUNT) {
      corruptionReporterIds =
          LongStream.concat(LongStream.of(corruptionReporterIds), LongStream.of(reporterId))
              .distinct()
              .toArray();
    }
    return corruptionReporterIds.length == UNPROVEN_ACCUSER_COUNT;
  }

  /** Returns whether one report may unlist the peer. Repeated reports must not keep it so. */
  boolean tryAssumeDeparture(long nowMs) {
    if (nowMs < nextDepartureMs) {
      return false;
    }
    nextDepartureMs = nowMs + DEPARTURE_SPACING_MS;
    return true;
  }

  public boolean isAccusedOfCorruption() {
    return corruptionAccuserId != null;
  }

  void recordSuccess(long nowMs) {
    if (!isBackedOff(nowMs)) {
      lastAccuserId = null;
      backoffCount = 0;
    }
  }

  public boolean isBackedOff(long nowMs) {
    return nowMs < backedOffUntilMs;
  }

  public boolean isOnProbation() {
    return backoffCount > 0;
  }
}
