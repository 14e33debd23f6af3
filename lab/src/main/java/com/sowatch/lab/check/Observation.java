package com.sowatch.lab.check;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.Reachability;
import java.util.List;

/** Something that a source or a viewer sent or received, and that concerns one source. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
sealed interface Observation {
  long timeMs();

  long sourceId();

  /** The source started, or changed its slots. */
  record SlotsReported(long timeMs, long sourceId, boolean isServer, int slotCount)
      implements Observation {}

  /**
   * The source sent an exchange with {@code holdings}, at {@code timeMs + clockLagMs} in real time.
   */
  record MessageSent(
      long timeMs, long sourceId, int shardId, List<Holding> holdings, int clockLagMs)
      implements Observation {}

  /** The shard acknowledged the latest {@code holdings} that the source sent. */
  record HoldingsAcknowledged(long timeMs, long sourceId, int shardId, List<Holding> holdings)
      implements Observation {}

  /** The shard acknowledged the source's first exchange after a change of its slots. */
  record SlotsAcknowledged(long timeMs, long sourceId, int shardId) implements Observation {}

  /** The source sent a class that it had not sent to the shard, or the shard acknowledged it. */
  record ReachabilityReported(
      long timeMs, long sourceId, int shardId, Reachability reachability, boolean isAcknowledged)
      implements Observation {}

  /**
   * A reply named the source. It is the answer to an exchange sent at {@code firstSentMs}. If it
   * was too late for the viewer, it may have waited for the generator for {@code readDelayMs}.
   */
  record SourceListed(
      long timeMs,
      long sourceId,
      int shardId,
      long viewerId,
      long firstSentMs,
      int titleId,
      int firstPiece,
      int endPiece,
      int readDelayMs)
      implements Observation {}

  /**
   * A viewer received a new or renewed lease, at {@code timeMs + clockLagMs} in real time. It asked
   * at {@code firstSentMs + firstSentLagMs}. {@code cells} is the window in its ticket.
   */
  record LeaseGranted(
      long timeMs,
      long sourceId,
      int shardId,
      long viewerId,
      long leaseId,
      long firstSentMs,
      int firstSentLagMs,
      int clockLagMs,
      Reachability viewerReachability,
      long cells)
      implements Observation {}

  /** A viewer sent an exchange that omits the lease. */
  record LeaseReleased(long timeMs, long sourceId, long viewerId, long leaseId)
      implements Observation {}

  /** A shard acknowledged a viewer's report that the source sent corrupt bytes. */
  record CorruptionReported(long timeMs, long sourceId, int shardId, long viewerId)
      implements Observation {}
}
