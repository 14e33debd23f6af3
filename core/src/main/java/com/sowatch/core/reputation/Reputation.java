package com.sowatch.core.reputation;

import static com.sowatch.core.flat.Rows.NEVER;

import com.sowatch.protocol.ViewerIds;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Exponential backoff for a source whose transfers fail. Each step takes a different reporter from
 * the one before, with no success in between, so one subject cannot take a source out of use.
 */
public final class Reputation {
  public static final int ENCODED_BYTES = Byte.BYTES + Long.BYTES + Integer.BYTES;

  private static final int INITIAL_BACKOFF_MS = 15_000;
  private static final int MAX_DOUBLING_COUNT = 6;

  private @Nullable Long lastReporterId;
  private int backoffCount;
  private long backedOffUntilMs = NEVER;

  public void recordFailure(long reporterId, long nowMs) {
    // Reports during a backoff are about the leases from before it.
    if (lastReporterId != null
        && !ViewerIds.haveSameSubject(lastReporterId, reporterId)
        && !isBackedOff(nowMs)) {
      backedOffUntilMs =
          nowMs + ((long) INITIAL_BACKOFF_MS << Math.min(backoffCount++, MAX_DOUBLING_COUNT));
    }
    lastReporterId = reporterId;
  }

  public void recordSuccess(long nowMs) {
    if (!isBackedOff(nowMs)) {
      lastReporterId = null;
      backoffCount = 0;
    }
  }

  /** Writes {@link #ENCODED_BYTES}. A backoff count of -1 means that there is no reporter. */
  public void encode(ByteBuffer value, long nowMs) {
    value
        .put((byte) (hasReporter() ? Math.min(backoffCount, MAX_DOUBLING_COUNT) : -1))
        .putLong(lastReporterId == null ? 0 : lastReporterId)
        .putInt(isBackedOff(nowMs) ? (int) (backedOffUntilMs - nowMs) : 0);
  }

  public static Reputation decode(ByteBuffer value, long nowMs) {
    var reputation = new Reputation();
    int count = value.get();
    long reporterId = value.getLong();
    reputation.backoffCount = Math.max(0, count);
    reputation.lastReporterId = count < 0 ? null : reporterId;
    reputation.backedOffUntilMs = nowMs + value.getInt();
    return reputation;
  }

  /** Returns whether any failure has been reported since the last success. */
  public boolean hasReporter() {
    return lastReporterId != null;
  }

  public boolean isBackedOff(long nowMs) {
    return nowMs < backedOffUntilMs;
  }

  public boolean isOnProbation() {
    return backoffCount > 0;
  }
}
