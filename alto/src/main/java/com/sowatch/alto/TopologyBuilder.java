package com.sowatch.alto;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds a {@link MapTopology} in code. The group of a PID is its index in order of addition. */
public final class TopologyBuilder {
  private final MapTopology previous;
  private final MapPair base;
  private final List<Pid> pids;
  private @Nullable CostFunction costFunction;

  TopologyBuilder(MapTopology previous) {
    this.previous = previous;
    this.base = previous.getMaps();
    this.pids = new ArrayList<>(base.network().getPids());
  }

  /** Adds a PID with prefixes in CIDR text. */
  public TopologyBuilder addPid(String name, String... prefixes) {
    pids.add(Pid.of(name, Arrays.stream(prefixes).map(Prefix::parse).toList()));
    return this;
  }

  /** Puts {@code prefix} in {@code group} and removes it from any other group. */
  public TopologyBuilder movePrefix(Prefix prefix, int group) {
    for (int index = 0; index < pids.size(); index++) {
      Pid pid = pids.get(index);
      Stream<Prefix> retained = pid.streamPrefixes().filter(other -> !other.equals(prefix));
      if (index == group) {
        pids.set(index, Pid.of(pid.name(), Stream.concat(retained, Stream.of(prefix)).toList()));
      } else if (pid.streamPrefixes().anyMatch(prefix::equals)) {
        pids.set(index, Pid.of(pid.name(), retained.toList()));
      }
    }
    return this;
  }

  /** Sets every cost. Blocks in which {@code function} returns the old costs stay shared. */
  public TopologyBuilder setCosts(CostFunction function) {
    costFunction = function;
    return this;
  }

  public MapTopology build(long version) {
    MapPair maps =
        pids.equals(base.network().getPids()) ? base : base.withNetwork(new NetworkMap(pids));
    CostMatrix.Editor costs = maps.costs().createEditor();
    if (costFunction != null) {
      costs.setCosts(costFunction);
    }
    return previous.deriveVersion(version, maps.withCosts(costs.build()));
  }
}
