package com.sowatch.alto;

import static java.util.stream.Collectors.toCollection;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Derives {@link Topology#getLocalityCode} from the costs by single-linkage clustering.
 *
 * <p>The link between two groups is the higher of their two costs, so a group that is a cheap
 * source for everyone does not join unrelated networks. Every single-linkage cluster is contiguous
 * in the order in which Prim's algorithm visits the groups. A cluster is divided at all links
 * within a constant factor of its longest one, which makes the result independent of the unit, of
 * jitter below that factor, and of costs inside other clusters. See journal/locality-codes.md.
 */
final class LocalityCodes {
  /** Above 1.5, the ratio that 20% jitter can produce between two links of one tier. */
  private static final float NUMERICAL_TIER_RATIO = 1.75f;

  /** Consecutive ranks such as 3 and 4 are different tiers. */
  private static final float ORDINAL_TIER_RATIO = 1.1f;

  /** Old codes are replaced once they make a search this much dearer than new ones would. */
  private static final double MAX_SEARCH_COST_RATIO = 1.05;

  private static final int SAMPLED_VIEWER_COUNT = 64;

  /** A range of {@code visitOrder}. */
  private record Cluster(int start, int end, int lowestGroup) {}

  private record Link(int group, float cost) {}

  private final float tierRatio;
  private final int[] visitOrder;
  private final float[] visitLinks;
  private final int[] codes;
  private final float[] column;

  private LocalityCodes(MapPair maps) {
    int size = maps.costs().getSize();
    tierRatio = getTierRatio(maps);
    visitOrder = IntStream.rangeClosed(0, size).toArray();
    visitLinks = new float[size];
    codes = new int[size + 1];
    column = new float[size];
  }

  private static float getTierRatio(MapPair maps) {
    return maps.costType().isOrdinal() ? ORDINAL_TIER_RATIO : NUMERICAL_TIER_RATIO;
  }

  /** Returns a code for each PID, followed by one for the group of unmapped addresses. */
  static int[] computeCodes(MapPair maps) {
    int size = maps.costs().getSize();
    LocalityCodes state = new LocalityCodes(maps);
    state.visitGroups(maps.costs());
    List<Cluster> topClusters = state.divideCluster(0, size);
    topClusters.add(new Cluster(size, size + 1, size));
    state.assignCodes(topClusters, 0, 0);
    return state.codes;
  }

  /**
   * Returns the codes of {@code maps} in which group i keeps the code of {@code oldGroups[i]}, and
   * an added group (-1) is next to the nearest old one. Returns null if an added group is farther
   * from that than its other neighbours are, as in a new metro or ISP.
   */
  static int @Nullable [] inheritCodes(int[] oldCodes, int[] oldGroups, MapPair maps) {
    int size = oldGroups.length;
    int[] keptGroups = IntStream.range(0, size).filter(group -> oldGroups[group] >= 0).toArray();
    int[] codes = new int[size + 1];
    codes[size] = oldCodes[oldCodes.length - 1];
    Set<Integer> usedCodes = Arrays.stream(oldCodes).boxed().collect(toCollection(HashSet::new));
    for (int group = 0; group < size; group++) {
      if (oldGroups[group] >= 0) {
        codes[group] = oldCodes[oldGroups[group]];
        continue;
      }
      Link link = findShortestLink(maps.costs(), group, keptGroups);
      Link nextLink =
          link == null ? null : findShortestLink(maps.costs(), link.group(), keptGroups);
      if (link == null || nextLink == null || link.cost() > getTierRatio(maps) * nextLink.cost()) {
        return null;
      }
      codes[group] = oldCodes[oldGroups[link.group()]];
      while (!usedCodes.add(codes[group])) {
        codes[group]++;
      }
    }
    return codes;
  }

  private static @Nullable Link findShortestLink(CostMatrix costs, int group, int[] otherGroups) {
    Link shortest = null;
    for (int other : otherGroups) {
      float cost = Math.max(costs.getCost(other, group), costs.getCost(group, other));
      if (other != group && !Float.isNaN(cost) && (shortest == null || cost < shortest.cost())) {
        shortest = new Link(other, cost);
      }
    }
    return shortest;
  }

  /** Returns whether {@code oldCodes} order the groups nearly as well as those of {@code next}. */
  static boolean areCodesAdequate(int[] oldCodes, MapTopology next) {
    return measureSearchCost(oldCodes, next)
        <= MAX_SEARCH_COST_RATIO * measureSearchCost(next.getLocalityCodes().toArray(), next);
  }

  /**
   * Sums the costs of the groups in the order in which a trie search meets them, for a sample of
   * viewers. The weight 1/rank makes each level of the hierarchy count about equally.
   */
  private static double measureSearchCost(int[] codes, Topology topology) {
    int pidCount = codes.length - 1;
    long[] searchOrder = new long[pidCount];
    double sum = 0;
    for (int viewer = 0; viewer < pidCount; viewer += 1 + pidCount / SAMPLED_VIEWER_COUNT) {
      for (int group = 0; group < pidCount; group++) {
        searchOrder[group] =
            (Integer.toUnsignedLong(codes[group] ^ codes[viewer]) << Character.SIZE) | group;
      }
      Arrays.sort(searchOrder);
      for (int rank = 0; rank < pidCount; rank++) {
        sum += topology.getCost((char) searchOrder[rank], viewer) / (rank + 1.0);
      }
    }
    return sum;
  }

  private void visitGroups(CostMatrix costs) {
    int size = costs.getSize();
    int[] pendingGroups = IntStream.range(0, size).toArray();
    float[] pendingLinks = new float[size];
    Arrays.fill(pendingLinks, Float.POSITIVE_INFINITY);
    int nearestIndex = 0;
    for (int visitIndex = 0; visitIndex < size; visitIndex++) {
      int group = pendingGroups[nearestIndex];
      visitOrder[visitIndex] = group;
      visitLinks[visitIndex] = pendingLinks[nearestIndex];
      int pendingCount = size - visitIndex - 1;
      int shiftCount = pendingCount - nearestIndex;
      System.arraycopy(pendingGroups, nearestIndex + 1, pendingGroups, nearestIndex, shiftCount);
      System.arraycopy(pendingLinks, nearestIndex + 1, pendingLinks, nearestIndex, shiftCount);
      nearestIndex = relaxLinks(costs, group, pendingGroups, pendingLinks, pendingCount);
    }
  }

  /** Returns the index of the nearest pending group. An undefined cost fails each comparison. */
  private int relaxLinks(
      CostMatrix costs, int group, int[] pendingGroups, float[] pendingLinks, int pendingCount) {
    costs.copyColumn(group, column);
    int nearestIndex = 0;
    float nearestLink = Float.POSITIVE_INFINITY;
    for (int index = 0; index < pendingCount; index++) {
      float inboundCost = column[pendingGroups[index]];
      // The outbound cost is a cache miss, so it is read only when it can matter.
      if (inboundCost < pendingLinks[index]) {
        float outboundCost = costs.getCost(group, pendingGroups[index]);
        if (outboundCost < pendingLinks[index]) {
          pendingLinks[index] = Math.max(inboundCost, outboundCost);
        }
      }
      if (pendingLinks[index] < nearestLink) {
        nearestLink = pendingLinks[index];
        nearestIndex = index;
      }
    }
    return nearestIndex;
  }

  private List<Cluster> divideCluster(int start, int end) {
    float longestLink = 0;
    for (int index = start + 1; index < end; index++) {
      longestLink = Math.max(longestLink, visitLinks[index]);
    }
    List<Cluster> children = new ArrayList<>();
    int childStart = start;
    for (int index = start + 1; index <= end; index++) {
      if (index == end || visitLinks[index] >= longestLink / tierRatio) {
        int lowestGroup = Arrays.stream(visitOrder, childStart, index).min().orElseThrow();
        children.add(new Cluster(childStart, index, lowestGroup));
        childStart = index;
      }
    }
    children.sort(Comparator.comparingInt(Cluster::lowestGroup));
    return children;
  }

  private void assignCodes(List<Cluster> siblings, int code, int depth) {
    int groupCount = siblings.stream().mapToInt(cluster -> cluster.end() - cluster.start()).sum();
    if (groupCount == 1 || depth == Integer.SIZE) {
      for (Cluster cluster : siblings) {
        for (int index = cluster.start(); index < cluster.end(); index++) {
          codes[visitOrder[index]] = code;
        }
      }
    } else if (siblings.size() == 1) {
      Cluster cluster = siblings.getFirst();
      assignCodes(divideCluster(cluster.start(), cluster.end()), code, depth);
    } else {
      int splitIndex = findBalancedSplit(siblings, groupCount);
      int rightCode = code | (Integer.MIN_VALUE >>> depth);
      assignCodes(siblings.subList(0, splitIndex), code, depth + 1);
      assignCodes(siblings.subList(splitIndex, siblings.size()), rightCode, depth + 1);
    }
  }

  private static int findBalancedSplit(List<Cluster> siblings, int groupCount) {
    int bestIndex = 1;
    int bestImbalance = Integer.MAX_VALUE;
    int leftCount = 0;
    for (int index = 1; index < siblings.size(); index++) {
      leftCount += siblings.get(index - 1).end() - siblings.get(index - 1).start();
      int imbalance = Math.abs(groupCount - 2 * leftCount);
      if (imbalance < bestImbalance) {
        bestImbalance = imbalance;
        bestIndex = index;
      }
    }
    return bestIndex;
  }
}
