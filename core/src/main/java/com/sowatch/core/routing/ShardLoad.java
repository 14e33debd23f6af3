package com.sowatch.core.routing;

import com.sowatch.protocol.OptionalField;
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
   * @param refusedCount the further viewers that wait to repeat a refused join; 0 from 92c502a9
   */
  public record TitleLoad(
      int titleId,
      int viewerCount,
      double joinsPerSecond,
      List<Long> sampleKeys,
      @OptionalField int refusedCount) {
    public TitleLoad(int titleId, int viewerCount, double joinsPerSecond, List<Long> sampleKeys) {
      this(titleId, viewerCount, joinsPerSecond, sampleKeys, 0);
    }

    /** Returns the viewers that the shard would have if it refused none. */
    int getDemandCount() {
      return viewerCount + refusedCount;
    }
  }
}
