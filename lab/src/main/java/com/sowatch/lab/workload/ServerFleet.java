package com.sowatch.lab.workload;

import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.Selector;
import com.sowatch.lab.scenario.ServerEvent;
import com.sowatch.lab.scenario.Servers;
import com.sowatch.lab.scenario.TimelineEvent;
import com.sowatch.protocol.ServerAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The server clusters, the titles that each holds over time, and the clusters of each event. */
public final class ServerFleet {
  /** Trackers put a failed server last in descriptors after about this long. */
  private static final int FAILURE_DETECTION_MS = 4_000;

  private static final int NEAREST_SERVER_COUNT = 6;

  private record Outage(long detectedMs, long endMs, BitSet clusterIndexes) {}

  private record AddressChange(long timeMs, BitSet clusterIndexes) {}

  private final Geography geography;
  private final Titles titles;
  private final List<Cluster> clusters = new ArrayList<>();
  private final Map<Integer, List<Cluster>> clustersByIsp;

  /** From each run time on, the title ids of each cluster. */
  private final NavigableMap<Long, List<BitSet>> placements = new TreeMap<>();

  private final Map<ServerEvent, BitSet> eventTargets = new HashMap<>();

  /** For each viewer location, the cluster indexes in order of initial cost. */
  private final int[][] clusterOrders;

  private final List<Outage> outages = new ArrayList<>();
  private final List<AddressChange> addressChanges = new ArrayList<>();
  private int machineCount;

  ServerFleet(Scenario scenario, Geography geography, Titles titles, Seeds seeds) {
    this.geography = geography;
    this.titles = titles;
    RandomGenerator random = seeds.createRandom("servers", 0);
    createClusters(scenario, random);
    clustersByIsp =
        clusters.stream()
            .collect(Collectors.groupingBy(cluster -> geography.getIsp(cluster.location())));
    placements.put(0L, placeCatalogue(scenario, random));
    for (TimelineEvent event : scenario.timeline()) {
      if (event instanceof ServerEvent serverEvent) {
        applyEvent(serverEvent, scenario.getStartMs(event), random);
      }
    }
    clusterOrders =
        IntStream.range(0, geography.getFirstHostingLocation())
            .mapToObj(this::sortClusters)
            .toArray(int[][]::new);
  }

  /** Returns the number of clusters of {@code kind} that are outside the viewers' ISPs. */
  static int countHostedClusters(Servers.ServerClass kind) {
    return (int) Math.round(kind.clusters() * (1 - kind.inIspShare()));
  }

  public List<Cluster> getClusters() {
    return clusters;
  }

  /** Returns the number of servers, whose serials run from 1 to this. */
  public int getMachineCount() {
    return machineCount;
  }

  /** Returns the title ids that the cluster holds. The caller must not modify them. */
  public BitSet getTitleIds(Cluster cluster, long nowMs) {
    return placements.floorEntry(nowMs).getValue().get(cluster.index());
  }

  /** Returns whether a cluster inside {@code isp} ever holds the title. */
  public boolean hasServerInIsp(int titleId, int isp) {
    for (Cluster cluster : clustersByIsp.getOrDefault(isp, List.of())) {
      if (placements.values().stream()
          .anyMatch(placement -> placement.get(cluster.index()).get(titleId))) {
        return true;
      }
    }
    return false;
  }

  public boolean isTarget(ServerEvent event, Cluster cluster) {
    return eventTargets.getOrDefault(event, new BitSet()).get(cluster.index());
  }

  /**
   * Returns the first servers of a descriptor. A viewer keeps only these until it searches, which
   * saves memory and makes its search no easier.
   */
  public List<ServerAddress> findNearestServers(
      int titleId, int location, int machineSeed, long nowMs) {
    return findServers(titleId, location, machineSeed, NEAREST_SERVER_COUNT, nowMs);
  }

  /**
   * Returns a descriptor's servers, as a shard orders them: live ones first, and among those one of
   * each cluster, nearest first, before the next of each. Unlike a shard, it ignores their load.
   *
   * @param machineSeed chooses the first machine of each cluster
   */
  public List<ServerAddress> findServers(
      int titleId, int location, int machineSeed, int maxCount, long nowMs) {
    List<BitSet> placement = placements.floorEntry(nowMs).getValue();
    List<ServerAddress> servers = new ArrayList<>();
    for (boolean isDown : new boolean[] {false, true}) {
      int previousCount = -1;
      for (int round = 0; previousCount < servers.size(); round++) {
        previousCount = servers.size();
        for (int index : clusterOrders[location]) {
          if (servers.size() == maxCount) {
            return List.copyOf(servers);
          }
          if (placement.get(index).get(titleId)
              && round < clusters.get(index).machines().size()
              && isKnownToBeDown(index, nowMs) == isDown) {
            servers.add(findAddress(index, (long) machineSeed + round, nowMs));
          }
        }
      }
    }
    return List.copyOf(servers);
  }

  private ServerAddress findAddress(int clusterIndex, long machineIndex, long nowMs) {
    List<ServerAddress> machines = clusters.get(clusterIndex).machines();
    ServerAddress machine = machines.get(Math.floorMod(machineIndex, machines.size()));
    int addressIndex = countAddressChanges(clusterIndex, nowMs - FAILURE_DETECTION_MS);
    return addressIndex == 0
        ? machine
        : new ServerAddress(
            machine.serverId(), geography.getEndpoint(machine.serverId(), addressIndex));
  }

