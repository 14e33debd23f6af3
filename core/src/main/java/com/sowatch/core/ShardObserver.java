package com.sowatch.core;

import com.sowatch.alto.Topology;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Usage;
import com.sowatch.protocol.ViewingReport;

/** Receives what viewers report, for metrics and traces. Called on the shard's thread. */
public interface ShardObserver {
  ShardObserver NONE = new ShardObserver() {};

  /** The shard is about to handle {@code exchange}. */
  default void onExchange(Sender sender, Exchange exchange, int paceMs, long nowMs) {}

  /** The shard is about to run its timers. */
  default void onTick(long nowMs) {}

  /** A source delivered bytes under an assignment. The groups are those of {@code topology}. */
  default void onDelivery(
      Topology topology,
      int sourceGroup,
      int viewerGroup,
      boolean isInCohort,
      int titleId,
      boolean isServer,
      long byteCount) {}

  /** A viewer reported its pieces, its failures and its bytes from direct admission. */
  default void onUsage(Usage usage) {}

  /**
   * This leader has a report for the first time. {@code viewerGroup} is one of {@code topology}.
   *
   * @param isPossibleDuplicate whether another leader or shard may have had it. This is false in at
   *     most one of the cluster's calls for a report
   */
  default void onViewing(
      Topology topology,
      int viewerGroup,
      boolean isInCohort,
      ViewingReport report,
      boolean isPossibleDuplicate) {}
}
