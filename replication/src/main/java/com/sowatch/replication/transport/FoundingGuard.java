package com.sowatch.replication.transport;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;

/**
 * Keeps apart two clusters that have the same cluster id and keys but were founded separately.
 * Their terms and log indexes coincide, so Raft would take one's entries for the other's.
 * Thread-safe.
 */
public final class FoundingGuard {
  /** Ends the message of a request that failed because its target has another founding id. */
  public static final String REFUSAL_REASON = "it belongs to a cluster that was founded separately";

  /** Stands for the data of a release that stored no id, until a leader has assigned one. */
  public static final String UNKNOWN_ID = "unknown";

  /** Marks an id that a cluster has had from its start. */
  private static final String ID_PREFIX = "init-";

  /** Longer than the intervals between a running node's attempts to connect. */
  private static final Duration CONFLICT_RETENTION = Duration.ofSeconds(10);

  private final Map<Integer, Long> conflictExpiriesNs = new ConcurrentHashMap<>();
  private volatile String foundingId = "";
  private volatile IntPredicate isRemovedNode = _ -> false;

  public static String createFoundingId() {
    return ID_PREFIX + UUID.randomUUID();
  }

  /** An empty id matches any, because that node has no data yet. */
  public static boolean areCompatible(String firstId, String secondId) {
    return firstId.equals(secondId) || mayJoin(firstId, secondId) || mayJoin(secondId, firstId);
  }

  public void setFoundingId(String newId) {
    foundingId = newId;
  }

  public void setRemovedNodes(IntPredicate newIsRemovedNode) {
    isRemovedNode = newIsRemovedNode;
  }

  /** Returns the nodes of other foundings with which a connection was recently attempted. */
  public List<Integer> listConflictingNodeIds() {
    conflictExpiriesNs.values().removeIf(expiryNs -> System.nanoTime() - expiryNs > 0);
    return conflictExpiriesNs.keySet().stream().sorted().toList();
  }

  String getFoundingId() {
    return foundingId;
  }

  boolean isRemovedNode(int nodeId) {
    return isRemovedNode.test(nodeId);
  }

  boolean isCompatible(String peerFoundingId) {
    return areCompatible(foundingId, peerFoundingId);
  }

  void recordConflict(int nodeId) {
    conflictExpiriesNs.put(nodeId, System.nanoTime() + CONFLICT_RETENTION.toNanos());
  }

  private static boolean mayJoin(String ownId, String otherId) {
    return ownId.isEmpty() || (ownId.equals(UNKNOWN_ID) && !otherId.startsWith(ID_PREFIX));
  }
}
