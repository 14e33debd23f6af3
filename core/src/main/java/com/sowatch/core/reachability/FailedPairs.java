package com.sowatch.core.reachability;

import com.sowatch.core.member.Member;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The public addresses from which no path to one source opened. A failure is a property of two
 * routers, so it also holds for the viewer's next process and for its neighbours.
 */
public final class FailedPairs {
  /**
   * One more unexpired failure excludes the source for all addresses, so that none is forgotten.
   */
  private static final int MAX_PAIR_COUNT = 128;

  /** The key of an address is odd, and 0 is that of none. */
  private static final long ANY_ADDRESS_KEY = 2;

  private static final int DURATION_MS = 600_000;

  /** One pair in ten fails by chance, so a source's first failure in a row says nothing of it. */
  private static final int MIN_ACCUSING_COUNT = 2;

  /** A viewer with more failures in a row is probably their cause. */
  private static final int MAX_VIEWER_FAILURE_COUNT = 3;

  /** An attempt that a change of mapping interrupted has been reported by then. */
  public static final int MAX_ATTEMPT_MS = 4_000;

  private static final int OPEN_SOURCES_ONLY_MS = 120_000;

  // Oldest first.
  private long[] addressKeys = {};
  private long[] expiriesMs = {};

  /** The source's {@link PathState#computeOriginKey} at the failures. */
  private final long originKey;

  private int consecutiveCount;

  private FailedPairs(long originKey) {
    this.originKey = originKey;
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
    pairs.addPair(viewer.path.addressKey, DURATION_MS, nowMs);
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
    int count = pairs == null ? 0 : pairs.addressKeys.length;
    ByteBuffer value = ByteBuffer.allocate(Long.BYTES + count * (Long.BYTES + Integer.BYTES));
    value.putLong(pairs == null ? 0 : pairs.originKey);
    for (int i = 0; pairs != null && i < count; i++) {
      if (nowMs < pairs.expiriesMs[i]) {
        value.putLong(pairs.addressKeys[i]).putInt((int) (pairs.expiriesMs[i] - nowMs));
      }
    }
    return value.position() == Long.BYTES ? value.limit(0) : value.flip();
  }

  /** Reverses {@link #encodePairs}. */
  public static void decodePairs(Member source, ByteBuffer value, long nowMs) {
    if (value.hasRemaining()) {
      var pairs = new FailedPairs(value.getLong());
      while (value.hasRemaining()) {
        pairs.addPair(value.getLong(), value.getInt(), nowMs);
      }
      source.path.failedPairs = pairs;
    }
  }

  /** Returns whether the failures are those of an earlier mapping than that of {@code path}. */
  boolean isOutdated(PathState path) {
    return originKey != 0 && originKey != path.computeOriginKey();
  }

  private void addPair(long addressKey, int durationMs, long nowMs) {
    int start = 0;
    while (start < expiriesMs.length && expiriesMs[start] <= nowMs) {
      start++;
    }
    boolean isFull = expiriesMs.length - start >= MAX_PAIR_COUNT;
    start = isFull ? expiriesMs.length : start;
    addressKeys = Arrays.copyOfRange(addressKeys, start, addressKeys.length + 1);
    expiriesMs = Arrays.copyOfRange(expiriesMs, start, expiriesMs.length + 1);
    addressKeys[addressKeys.length - 1] = isFull ? ANY_ADDRESS_KEY : addressKey;
    expiriesMs[expiriesMs.length - 1] = nowMs + durationMs;
  }

  static boolean hasFailed(Member viewer, Member source, long nowMs) {
    FailedPairs pairs = source.path.failedPairs;
    for (int i = 0; pairs != null && i < pairs.addressKeys.length; i++) {
      long key = pairs.addressKeys[i];
      if ((key == viewer.path.addressKey || key == ANY_ADDRESS_KEY)
          && nowMs < pairs.expiriesMs[i]) {
        return true;
      }
    }
    return false;
  }
}
