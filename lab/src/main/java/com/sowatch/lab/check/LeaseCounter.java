package com.sowatch.lab.check;

import com.sowatch.lab.check.Observation.LeaseGranted;
import com.sowatch.protocol.Timing;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the leases of one source that viewers may still use, against its reported slots. A lease
 * is usable in the cells of its window, so each cell is counted by itself.
 */
final class LeaseCounter {
  /** After a lower report, every earlier budget and lease has expired within this time. */
  private static final int TRANSITION_MS = Timing.BUDGET_RECLAIM_MS;

  // The fields of a lease in `leases`.
  private static final int VIEWER_ID = 0;
  private static final int SHARD_ID = 1;
  private static final int FIRST_SENT_MS = 2;
  private static final int GRANTED_MS = 3;
  private static final int CELLS = 4;

  /** The cells of the lease's earlier tickets, and when the last that had others expires. */
  private static final int FORMER_CELLS = 5;

  private static final int FORMER_EXPIRY_MS = 6;

  /** In real time, like the former expiry. */
  private static final int EXPIRY_MS = 7;

  private static final int FIELD_COUNT = 8;

  /**
   * Covers a peer, whose arrays are then never replaced. A server's arrays grow with its leases.
   */
  private static final int MAX_INITIAL_CAPACITY = 8;

  private static final long[] NO_LEASES = {};

  private long[] leases = NO_LEASES;

  /** The ids of {@link #leases}, apart so that a search of a server's leases reads little. */
  private long[] leaseIds = NO_LEASES;

  private int leaseCount;

  /** The most leases in a cell of the latest one, or 0 if they are certainly below the slots. */
  private int peakCount;

  /** Expired leases are removed at this count, or at {@link #slotCount} if that is lower. */
  private int cleanupCount = 1;

  private int slotCount;

  /** The highest recent report, which remains the limit until {@link #transitionEndMs}. */
  private int formerSlotCount;

  private long transitionEndMs;

  /** By shard id, when the shard acknowledged the latest report. */
  private Map<Integer, Long> acknowledgedMs = Map.of();

  void onSlotsReported(int newSlotCount, long nowMs) {
    if (newSlotCount < slotCount) {
      formerSlotCount = getLimit(nowMs);
      transitionEndMs = nowMs + TRANSITION_MS;
    }
    slotCount = newSlotCount;
    ensureCapacity(Math.min(slotCount, MAX_INITIAL_CAPACITY));
    acknowledgedMs = Map.of();
  }

  void onSlotsAcknowledged(int shardId, long nowMs) {
    acknowledgedMs = new HashMap<>(acknowledgedMs);
    acknowledgedMs.put(shardId, nowMs);
  }

  /** Adds or renews a lease. Returns a description if that exceeds the slots, else null. */
  @Nullable String addLease(LeaseGranted grant, long nowMs) {
    long formerCells = 0;
    long formerExpiryMs = Long.MIN_VALUE;
    int previous = findLease(grant.viewerId(), grant.leaseId());
    if (previous >= 0) {
      boolean isChanged = getField(previous, CELLS) != grant.cells();
      formerCells = getUsableCells(previous, nowMs + grant.clockLagMs());
      formerExpiryMs =
          isChanged ? getField(previous, EXPIRY_MS) : getField(previous, FORMER_EXPIRY_MS);
      removeAt(previous);
    }
    int limit = getLimit(nowMs);
    if (leaseCount == cleanupCount || leaseCount >= slotCount) {
      removeExpiredLeases(nowMs, grant.clockLagMs());
    }
    if (leaseCount == cleanupCount) {
      cleanupCount *= 2;
    }
    if (leaseCount == leaseIds.length) {
      ensureCapacity(cleanupCount);
    }
    int offset = leaseCount * FIELD_COUNT;
    leases[offset + VIEWER_ID] = grant.viewerId();
    leases[offset + SHARD_ID] = grant.shardId();
    leases[offset + FIRST_SENT_MS] = grant.firstSentMs();
    leases[offset + EXPIRY_MS] = grant.firstSentMs() + grant.firstSentLagMs() + Timing.LEASE_MS;
    leases[offset + GRANTED_MS] = grant.timeMs();
    leases[offset + CELLS] = grant.cells();
    leases[offset + FORMER_CELLS] = formerCells;
    leases[offset + FORMER_EXPIRY_MS] = formerExpiryMs;
    leaseIds[leaseCount++] = grant.leaseId();
    peakCount =
        leaseCount < slotCount
            ? 0
            : countConcurrentLeases(grant.cells(), nowMs + grant.clockLagMs(), _ -> true);
    if (peakCount > limit) {
      return "has %d usable leases and %d slots: %s".formatted(peakCount, limit, describeLeases());
    }
    Long sinceMs = peakCount > slotCount ? acknowledgedMs.get(grant.shardId()) : null;
    if (sinceMs != null && grant.firstSentMs() > sinceMs) {
      int renewedCount =
          countConcurrentLeases(
              grant.cells(),
              Long.MAX_VALUE,
              i ->
                  getField(i, SHARD_ID) == grant.shardId() && getField(i, FIRST_SENT_MS) > sinceMs);
      if (renewedCount > slotCount) {
        return "had %d leases renewed by shard %d after it acknowledged %d slots: %s"
            .formatted(renewedCount, grant.shardId(), slotCount, describeLeases());
      }
    }
    return null;
  }

