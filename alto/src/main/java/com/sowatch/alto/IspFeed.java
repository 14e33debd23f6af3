package com.sowatch.alto;

import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Applies an ISP's own maps to the costs between that ISP's groups. The feed's costs are scaled
 * linearly into the range of the operator's costs inside the ISP, so the ISP chooses their order
 * but cannot make itself cheaper or dearer than the operator allows.
 */
final class IspFeed {
  private final MapPair operatorMaps;
  private final String ispName;
  private final MapPair feedMaps;
  private final int[] ispGroups;

  /** The feed's group for each element of {@code ispGroups}, or -1. */
  private final int[] feedGroups;

  IspFeed(MapPair operatorMaps, String ispName, MapPair feedMaps) {
    this.operatorMaps = operatorMaps;
    this.ispName = ispName;
    this.feedMaps = feedMaps;
    var pids = operatorMaps.network().getPids();
    ispGroups =
        IntStream.range(0, pids.size())
            .filter(group -> pids.get(group).getIspName().equals(ispName))
            .toArray();
    feedGroups = Arrays.stream(ispGroups).map(group -> findFeedGroup(pids.get(group))).toArray();
  }

  /** Returns the feed's group that holds most of the prefixes of {@code pid}, or -1. */
  private int findFeedGroup(Pid pid) {
    NetworkMap feed = feedMaps.network();
    Map<Integer, Long> prefixCounts =
        pid.streamPrefixes()
            .map(prefix -> feed.findGroup(prefix.high(), prefix.low()))
            .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
    return prefixCounts.entrySet().stream()
        .filter(entry -> entry.getKey() < feed.getPidCount())
        .filter(entry -> !isDefaultPid(feed.getPids().get(entry.getKey())))
        .max(Map.Entry.<Integer, Long>comparingByValue().thenComparing(Map.Entry::getKey))
        .map(Map.Entry::getKey)
        .orElse(-1);
  }

  /** The default PID of a feed stands for everything outside the ISP. */
  private static boolean isDefaultPid(Pid pid) {
    return pid.ipv4Prefixes().contains(Prefix.ALL_IPV4)
        || pid.ipv6Prefixes().contains(Prefix.ALL_IPV6);
  }

  void checkCoverage() {

    if (Arrays.stream(feedGroups).allMatch(group -> group < 0)) {
      throw AltoException.forFieldValue(
          "isp", ispName, "has no prefix in the operator's map that this feed covers");
    }
  }

  void refineCosts(CostMatrix.Editor costs) {
    DoubleSummaryStatistics operatorRange = measureRange(operatorMaps.costs(), ispGroups);
    DoubleSummaryStatistics feedRange = measureRange(feedMaps.costs(), feedGroups);
    // Without a diagonal, the feed's nearest neighbors must still cost more than a group itself.
    boolean hasDiagonal =
        Arrays.stream(feedGroups).anyMatch(group -> !Float.isNaN(getFeedCost(group, group)));
    double feedMin = hasDiagonal ? feedRange.getMin() : 0;
    if (operatorRange.getCount() == 0 || feedRange.getMax() <= feedMin) {
      return;
    }
    double scale =
        (operatorRange.getMax() - operatorRange.getMin()) / (feedRange.getMax() - feedMin);
    for (int destination = 0; destination < ispGroups.length; destination++) {
      for (int source = 0; source < ispGroups.length; source++) {
        float feedCost = getFeedCost(feedGroups[source], feedGroups[destination]);
        if (!Float.isNaN(feedCost)) {
          double cost = operatorRange.getMin() + (feedCost - feedMin) * scale;
          cost = operatorMaps.costType().isOrdinal() ? Math.rint(cost) : cost;
          costs.setCost(ispGroups[source], ispGroups[destination], (float) cost);
        }
      }
    }
  }

  private float getFeedCost(int sourceGroup, int destinationGroup) {
    return sourceGroup < 0 || destinationGroup < 0
        ? CostMatrix.UNDEFINED
        : feedMaps.costs().getCost(sourceGroup, destinationGroup);
  }

  private static DoubleSummaryStatistics measureRange(CostMatrix costs, int[] groups) {
    int[] validGroups = Arrays.stream(groups).filter(group -> group >= 0).toArray();
    DoubleSummaryStatistics range = new DoubleSummaryStatistics();
    for (int destination : validGroups) {
      for (int source : validGroups) {
        float cost = costs.getCost(source, destination);
        if (!Float.isNaN(cost)) {
          range.accept(cost);
        }
      }
    }
    return range;
  }
}
