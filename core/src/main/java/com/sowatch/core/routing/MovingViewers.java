package com.sowatch.core.routing;

import com.sowatch.protocol.Timing;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * The viewers that recent changes of the splits are moving. Each joins its new shard, which must
 * not be taken for growth: the new partition would be divided again.
 */
final class MovingViewers {
  /** Viewers move at their next refresh, which jitter or a pace can delay. */
  private static final int DURATION_MS = Timing.REFRESH_MS * 3 / 2;

  /** They do not move evenly, and their number is an estimate. */
  private static final double RATE_MARGIN = 1.5;

  private record Move(int titleId, double joinsPerSecond, long endMs) {}

  private final Queue<Move> moves = new ArrayDeque<>();

  /** Notes the viewers of {@code loads} that {@code next} gives another shard. */
  void recordChange(
      RoutingTable previous, RoutingTable next, Collection<ShardLoad> loads, long nowMs) {
    for (ShardLoad load : loads) {
      for (ShardLoad.TitleLoad title : load.titles()) {
        int titleId = title.titleId();
        if (previous.getSplit(titleId).equals(next.getSplit(titleId))) {
          continue;
        }
        List<Long> keys = title.sampleKeys().isEmpty() ? List.of(0L) : title.sampleKeys();
        long movedKeyCount =
            keys.stream()
                .filter(key -> previous.findShard(titleId, key) != next.findShard(titleId, key))
                .count();
        double viewerCount = (double) title.viewerCount() * movedKeyCount / keys.size();
        double rate = RATE_MARGIN * viewerCount * 1_000 / Timing.REFRESH_MS;
        moves.add(new Move(titleId, rate, nowMs + DURATION_MS));
      }
    }
  }

  /** Returns the share of joins that are of new viewers, by the id of each title that is moving. */
  Map<Integer, Double> computeGrowthShares(Collection<ShardLoad> loads, long nowMs) {
    moves.removeIf(move -> nowMs >= move.endMs);
    Map<Integer, Double> joinRates = new HashMap<>();
    for (ShardLoad load : loads) {
      load.titles()
          .forEach(title -> joinRates.merge(title.titleId(), title.joinsPerSecond(), Double::sum));
    }
    Map<Integer, Double> shares = new HashMap<>();
    for (Move move : moves) {
      double movingShare =
          move.joinsPerSecond / Math.max(1, joinRates.getOrDefault(move.titleId, 0.0));
      shares.put(move.titleId, Math.max(0, shares.getOrDefault(move.titleId, 1.0) - movingShare));
    }
    return shares;
  }
}
