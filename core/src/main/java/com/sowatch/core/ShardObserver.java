package com.sowatch.core;

import com.sowatch.alto.Topology;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Usage;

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

  /** A leader has acknowledged a report for the first time, or a withdrawal has refused it. */
  default void onViewing(ReceivedReport received) {}
}
