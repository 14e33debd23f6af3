package com.sowatch.alto;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.IntMath;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A generated network of ISPs, metros and groups. Groups are numbered consecutively by ISP and
 * metro, and are the groups of {@link #createTopology}. All addresses are in ranges that the
 * Internet does not route.
 */
public final class SyntheticNetwork implements CostFunction {
  private static final int IPV4_BASE = 240 << 24;
  private static final int IPV4_BASE_LENGTH = 4;
  private static final long IPV6_BASE = 0x2001_0db8L << 32;
  private static final int JITTER_STEP_COUNT = 1000;

  /** The cost between two groups by what they share, before jitter. */
  public record TierCosts(float sameGroup, float sameMetro, float sameIsp, float otherIsp) {
    public float selectCost(boolean isSameIsp, boolean isSameMetro, boolean isSameGroup) {
      if (!isSameIsp) {
        return otherIsp;
      }
      if (!isSameMetro) {
        return sameIsp;
      }
      return isSameGroup ? sameGroup : sameMetro;
    }
  }

  private final TierCosts tierCosts;
  private final int maxJitterSteps;
  private final long jitterSeed;
  private final int[] isps;
  private final int[] metros;
  private final String[] names;
  private final int ipv4Length;

  /**
   * Creates one ISP for each element of {@code groupCountsByIsp}.
   *
   * @param jitter the largest relative deviation of a directed cost from its tier, in [0, 1)
   * @param seed determines the jitter and nothing else
   */
  public SyntheticNetwork(
      int[] groupCountsByIsp, int groupsPerMetro, TierCosts tierCosts, double jitter, long seed) {
    checkArgument(groupsPerMetro > 0, "groupsPerMetro must be positive: %s", groupsPerMetro);
    checkArgument(jitter >= 0 && jitter < 1, "jitter must be in [0, 1): %s", jitter);
    int groupCount = Arrays.stream(groupCountsByIsp).sum();
    checkArgument(groupCount > 0, "groupCountsByIsp must have a positive sum: %s", groupCount);
    NetworkMap.checkSize(groupCount, 0);
    this.tierCosts = tierCosts;
    maxJitterSteps = (int) (jitter * JITTER_STEP_COUNT);
    jitterSeed = new SplittableRandom(seed).nextLong();
    isps = new int[groupCount];
    metros = new int[groupCount];
    names = new String[groupCount];
    ipv4Length = IPV4_BASE_LENGTH + Math.max(4, IntMath.log2(groupCount, RoundingMode.CEILING));
    int group = 0;
    int metro = -1;
    for (int isp = 0; isp < groupCountsByIsp.length; isp++) {
      for (int index = 0; index < groupCountsByIsp[isp]; index++, group++) {
        metro += index % groupsPerMetro == 0 ? 1 : 0;
        isps[group] = isp;
        metros[group] = metro;
        names[group] = String.format(Locale.ROOT, "isp%04d:m%04d:g%04d", isp, metro, group);
      }
    }
  }

  /**
   * Returns each ISP's share of the whole: the first has {@code largestShare}, and the others
   * divide the rest by a Zipf distribution.
   */
  public static double[] computeIspShares(int ispCount, double largestShare, double zipfExponent) {
    checkArgument(ispCount > 0, "ispCount must be positive: %s", ispCount);
    checkArgument(
        largestShare > 0 && largestShare <= 1, "largestShare must be in (0, 1]: %s", largestShare);
    double weightSum =
        IntStream.range(1, ispCount).mapToDouble(rank -> Math.pow(rank, -zipfExponent)).sum();
    double[] shares = new double[ispCount];
    Arrays.setAll(shares, rank -> (1 - largestShare) * Math.pow(rank, -zipfExponent) / weightSum);
    shares[0] = ispCount == 1 ? 1 : largestShare;
    return shares;
  }

  /** Divides {@code groupCount} groups in proportion to {@code ispShares}, at least one each. */
  public static int[] allocateGroups(double[] ispShares, int groupCount) {
    checkArgument(
        groupCount >= ispShares.length,
        "groupCount %s is less than the ISP count %s",
        groupCount,
        ispShares.length);
    NetworkMap.checkSize(groupCount, 0);
    int[] counts = new int[ispShares.length];
    Arrays.fill(counts, 1);
    for (int allocatedCount = counts.length; allocatedCount < groupCount; allocatedCount++) {
      int bestIsp = 0;
      for (int isp = 1; isp < counts.length; isp++) {
        if (ispShares[isp] / (counts[isp] + 0.5) > ispShares[bestIsp] / (counts[bestIsp] + 0.5)) {
          bestIsp = isp;
        }
      }
      counts[bestIsp]++;
    }
    return counts;
  }

  /** Returns the number of PIDs, which excludes the group of unmapped addresses. */
  public int getGroupCount() {
    return isps.length;
  }

  public int getIsp(int group) {
    return isps[group];
  }

  /** Returns the index of the group's metro, which is unique across ISPs. */
  public int getMetro(int group) {
    return metros[group];
  }

  /**
   * Returns a distinct address in {@code group} for each non-negative {@code hostIndex}. It is IPv4
   * while the group's IPv4 range lasts (at least 16,384 hosts), then IPv6.
   */
  public Address getAddress(int group, int hostIndex) {
    checkArgument(hostIndex >= 0, "hostIndex must not be negative: %s", hostIndex);
    return hostIndex < 1 << (Integer.SIZE - ipv4Length)
        ? new Address(0, getIpv4Prefix(group).low() + hostIndex)
        : new Address(getIpv6Prefix(group).high(), hostIndex);
  }

  public Prefix getIpv4Prefix(int group) {
    return Prefix.fromIpv4(IPV4_BASE | (group << (Integer.SIZE - ipv4Length)), ipv4Length);
  }

  public Prefix getIpv6Prefix(int group) {
    return new Prefix(IPV6_BASE | ((long) group << 16), 0, 48);
  }

  @Override
  public float getCost(int sourceGroup, int destinationGroup) {
    long pair = (long) sourceGroup * isps.length + destinationGroup;
    int steps =
        new SplittableRandom(jitterSeed + pair).nextInt(-maxJitterSteps, maxJitterSteps + 1);
    double tierCost =
        tierCosts.selectCost(
            isps[sourceGroup] == isps[destinationGroup],
            metros[sourceGroup] == metros[destinationGroup],
            sourceGroup == destinationGroup);
    return (float) (tierCost * (JITTER_STEP_COUNT + steps) / JITTER_STEP_COUNT);
  }

  /** Returns the map with one IPv4 and one IPv6 prefix for each group. */
  public MapTopology createTopology(long version) {
    return new MapTopology(version, createMaps(0));
  }

  /** Returns the map, with scattered extra prefixes until it has {@code minPrefixCount}. */
  public MapPair createMaps(int minPrefixCount) {
    int groupCount = getGroupCount();
    NetworkMap.checkSize(groupCount, minPrefixCount);
    List<Pid> pids = new ArrayList<>();
    for (int group = 0; group < groupCount; group++) {
      List<Prefix> prefixes = new ArrayList<>(List.of(getIpv4Prefix(group), getIpv6Prefix(group)));
      for (int index = group; index < minPrefixCount - 2 * groupCount; index += groupCount) {
        prefixes.add(getExtraPrefix(index));
      }
      pids.add(Pid.of(names[group], prefixes));
    }
    CostMatrix.Editor costs = CostMatrix.createUndefined(groupCount).createEditor();
    costs.setCosts(this);
    return new MapPair(new NetworkMap(pids), CostType.ROUTING_COST, costs.build());
  }

  /** Alternates, in each group, between a /29 of 10.0.0.0/8 and a /48 of fd00::/8. */
  private Prefix getExtraPrefix(int index) {
    return index / getGroupCount() % 2 == 0
        ? Prefix.fromIpv4((10 << 24) | (index << 3), 29)
        : new Prefix((0xfdL << 56) | ((long) index << 16), 0, 48);
  }
}
