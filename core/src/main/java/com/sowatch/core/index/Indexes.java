package com.sowatch.core.index;

import com.sowatch.alto.Topology;
import com.sowatch.core.state.MemberTables;

/** The structures by which a shard finds sources. */
public record Indexes(Locator locator, SwarmRegistry swarms, ServerIndex servers) {
  public static Indexes createIndexes(MemberTables tables, Topology topology, long nowMs) {
    var locator = new Locator(tables.rows, tables.members, topology);
    return new Indexes(
        locator,
        new SwarmRegistry(tables, locator, nowMs),
        new ServerIndex(tables.rows, tables.holdings, locator));
  }
}
