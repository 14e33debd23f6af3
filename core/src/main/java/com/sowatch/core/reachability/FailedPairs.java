package com.sowatch.core.reachability;

import com.sowatch.core.flat.FlagColumn;
import com.sowatch.core.flat.IntColumn;
import com.sowatch.core.flat.RowLayout;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.flat.SparseColumn;
import com.sowatch.core.flat.TimeColumn;
import com.sowatch.core.member.MemberLayout;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.ViewerIds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

  /** A further report replaces the subject's oldest, since a viewer can have many addresses. */
  private static final int MAX_PAIR_COUNT_PER_SUBJECT = 4;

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

  /** The source's failures since it last delivered, up to {@link #MIN_BLAMED_COUNT}. */
  private static final IntColumn SOURCE_FAILURE_COUNT = SEGMENT.addInt(2);

  /** Has the {@link #getFilterBits} of every pair, so that most lookups read only the row. */
  private static final IntColumn ADDRESS_FILTER = SEGMENT.addInt(32);

  private static final TimeColumn OPEN_SOURCES_ONLY_UNTIL_MS = SEGMENT.addTime();

  /** {@code reporterId} is null if it is unknown, as for an inherited pair. */
  public record Pair(long addressKey, long expiryMs, @Nullable Long reporterId) {
    boolean hasSameReporter(Pair other) {
      return reporterId != null
          && other.reporterId != null
          && ViewerIds.haveSameSubject(reporterId, other.reporterId);
    }
  }

  /** The failures of one source, oldest first. */
  private static final class Pairs {
    /** The source's {@link Paths#computeOriginKey} at the failures. */
    final long originKey;

    final List<Pair> entries = new ArrayList<>(1);

    Pairs(long originKey) {
      this.originKey = originKey;
    }

    void addPair(Pair pair, long nowMs) {
      entries.removeIf(each -> each.expiryMs <= nowMs);
      List<Pair> own = entries.stream().filter(pair::hasSameReporter).toList();
      if (own.size() >= MAX_PAIR_COUNT_PER_SUBJECT) {
        entries.remove(own.getFirst());
      }
      if (entries.size() >= MAX_PAIR_COUNT) {
        entries.clear();
        entries.add(new Pair(ANY_ADDRESS_KEY, pair.expiryMs, null));
      } else {
        entries.add(pair);
      }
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
    rows.set(source, SOURCE_FAILURE_COUNT, 0);
  }

  /** Returns the source's unexpired pairs, oldest first, until the next call of any method. */
  public List<Pair> listPairs(int source, long nowMs) {
    Pairs pairs = pairsBySource.get(source);
    if (pairs == null) {
      return List.of();
    }
    pairs.entries.removeIf(pair -> pair.expiryMs <= nowMs);
    return Collections.unmodifiableList(pairs.entries);
  }

  /** Returns the source's {@link Paths#computeOriginKey} at its failures; 0 without any. */
  public long getOriginKey(int source) {
    Pairs pairs = pairsBySource.get(source);
    return pairs == null ? 0 : pairs.originKey;
  }

  /** Restores a logged pair. Call in the order of {@link #listPairs}. */
  public void loadPair(int source, long originKey, long addressKey, long expiryMs) {
    pairsBySource
        .getOrAdd(source, () -> new Pairs(originKey))
        .entries
        .add(new Pair(addressKey, expiryMs, null));
    rows.set(source, ADDRESS_FILTER, rows.get(source, ADDRESS_FILTER) | getFilterBits(addressKey));
  }

  /** Records that no path opened, and returns whether that counts against {@code source}. */
  boolean recordFailure(
      int viewer, long viewerId, long addressKey, int source, long originKey, long nowMs) {
    Pairs pairs = pairsBySource.getOrAdd(source, () -> new Pairs(originKey));
    pairs.addPair(new Pair(addressKey, nowMs + DURATION_MS, viewerId), nowMs);
    int filter = 0;
    for (Pair pair : pairs.entries) {
      filter |= getFilterBits(pair.addressKey);
    }
    rows.set(source, ADDRESS_FILTER, filter);
    int failureCount = rows.get(viewer, VIEWER_FAILURE_COUNT);
    if (failureCount == MAX_VIEWER_FAILURE_COUNT) {
      // Its class may be wrong, as with a mapping that depends on the address only.
      rows.set(viewer, OPEN_SOURCES_ONLY_UNTIL_MS, nowMs + OPEN_SOURCES_ONLY_MS);
      return false;
    }
    rows.set(viewer, VIEWER_FAILURE_COUNT, failureCount + 1);
    int sourceFailureCount = Math.min(rows.get(source, SOURCE_FAILURE_COUNT) + 1, MIN_BLAMED_COUNT);
    rows.set(source, SOURCE_FAILURE_COUNT, sourceFailureCount);
    return sourceFailureCount == MIN_BLAMED_COUNT;
  }

  boolean hasFailed(long addressKey, int source, long nowMs) {
    int bits = getFilterBits(addressKey);
    Pairs pairs =
        (rows.get(source, ADDRESS_FILTER) & bits) == bits ? pairsBySource.get(source) : null;
    for (int i = 0; pairs != null && i < pairs.entries.size(); i++) {
      Pair pair = pairs.entries.get(i);
      if ((pair.addressKey == addressKey || pair.addressKey == ANY_ADDRESS_KEY)
          && nowMs < pair.expiryMs) {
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
    rows.set(source, ADDRESS_FILTER, 0);
    rows.set(source, SOURCE_FAILURE_COUNT, 0);
  }

  /** Returns two bits of a Bloom filter; an address key is a hash already. */
  private static int getFilterBits(long addressKey) {
    return addressKey == ANY_ADDRESS_KEY
        ? -1
        : 1 << (addressKey >>> 1 & 31) | 1 << (addressKey >>> 6 & 31);
  }
}
