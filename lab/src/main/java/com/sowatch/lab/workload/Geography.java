package com.sowatch.lab.workload;

import com.sowatch.alto.SyntheticNetwork;
import com.sowatch.lab.scenario.Network;
import com.sowatch.lab.scenario.Selector;
import com.sowatch.protocol.Endpoint;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The true network. A location is one of its groups. After the viewers' ISPs comes a hosting ISP,
 * with one location for each server cluster outside them.
 */
public final class Geography {
  /** The HTTP port of a simulated source, until it restarts. */
  public static final int SOURCE_PORT = 8_080;

  /** The most that two locations share. */
  public enum Proximity {
    SAME_GROUP,
    SAME_METRO,
    SAME_ISP,
    OTHER_ISP
  }

  private final SyntheticNetwork network;
  private final Routers routers;
  private final double[] viewerWeights;
  private final int[] roundTripsMs;

  Geography(Network settings, int hostingLocationCount, Seeds seeds) {
    routers = new Routers(settings.reachability(), seeds);
    double[] ispShares =
        SyntheticNetwork.computeIspShares(
            settings.isps(), settings.largestIspShare(), settings.ispZipf());
    int[] groupCounts =
        Arrays.copyOf(
            SyntheticNetwork.allocateGroups(ispShares, settings.groups()), settings.isps() + 1);
    groupCounts[settings.isps()] = hostingLocationCount;
    RandomGenerator random = seeds.createRandom("geography", 0);
    Network.Costs costs = settings.costs();
    network =
        new SyntheticNetwork(
            groupCounts,
            settings.groupsPerMetro(),
            new SyntheticNetwork.TierCosts(
                (float) costs.sameGroup(),
                (float) costs.sameMetro(),
                (float) costs.sameIsp(),
                (float) costs.otherIsp()),
            settings.costJitter(),
            random.nextLong());

    viewerWeights = new double[settings.groups()];
    double[] ispSizes = new double[settings.isps()];
    for (int location = 0; location < viewerWeights.length; location++) {
      viewerWeights[location] = StrictMath.exp(settings.groupSizeSigma() * random.nextGaussian());
      ispSizes[getIsp(location)] += viewerWeights[location];
    }
    for (int location = 0; location < viewerWeights.length; location++) {
      viewerWeights[location] *= ispShares[getIsp(location)] / ispSizes[getIsp(location)];
    }
    Network.RoundTrips times = settings.roundTrips();
    roundTripsMs =
        Stream.of(times.sameGroup(), times.sameMetro(), times.sameIsp(), times.otherIsp())
            .map(Duration::toMillis)
            .mapToInt(Math::toIntExact)
            .toArray();
  }

  public SyntheticNetwork getNetwork() {
    return network;
  }

  public Routers getRouters() {
    return routers;
  }

  public int getIsp(int location) {
    return network.getIsp(location);
  }

  public Proximity getProximity(int first, int second) {
    if (first == second) {
      return Proximity.SAME_GROUP;
    }
    if (network.getMetro(first) == network.getMetro(second)) {
      return Proximity.SAME_METRO;
    }
    return getIsp(first) == getIsp(second) ? Proximity.SAME_ISP : Proximity.OTHER_ISP;
  }

  @SuppressWarnings("EnumOrdinal") // Called for every transfer.
  public int getRoundTripMs(Proximity proximity) {
    return roundTripsMs[proximity.ordinal()];
  }

  /** Modelled hosts all have IPv6 addresses, since a group's IPv4 prefix holds too few. */
  public Endpoint getEndpoint(long peerId) {
    return getEndpoint(peerId, 0);
  }

  /** Returns the endpoint of a host after {@code addressIndex} changes of its address. */
  public Endpoint getEndpoint(long peerId, int addressIndex) {
    return new Endpoint(
        network.getIpv6Prefix(PeerIds.getLocation(peerId)).high(),
        (long) addressIndex << Integer.SIZE | PeerIds.getSerial(peerId),
        SOURCE_PORT);
  }

  /** Returns the id of the viewer whose address {@code endpoint} can be, or -1. */
  public long findViewerId(Endpoint endpoint) {
    long location = (endpoint.addressHigh() - network.getIpv6Prefix(0).high()) >> Character.SIZE;
    return location >= 0 && location < viewerWeights.length
        ? PeerIds.createId((int) endpoint.addressLow(), false, (int) location)
        : -1;
  }

  public List<Integer> listLocations(int isp) {
    return IntStream.range(0, viewerWeights.length)
        .filter(index -> getIsp(index) == isp)
        .boxed()
        .toList();
  }

  /** Returns whether the location is in the selector's ISPs and regions. */
  public boolean isSelected(Selector selector, int location) {
    return (selector.isps().isEmpty() || selector.isps().contains(getIsp(location)))
        && (selector.regions().isEmpty()
            || selector.regions().contains(network.getMetro(location)));
  }

  /** Returns a sampler of the selected viewer locations, by size. */
  WeightedSampler createSampler(Selector selector) {
    if (IntStream.range(0, viewerWeights.length).noneMatch(index -> isSelected(selector, index))) {
      throw new IllegalArgumentException("no region of " + selector + " is in one of its ISPs");
    }
    return new WeightedSampler(
        IntStream.range(0, viewerWeights.length)
            .mapToDouble(location -> isSelected(selector, location) ? viewerWeights[location] : 0));
  }

  int getFirstHostingLocation() {
    return viewerWeights.length;
  }
}
