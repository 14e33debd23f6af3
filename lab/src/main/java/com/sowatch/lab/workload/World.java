package com.sowatch.lab.workload;

import com.sowatch.alto.MapTopology;
import com.sowatch.lab.scenario.Scenario;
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

  /** Returns the latest map that has been published at {@code nowMs}. */
  public MapTopology getMap(long nowMs) {
    int index = mapUpdates.size() - 1;
    while (mapUpdates.get(index).timeMs() > nowMs) {
      index--;
    }
    return mapUpdates.get(index).topology();
  }
}
