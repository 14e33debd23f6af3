package com.sowatch.lab.workload;

import com.sowatch.alto.MapTopology;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.protocol.Hashing;
import java.util.List;

/** Everything that a scenario and a seed fix in advance. Immutable, and equal on every machine. */
public record World(
    Scenario scenario,
    Seeds seeds,
    Geography geography,
    Titles titles,
    ServerFleet servers,
    Population population,
    Devices devices,
    List<MapUpdate> mapUpdates) {
  public static World createWorld(Scenario scenario, long seed) {
    var seeds = new Seeds(seed);
    int hostedClusterCount =
        scenario.servers().classes().values().stream()
            .mapToInt(ServerFleet::countHostedClusters)
            .sum();
    var geography = new Geography(scenario.network(), hostedClusterCount, seeds);
    var titles = new Titles(scenario, seeds);
    var servers = new ServerFleet(scenario, geography, titles, seeds);
    var population = new Population(scenario.viewers(), geography, titles, seeds);
    return new World(
        scenario,
        seeds,
        geography,
        titles,
        servers,
        population,
        new Devices(scenario, population, servers.getMachineCount() + 1, seeds),
        MapUpdate.createUpdates(scenario, geography, seeds));
  }

  /** A device keeps its kind, and the kind is independent of everything else in the workload. */
  public boolean isProtocolViewer(long peerId) {
    long hash = Hashing.mixBits(Long.reverse(PeerIds.getSerial(peerId)));
    return (hash >>> 11) * 0x1p-53 < scenario.protocolViewerShare();
  }

  /** Like {@link #isProtocolViewer}. */
  public boolean isPollingViewer(long peerId) {
    long hash = Hashing.mixBits(~Long.reverse(PeerIds.getSerial(peerId)));
    return (hash >>> 11) * 0x1p-53 < scenario.viewers().pollingShare();
  }

  /** Returns the latest map that has been published at {@code nowMs}. */
  public MapTopology getMap(long nowMs) {
    int index = mapUpdates.size() - 1;
    while (mapUpdates.get(index).timeMs() > nowMs) {
      index--;
    }
    return mapUpdates.get(index).topology();
  }
}
