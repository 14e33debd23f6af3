package com.sowatch.replication.transport;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Keeps apart two clusters that have the same cluster id and keys but were founded separately.
 * Their terms and log indexes coincide, so Raft would take one's entries for the other's.
 * Thread-safe.
 */
public final class FoundingGuard {
  /** Ends the message of a request that failed because its target has another founding id. */
  public static final String REFUSAL_REASON = "it belongs to a cluster that was founded separately";

  /** Longer than the intervals between a running node's attempts to connect. */
  private static final Duration CONFLICT_RETENTION = Duration.ofSeconds(10);

  private record Conflict(int nodeId, long expiryNanos) {}

  private volatile String foundingId = "";
  private volatile @Nullable Conflict conflict;

  public void setFoundingId(String newId) {
    foundingId = newId;
  }

  /** Returns a node of another founding that has recently called this one, or null. */
  public @Nullable Integer findConflictingNodeId() {
    Conflict latest = conflict;
    return latest == null || System.nanoTime() - latest.expiryNanos > 0 ? null : latest.nodeId;
  }

  String getFoundingId() {
    return foundingId;
  }

  /** An empty id matches any: that node has no data yet, or runs an earlier release. */
  boolean isCompatible(String peerFoundingId) {
    String ownId = foundingId;
    return ownId.isEmpty() || peerFoundingId.isEmpty() || ownId.equals(peerFoundingId);
  }

  void recordConflict(int nodeId) {
    conflict = new Conflict(nodeId, System.nanoTime() + CONFLICT_RETENTION.toNanos());
  }
}
