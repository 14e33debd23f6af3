package com.sowatch.core.index;

import com.sowatch.alto.MapTopology;
import com.sowatch.alto.Topology;
import com.sowatch.core.TopologyCache;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The ISPs whose viewers neither fetch from peers nor upload. Addresses outside the map are among
 * them while every ISP of the map is, since the operator has then allowed peers nowhere.
 */
final class ServerOnlyIsps {
  private final Set<String> names;
  private final TopologyCache<Boolean> hasEveryIsp = new TopologyCache<>(this::containsEveryIsp);

  ServerOnlyIsps(Set<String> names) {
    this.names = names;
  }

  boolean isEmpty() {
    return names.isEmpty();
  }

  boolean containsGroup(Topology topology, int group) {
    String name = topology.getIspName(group);
    return names.contains(name)
        || (name.equals(MapTopology.UNMAPPED_NAME) && hasEveryIsp.getValue(topology));
  }

  private boolean containsEveryIsp(Topology topology) {
    return topology.getGroupCount() > 1
        && IntStream.range(0, topology.getGroupCount())
            .mapToObj(topology::getIspName)
            .allMatch(name -> names.contains(name) || name.equals(MapTopology.UNMAPPED_NAME));
  }
}
