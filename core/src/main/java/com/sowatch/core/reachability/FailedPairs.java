package com.sowatch.core.reachability;

import com.sowatch.core.flat.FlagColumn;
import com.sowatch.core.flat.IntColumn;
import com.sowatch.core.flat.RowLayout;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.flat.SparseColumn;
import com.sowatch.core.flat.TimeColumn;
import com.sowatch.core.member.MemberLayout;
import com.sowatch.protocol.Timing;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The public addresses from which no path to a source opened. A failure is a property of two
 * routers, so it also holds for the viewer's next process and for its neighbours.
 */
public final class FailedPairs {
  /** An attempt that a change of mapping interrupted has been reported by then. */
  public static final int MAX_ATTEMPT_MS = 4_000;

  /**
   * One more unexpired failure excludes the source for all addresses, so that none is forgotten.
   */
  private static final int MAX_PAIR_COUNT = 128;

  /** The key of an address is odd, and 0 is that of none. */
  private static final long ANY_ADDRESS_KEY = 2;

  private static final int DURATION_MS = Timing.FAILED_PAIR_MS;

  /** One pair in ten fails by chance, so a source's first failure in a row says nothing of it. */
  private static final int MIN_BLAMED_COUNT = 2;

  /** A viewer with more failures in a row is probably their cause. */
  private static final int MAX_VIEWER_FAILURE_COUNT = 3;

  private static final int OPEN_SOURCES_ONLY_MS = 120_000;

  private static final RowLayout.Segment SEGMENT = MemberLayout.FAILED_PAIRS;
  private static final FlagColumn HAS_PAIRS = SEGMENT.addFlag();
  private static final IntColumn VIEWER_FAILURE_COUNT = SEGMENT.addInt(2);
  private static final TimeColumn OPEN_SOURCES_ONLY_UNTIL_MS = SEGMENT.addTime();

  /** The failures of one source, oldest first. */
  private static final class Pairs {
    /** The source's {@link Paths#computeOriginKey} at the failures. */
    final long originKey;

    long[] addressKeys = {};
    long[] expiriesMs = {};
    int consecutiveCount;

    Pairs(long originKey) {
      this.originKey = originKey;
    }

    void addPair(long addressKey, int durationMs, long nowMs) {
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
  }

  private final Rows rows;
  private final SparseColumn<Pairs> pairsBySource;

  public FailedPairs(Rows rows) {
    this.rows = rows;
    pairsBySource = new SparseColumn<>(rows, HAS_PAIRS);
  }

  /** Records that the peer {@code source} has delivered bytes to {@code viewer}. */
  public void recordSuccess(int viewer, int source) {
    rows.set(viewer, VIEWER_FAILURE_COUNT, 0);
    Pairs pairs = pairsBySource.get(source);
    if (pairs != null) {
      pairs.consecutiveCount = 0;
    }
  }

  /** Returns the source's unexpired pairs in an even number of bytes, which is 0 without any. */
  public ByteBuffer encodePairs(int source, long nowMs) {
    Pairs pairs = pairsBySource.get(source);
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
  public void decodePairs(int source, ByteBuffer value, long nowMs) {
    if (value.hasRemaining()) {
      var pairs = new Pairs(value.getLong());
      while (value.hasRemaining()) {
        pairs.addPair(value.getLong(), value.getInt(), nowMs);
      }
      pairsBySource.set(source, pairs);
    }
  }

  /** Records that no path opened, and returns whether that counts against {@code source}. */
  boolean recordFailure(int viewer, long addressKey, int source, long originKey, long nowMs) {
    Pairs pairs = pairsBySource.getOrAdd(source, () -> new Pairs(originKey));
    pairs.addPair(addressKey, DURATION_MS, nowMs);
    int failureCount = rows.get(viewer, VIEWER_FAILURE_COUNT);
    if (failureCount == MAX_VIEWER_FAILURE_COUNT) {
      // Its class may be wrong, as with a mapping that depends on the address only.
      rows.set(viewer, OPEN_SOURCES_ONLY_UNTIL_MS, nowMs + OPEN_SOURCES_ONLY_MS);
      return false;
    }
    rows.set(viewer, VIEWER_FAILURE_COUNT, failureCount + 1);
    return ++pairs.consecutiveCount >= MIN_BLAMED_COUNT;
  }

  boolean hasFailed(long addressKey, int source, long nowMs) {
    Pairs pairs = pairsBySource.get(source);
    for (int i = 0; pairs != null && i < pairs.addressKeys.length; i++) {
      long key = pairs.addressKeys[i];
      if ((key == addressKey || key == ANY_ADDRESS_KEY) && nowMs < pairs.expiriesMs[i]) {
        return true;
      }
    }
    return false;
  }

  boolean needsOpenSource(int viewer, long nowMs) {
    return nowMs < rows.get(viewer, OPEN_SOURCES_ONLY_UNTIL_MS);
  }

  void forgetPairs(int source) {
    pairsBySource.set(source, null);
  }

  /** Inherited failures may be those of an earlier mapping. */
  void forgetPairsOfOtherOrigin(int source, long originKey) {
    Pairs pairs = pairsBySource.get(source);
    if (pairs != null && pairs.originKey != 0 && pairs.originKey != originKey) {
      forgetPairs(source);
    }
  }
}
