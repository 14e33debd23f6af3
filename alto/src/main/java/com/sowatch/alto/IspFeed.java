package com.sowatch.alto;

import com.sowatch.alto.PrefixTable.Range;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.Map;
import java.util.Set;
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
  private final Set<Integer> internalFeedGroups;

  /** The feed's group for each element of {@code ispGroups}, or -1. */
  private final int[] feedGroups;

  IspFeed(MapPair operatorMaps, String ispName, MapPair feedMaps) {
    this.operatorMaps = operatorMaps;
    this.ispName = ispName;
    this.feedMaps = feedMaps;
    NetworkMap feed = feedMaps.network();
    internalFeedGroups =
        feed.getPids().stream()
            .filter(pid -> !isDefaultPid(pid))
            .map(pid -> feed.findPid(pid.name()))
            .collect(Collectors.toSet());
    var pids = operatorMaps.network().getPids();
    ispGroups =
        IntStream.range(0, pids.size())
            .filter(group -> pids.get(group).getIspName().equals(ispName))
            .toArray();
    feedGroups = Arrays.stream(ispGroups).map(this::findFeedGroup).toArray();
  }

  /**
   * Returns the feed's group that holds most of the prefixes of the operator's {@code group}, or
   * -1.
   */
  private int findFeedGroup(int group) {
    return findLargestGroup(
        operatorMaps
            .network()
            .getPids()
            .get(group)
            .streamPrefixes()
            .collect(
                Collectors.toMap(
                    prefix -> findLargestGroup(countAddresses(prefix, group)),
                    _ -> 1.0,
                    Double::sum)));
  }

  /**
   * Counts, by the feed's group, the addresses of {@code prefix} that the operator maps to {@code
   * group}.
   */
  private Map<Integer, Double> countAddresses(Prefix prefix, int group) {
    return operatorMaps
        .network()
        .listRanges(prefix.getFirstAddress(), prefix.getLastAddress())
        .stream()
        .filter(range -> range.group() == group)
        .flatMap(range -> feedMaps.network().listRanges(range.first(), range.last()).stream())
        .collect(Collectors.toMap(Range::group, Range::countAddresses, Double::sum));
  }

  private int findLargestGroup(Map<Integer, Double> countsByFeedGroup) {
    return countsByFeedGroup.entrySet().stream()
        .filter(entry -> internalFeedGroups.contains(entry.getKey()))
        .max(Map.Entry.<Integer, Double>comparingByValue().thenComparing(Map.Entry::getKey))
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
    DoubleSummaryStatistics operatorRange = measureOperatorRange();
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

  /** A range of one value would erase the feed's order, so it extends to the default diagonal. */
  private DoubleSummaryStatistics measureOperatorRange() {
    CostMatrix costs = operatorMaps.costs();
    DoubleSummaryStatistics range = measureRange(costs, ispGroups);
    if (range.getMin() == range.getMax()) {
      Arrays.stream(ispGroups)
          .filter(group -> Float.isNaN(costs.getCost(group, group)))
          .mapToDouble(group -> CostDefaults.computeDiagonalCost(costs, group))
          .filter(cost -> cost < range.getMax())
          .forEach(range);
    }
    return range;
  }

  private float getFeedCost(int sourceGroup, int destinationGroup) {
    return feedMaps.costs().getCostOrUndefined(sourceGroup, destinationGroup);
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
