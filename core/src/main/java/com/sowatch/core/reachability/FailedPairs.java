package com.sowatch.core.reachability;

import com.sowatch.core.member.Member;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The public addresses from which no path to one source opened. A failure is a property of two
 * routers, so it also holds for the viewer's next process and for its neighbours.
 */
public final class FailedPairs {
  private static final int CAPACITY = 12;
  private static final int DURATION_MS = 600_000;

  /** One pair in ten fails by chance, so a source's first failure in a row says nothing of it. */
  private static final int MIN_ACCUSING_COUNT = 2;

  /** A viewer with more failures in a row is probably their cause. */
  private static final int MAX_VIEWER_FAILURE_COUNT = 3;

  /** An attempt that a change of mapping interrupted has been reported by then. */
  public static final int MAX_ATTEMPT_MS = 4_000;

  private static final int OPEN_SOURCES_ONLY_MS = 120_000;

  private final long[] addressKeys = new long[CAPACITY];
  private final long[] expiriesMs = new long[CAPACITY];

  /** The source's {@link PathState#computeOriginKey} at the failures. */
  private final long originKey;

  private int nextIndex;
  private int consecutiveCount;

  private FailedPairs(long originKey) {
    this.originKey = originKey;
    Arrays.fill(expiriesMs, Member.NEVER);
  }

  /** Records that no path opened, and returns whether that counts against {@code source}. */
  public static boolean recordFailure(Member viewer, Member source, long nowMs) {
    if (hasFailed(viewer, source, nowMs)
        || viewer.path.findPathResetMs(source.path) >= nowMs - MAX_ATTEMPT_MS) {
      return false;
    }
    FailedPairs pairs = source.path.failedPairs;
    if (pairs == null) {
      pairs = new FailedPairs(source.path.computeOriginKey());
      source.path.failedPairs = pairs;
    }
    pairs.addPair(viewer.path.addressKey, nowMs + DURATION_MS);
    if (++viewer.path.viewerFailureCount > MAX_VIEWER_FAILURE_COUNT) {
      // Its class may be wrong, as with a mapping that depends on the address only.
      viewer.path.openSourcesOnlyUntilMs = nowMs + OPEN_SOURCES_ONLY_MS;
      return false;
    }
    return ++pairs.consecutiveCount >= MIN_ACCUSING_COUNT;
  }

  /** Records that the peer {@code source} has delivered bytes to {@code viewer}. */
  public static void recordSuccess(Member viewer, Member source) {
    viewer.path.viewerFailureCount = 0;
    if (source.path.failedPairs != null) {
      source.path.failedPairs.consecutiveCount = 0;
    }
  }

  /** Returns the source's unexpired pairs in an even number of bytes, which is 0 without any. */
  public static ByteBuffer encodePairs(Member source, long nowMs) {
    FailedPairs pairs = source.path.failedPairs;
    ByteBuffer value = ByteBuffer.allocate(Long.BYTES + CAPACITY * (Long.BYTES + Integer.BYTES));
    value.putLong(pairs == null ? 0 : pairs.originKey);
    for (int i = 0; pairs != null && i < CAPACITY; i++) {
      int index = (pairs.nextIndex + i) % CAPACITY;
      if (nowMs < pairs.expiriesMs[index]) {
        value.putLong(pairs.addressKeys[index]).putInt((int) (pairs.expiriesMs[index] - nowMs));
      }
    }
    return value.position() == Long.BYTES ? value.limit(0) : value.flip();
  }

  /** Reverses {@link #encodePairs}. */
  public static void decodePairs(Member source, ByteBuffer value, long nowMs) {
    if (value.hasRemaining()) {
      var pairs = new FailedPairs(value.getLong());
      while (value.hasRemaining()) {
        pairs.addPair(value.getLong(), nowMs + value.getInt());
      }
      source.path.failedPairs = pairs;
    }
  }

  /** Returns whether the failures are those of an earlier mapping than that of {@code path}. */
  boolean isOutdated(PathState path) {
    return originKey != 0 && originKey != path.computeOriginKey();
  }

  private void addPair(long addressKey, long expiryMs) {
    addressKeys[nextIndex] = addressKey;
    expiriesMs[nextIndex] = expiryMs;
    nextIndex = (nextIndex + 1) % CAPACITY;
  }

  static boolean hasFailed(Member viewer, Member source, long nowMs) {
    FailedPairs pairs = source.path.failedPairs;
    for (int i = 0; pairs != null && i < CAPACITY; i++) {
      if (pairs.addressKeys[i] == viewer.path.addressKey && nowMs < pairs.expiriesMs[i]) {
        return true;
      }
    }
    return false;
  }
}