  /** Returns how often the cluster's machines have changed their addresses by {@code timeMs}. */
  public int countAddressChanges(int clusterIndex, long timeMs) {
    int changeCount = 0;
    for (AddressChange change : addressChanges) {
      changeCount += change.timeMs() <= timeMs && change.clusterIndexes().get(clusterIndex) ? 1 : 0;
    }
    return changeCount;
  }

  private boolean isKnownToBeDown(int clusterIndex, long nowMs) {
    for (Outage outage : outages) {
      if (outage.detectedMs() <= nowMs
          && nowMs < outage.endMs()
          && outage.clusterIndexes().get(clusterIndex)) {
        return true;
      }
    }
    return false;
  }

  private void createClusters(Scenario scenario, RandomGenerator random) {
    WeightedSampler locations = geography.createSampler(Selector.ALL);
    int hostingLocation = geography.getFirstHostingLocation();
    for (Map.Entry<String, Servers.ServerClass> entry : scenario.servers().classes().entrySet()) {
      Servers.ServerClass kind = entry.getValue();
      double exactMachineCount = kind.machines() * scenario.scale();
      int clusterSize = Math.max(1, (int) Math.round(exactMachineCount));
      int slotCount = Math.max(1, (int) Math.round(kind.slots() * exactMachineCount / clusterSize));
      for (int i = 0; i < kind.clusters(); i++) {
        int location =
            i < countHostedClusters(kind) ? hostingLocation++ : locations.sampleIndex(random);
        List<ServerAddress> machines = new ArrayList<>();
        while (machines.size() < clusterSize) {
          long serverId = PeerIds.createId(++machineCount, true, location);
          machines.add(new ServerAddress(serverId, geography.getEndpoint(serverId)));
        }
        clusters.add(
            new Cluster(
                clusters.size(), entry.getKey(), location, machines, slotCount, kind.uplinkMbit()));
      }
    }
  }

  private List<BitSet> placeCatalogue(Scenario scenario, RandomGenerator random) {
    Servers.Placement settings = scenario.servers().placement();
    int titleCount = scenario.catalogue().titles();
    int everywhereCount = (int) Math.round(titleCount * settings.everywhereShare());
    List<BitSet> placement = clusters.stream().map(_ -> new BitSet()).toList();
    placement.forEach(titleIds -> titleIds.set(0, everywhereCount));
    for (int titleId = everywhereCount; titleId < titleCount; titleId++) {
      int remainingCount = Math.min(settings.clustersPerTitle(), clusters.size());
      while (remainingCount > 0) {
        BitSet titleIds = placement.get(random.nextInt(clusters.size()));
        remainingCount -= titleIds.get(titleId) ? 0 : 1;
        titleIds.set(titleId);
      }
    }
    return placement;
  }

  private void applyEvent(ServerEvent event, long startMs, RandomGenerator random) {
    Selector selector = event.select();
    BitSet targets = new BitSet();
    for (Cluster cluster : clusters) {
      targets.set(
          cluster.index(),
          geography.isSelected(selector, cluster.location())
              && (selector.className() == null || selector.className().equals(cluster.className()))
              && (selector.title() == null
                  || getTitleIds(cluster, startMs).get(titles.findTitle(selector.title()).id()))
              && random.nextDouble() < selector.share());
    }
    eventTargets.put(event, targets);
    if (event instanceof ServerEvent.PublishTitle title) {
      placeTitle(titles.findTitle(title.name()).id(), targets, startMs);
    } else if (event instanceof ServerEvent.MoveTitle move) {
      placeTitle(titles.findTitle(move.title()).id(), targets, startMs);
    } else if (event instanceof ServerEvent.ServerOutage outage) {
      addOutage(startMs, outage.duration(), targets);
    } else if (event instanceof ServerEvent.PauseServers pause) {
      addOutage(startMs, pause.duration(), targets);
    } else if (event instanceof ServerEvent.ChangeServerAddresses) {
      addressChanges.add(new AddressChange(startMs, targets));
    }
  }

  private void addOutage(long startMs, Duration duration, BitSet targets) {
    outages.add(new Outage(startMs + FAILURE_DETECTION_MS, startMs + duration.toMillis(), targets));
  }

  private void placeTitle(int titleId, BitSet targets, long startMs) {
    List<BitSet> placement = new ArrayList<>();
    for (Cluster cluster : clusters) {
      placement.add((BitSet) getTitleIds(cluster, startMs).clone());
      placement.getLast().set(titleId, targets.get(cluster.index()));
    }
    placements.put(startMs, placement);
  }

  private int[] sortClusters(int location) {
    double[] costs =
        clusters.stream()
            .mapToDouble(cluster -> geography.getNetwork().getCost(cluster.location(), location))
            .toArray();
    return IntStream.range(0, costs.length)
        .boxed()
        .sorted(Comparator.comparingDouble(index -> costs[index]))
        .mapToInt(index -> index)
        .toArray();
  }
}
