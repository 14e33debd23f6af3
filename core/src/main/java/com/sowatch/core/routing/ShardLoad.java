package com.sowatch.core.routing;

import java.util.List;

/**
 * A leader's recent load, the input of the split planner.
 *
 * @param viewerCount estimated from the exchange rate
 * @param titles the busiest titles, and every split title that has viewers here
 */
public record ShardLoad(
    int shardId, int viewerCount, double joinsPerSecond, List<TitleLoad> titles) {
  /**
   * One title's share of the load.
   *
   * @param sampleKeys the {@link LocalityKey}s of recent exchanges; empty for a small swarm
   */
  public record TitleLoad(
      int titleId, int viewerCount, double joinsPerSecond, List<Long> sampleKeys) {}
}
