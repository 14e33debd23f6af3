package com.sowatch.core;

import com.sowatch.alto.Topology;
import com.sowatch.protocol.Usage;

/** Receives what viewers report, for metrics. Called on the shard's thread. */
public interface ShardObserver {
  ShardObserver NONE = new ShardObserver() {};

  /** A source delivered bytes under an assignment. The groups are those of {@code topology}. */
  default void onDelivery(
      Topology topology, int sourceGroup, int viewerGroup, boolean isServer, long byteCount) {}

  /** A viewer reported its pieces, its failures and its bytes from direct admission. */
  default void onUsage(Usage usage) {}
}
