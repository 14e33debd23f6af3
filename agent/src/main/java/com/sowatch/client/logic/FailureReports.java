package com.sowatch.client.logic;

import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Relay;
import com.sowatch.protocol.SourceFailure;
import com.sowatch.protocol.Timing;
import java.util.ArrayList;
import java.util.List;

/** The failures of sources that a viewer has yet to report to their shards. */
final class FailureReports {
  /** A failure that no tracker has acknowledged in this time may be the viewer's own outage. */
  private static final int MAX_REPORT_AGE_MS = 6_000;

  private static final int MAX_CARRIED_COUNT = 3;

  /** A circuit also fails by either hop's pair of routers, so two failures are common. */
  private static final int MAX_FAILED_RELAY_COUNT = 3;

  private record PendingFailure(int shardId, SourceFailure failure, long timeMs) {}

  private final List<PendingFailure> failures = new ArrayList<>(0);

  /** The latest peers to which no path has opened. */
  private final List<PendingFailure> failedPairs = new ArrayList<>(0);

  // The latest relayed path that failed, and the relays through which its source has in a row.
  private long failedRelayedSourceId = Long.MIN_VALUE;
  private long failedRelayId = Long.MIN_VALUE;
  private int failedRelayCount;

  void addFailure(int shardId, long sourceId, FailureKind failure, long nowMs) {
    var pending = new PendingFailure(shardId, new SourceFailure(sourceId, failure), nowMs);
    appendBounded(failures, pending, Limits.MAX_FAILURE_COUNT);
    if (failure == FailureKind.NO_PATH) {
      failedPairs.removeIf(earlier -> earlier.failure().sourceId() == sourceId);
      appendBounded(failedPairs, pending, MAX_CARRIED_COUNT);
    }
  }

  /** Tells a shard that the viewer joins of the pairs that have failed in others. */
  void carryFailedPairs(int shardId, long nowMs) {
    failedPairs.removeIf(pair -> nowMs - pair.timeMs() >= Timing.FAILED_PAIR_MS);
    for (PendingFailure pair : failedPairs) {
      if (pair.shardId() != shardId && !getFailures(shardId).contains(pair.failure())) {
        appendBounded(
            failures, new PendingFailure(shardId, pair.failure(), nowMs), Limits.MAX_FAILURE_COUNT);
      }
    }
  }

  /** The viewer's mapping has changed, so any pair may connect now. */
  void forgetFailedPairs() {
    failedPairs.clear();
  }

  /**
   * Nothing shows whether the relay or the source has failed, so neither is accused. The viewer
   * avoids the relay, and the source too once it has failed behind three.
   */
  void addCircuitFailure(int shardId, long sourceId, Relay relay, long nowMs) {
    addFailure(shardId, relay.relayId(), FailureKind.SUSPECTED, nowMs);
    if (sourceId != failedRelayedSourceId) {
      failedRelayCount = 1;
    } else if (relay.relayId() != failedRelayId && ++failedRelayCount >= MAX_FAILED_RELAY_COUNT) {
      addFailure(shardId, sourceId, FailureKind.SUSPECTED, nowMs);
    }
    failedRelayedSourceId = sourceId;
    failedRelayId = relay.relayId();
  }

  void removeAcknowledged(int shardId, List<SourceFailure> acknowledged) {
    if (!failures.isEmpty()) {
      failures.removeIf(
          pending -> pending.shardId() == shardId && acknowledged.contains(pending.failure()));
    }
  }

  void forgetShard(int shardId) {
    failures.removeIf(pending -> pending.shardId() == shardId);
  }

  void downgradeOldReports(long nowMs) {
    failures.replaceAll(pending -> downgradeOldReport(pending, nowMs));
  }

  /** Another shard would never learn of the failure, and would list the source again and again. */
  boolean containsSourceOrRelay(int shardId, Assignment assignment) {
    Relay relay = assignment.relay();
    for (SourceFailure failure : getFailures(shardId)) {
      if (failure.sourceId() == assignment.sourceId()
          || (relay != null && failure.sourceId() == relay.relayId())) {
        return true;
      }
    }
    return false;
  }

  private static PendingFailure downgradeOldReport(PendingFailure pending, long nowMs) {
    FailureKind kind = pending.failure().kind();
    if (nowMs - pending.timeMs() < MAX_REPORT_AGE_MS
        || (kind != FailureKind.UNREACHABLE
            && kind != FailureKind.SLOW
            && kind != FailureKind.NO_PATH)) {
      return pending;
    }
    var suspicion = new SourceFailure(pending.failure().sourceId(), FailureKind.SUSPECTED);
    return new PendingFailure(pending.shardId(), suspicion, pending.timeMs());
  }

  List<SourceFailure> getFailures(int shardId) {
    return failures.isEmpty()
        ? List.of()
        : failures.stream()
            .filter(pending -> pending.shardId() == shardId)
            .map(PendingFailure::failure)
            .toList();
  }

  private static void appendBounded(List<PendingFailure> list, PendingFailure entry, int maxSize) {
    if (list.size() == maxSize) {
      list.remove(0);
    }
    list.add(entry);
  }
}
