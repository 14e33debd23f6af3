package com.sowatch.lab.workload;

import com.sowatch.alto.MapPair;
import com.sowatch.alto.MapTopology;
import com.sowatch.alto.NetworkMap;
import com.sowatch.alto.Pid;
import com.sowatch.alto.SyntheticNetwork;
import com.sowatch.lab.scenario.Bounds;
import com.sowatch.lab.scenario.MapEvent;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.TimelineEvent;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** A map version, and the run time at which the operator publishes it. */
public record MapUpdate(long timeMs, MapTopology topology) {
  /** Returns version 1 at time 0, and one more version for each map event. */
  static List<MapUpdate> createUpdates(Scenario scenario, Geography geography, Seeds seeds) {
    SyntheticNetwork network = geography.getNetwork();
    List<MapUpdate> updates = new ArrayList<>(List.of(new MapUpdate(0, network.createTopology(1))));
    for (TimelineEvent event : scenario.timeline()) {
      if (event instanceof MapEvent mapEvent) {
        RandomGenerator random = seeds.createRandom("map", updates.size());
        BitSet groups = new BitSet();
        for (int group = 0; group < network.getGroupCount(); group++) {
          groups.set(
              group,
              geography.isSelected(mapEvent.select(), group)
                  && random.nextDouble() < mapEvent.select().share());
        }
        MapTopology previous = updates.getLast().topology();
        MapTopology next =
            switch (mapEvent) {
              case MapEvent.ChangeCosts change ->
                  changeCosts(previous, network, groups, change.factor(), random);
              case MapEvent.MovePrefixes _ -> movePrefixes(previous, groups, random);
            };
        updates.add(new MapUpdate(scenario.getStartMs(event), next));
      }
    }
    return List.copyOf(updates);
  }

  private static MapTopology changeCosts(
      MapTopology previous,
      SyntheticNetwork network,
      BitSet groups,
      Bounds factor,
      RandomGenerator random) {
    int metroCount = network.getMetro(network.getGroupCount() - 1) + 1;
    float[][] factors = new float[metroCount][metroCount];
    for (float[] row : factors) {
      for (int metro = 0; metro < metroCount; metro++) {
        row[metro] = (float) Seeds.sampleLogUniform(factor, random);
      }
    }
    return previous.toBuilder()
        .setCosts((source, viewer) ->
            previous.getCost(source, viewer)
                * (groups.get(source) || groups.get(viewer)
                    ? factors[network.getMetro(viewer)][network.getMetro(source)]
                    : 1))
        .build(previous.getVersion() + 1);
  }

  private static MapTopology movePrefixes(
      MapTopology previous, BitSet groups, RandomGenerator random) {
    MapPair maps = previous.getMaps();
    List<Pid> oldPids = maps.network().getPids();
    List<Pid> pids = new ArrayList<>(oldPids);
    List<Integer> cycle = new ArrayList<>(groups.stream().boxed().toList());
    Collections.shuffle(cycle, random);
    for (int i = 0; i < cycle.size(); i++) {
      Pid donor = oldPids.get(cycle.get((i + 1) % cycle.size()));
      pids.set(
          cycle.get(i), Pid.of(oldPids.get(cycle.get(i)).name(), donor.streamPrefixes().toList()));
    }
    return previous.deriveVersion(
        previous.getVersion() + 1, maps.withNetwork(new NetworkMap(pids)));
  }
}
