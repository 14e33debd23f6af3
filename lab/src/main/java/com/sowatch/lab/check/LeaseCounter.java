package com.sowatch.lab.check;

import com.sowatch.lab.check.Observation.LeaseGranted;
import com.sowatch.protocol.Timing;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Counts the leases of one source that viewers may still use, against its reported slots. */
final class LeaseCounter {
  /** After a lower report, every earlier budget and lease has expired within this time. */
  private static final int TRANSITION_MS = Timing.BUDGET_RECLAIM_MS;

  private LeaseGranted[] leases = new LeaseGranted[1];

  /** The ids of {@link #leases}, so that a search of a server's leases follows no pointer. */
  private long[] leaseIds = new long[1];

  private int leaseCount;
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
    acknowledgedMs = Map.of();
  }

  void onSlotsAcknowledged(int shardId, long nowMs) {
    acknowledgedMs = new HashMap<>(acknowledgedMs);
    acknowledgedMs.put(shardId, nowMs);
  }

  /** Adds or renews a lease. Returns a description if that exceeds the slots, else null. */
  @Nullable String addLease(LeaseGranted grant, long nowMs) {
    removeLease(grant.viewerId(), grant.leaseId());
    int limit = getLimit(nowMs);
    if (leaseCount == leases.length || leaseCount >= slotCount) {
      // While the viewers' clocks stand still, a tracker rightly expires their leases.
      removeExpiredLeases(nowMs + grant.clockLagMs());
    }
    if (leaseCount == leases.length) {
      leases = Arrays.copyOf(leases, 2 * leaseCount);
      leaseIds = Arrays.copyOf(leaseIds, 2 * leaseCount);
    }
    leases[leaseCount] = grant;
    leaseIds[leaseCount++] = grant.leaseId();
    if (leaseCount > limit) {
      return "has %d usable leases and %d slots: %s".formatted(leaseCount, limit, describeLeases());
    }
    Long sinceMs = leaseCount > slotCount ? acknowledgedMs.get(grant.shardId()) : null;
    if (sinceMs != null && grant.firstSentMs() > sinceMs) {
      long renewedCount =
          Arrays.stream(leases, 0, leaseCount)
              .filter(lease -> lease.shardId() == grant.shardId() && lease.firstSentMs() > sinceMs)
              .count();
      if (renewedCount > slotCount) {
        return "had %d leases renewed by shard %d after it acknowledged %d slots: %s"
            .formatted(renewedCount, grant.shardId(), slotCount, describeLeases());
      }
    }
    return null;
  }

  boolean isSaturated() {
    return leaseCount == slotCount;
  }

  void removeLease(long viewerId, long leaseId) {
    for (int i = 0; i < leaseCount; i++) {
      if (leaseIds[i] == leaseId && leases[i].viewerId() == viewerId) {
        removeAt(i);
        return;
      }
    }
  }

  private int getLimit(long nowMs) {
    return nowMs < transitionEndMs ? Math.max(slotCount, formerSlotCount) : slotCount;
  }

  private void removeExpiredLeases(long nowMs) {
    for (int i = leaseCount - 1; i >= 0; i--) {
      if (nowMs >= leases[i].firstSentMs() + Timing.LEASE_MS) {
        removeAt(i);
      }
    }
  }

  private void removeAt(int index) {
    leaseCount--;
    leases[index] = leases[leaseCount];
    leaseIds[index] = leaseIds[leaseCount];
  }

  private String describeLeases() {
    return Arrays.stream(leases, 0, leaseCount)
        .sorted(Comparator.comparingLong(LeaseGranted::timeMs).reversed())
        .limit(4)
        .map(lease ->
            "lease %d from shard %d to viewer %d at %d ms"
                .formatted(lease.leaseId(), lease.shardId(), lease.viewerId(), lease.timeMs()))
        .collect(Collectors.joining(", "));
  }
}