  /** Returns whether the latest lease took the last slot of one of its cells. */
  boolean isSaturated() {
    return peakCount == slotCount;
  }

  /** Returns the most leases, of those that {@code isCounted} accepts, in any of {@code cells}. */
  private int countConcurrentLeases(long cells, long nowMs, IntPredicate isCounted) {
    int[] counts = new int[Long.SIZE];
    int wholeCount = 0;
    int maxCount = 0;
    for (int i = 0; i < leaseCount; i++) {
      long shared = isCounted.test(i) ? getUsableCells(i, nowMs) & cells : 0;
      if (shared == cells) {
        wholeCount++;
      } else {
        for (; shared != 0; shared &= shared - 1) {
          maxCount = Math.max(maxCount, ++counts[Long.numberOfTrailingZeros(shared)]);
        }
      }
    }
    return wholeCount + maxCount;
  }

  void removeLease(long viewerId, long leaseId) {
    int index = findLease(viewerId, leaseId);
    if (index >= 0) {
      removeAt(index);
    }
  }

  private int findLease(long viewerId, long leaseId) {
    for (int i = 0; i < leaseCount; i++) {
      if (leaseIds[i] == leaseId && getField(i, VIEWER_ID) == viewerId) {
        return i;
      }
    }
    return -1;
  }

  private long getUsableCells(int index, long nowMs) {
    return getField(index, CELLS)
        | (nowMs < getField(index, FORMER_EXPIRY_MS) ? getField(index, FORMER_CELLS) : 0);
  }

  private long getField(int index, int field) {
    return leases[index * FIELD_COUNT + field];
  }

  private void ensureCapacity(int capacity) {
    if (capacity > leaseIds.length) {
      leaseIds = Arrays.copyOf(leaseIds, capacity);
      leases = Arrays.copyOf(leases, capacity * FIELD_COUNT);
    }
  }

  private int getLimit(long nowMs) {
    return nowMs < transitionEndMs ? Math.max(slotCount, formerSlotCount) : slotCount;
  }

  /**
   * While the hosts' clock stands still, a tracker rightly expires a lease in real time. While it
   * catches up, the lease expires earlier for its viewer and its source.
   */
  private void removeExpiredLeases(long nowMs, int clockLagMs) {
    for (int i = leaseCount - 1; i >= 0; i--) {
      if (nowMs + clockLagMs >= getField(i, EXPIRY_MS)
          || nowMs >= getField(i, GRANTED_MS) + Timing.LEASE_MS) {
        removeAt(i);
      }
    }
  }

  private void removeAt(int index) {
    leaseCount--;
    System.arraycopy(leases, leaseCount * FIELD_COUNT, leases, index * FIELD_COUNT, FIELD_COUNT);
    leaseIds[index] = leaseIds[leaseCount];
  }

  private String describeLeases() {
    return IntStream.range(0, leaseCount)
        .boxed()
        .sorted(Comparator.comparingLong(i -> -getField(i, GRANTED_MS)))
        .limit(4)
        .map(i ->
            "lease %d of cells %x from shard %d to viewer %d at %d ms"
                .formatted(
                    leaseIds[i],
                    getField(i, CELLS),
                    getField(i, SHARD_ID),
                    getField(i, VIEWER_ID),
                    getField(i, GRANTED_MS)))
        .collect(Collectors.joining(", "));
  }
}
