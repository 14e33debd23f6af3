package com.sowatch.alto;

/** A network map with the costs between its groups. */
public record MapPair(NetworkMap network, CostType costType, CostMatrix costs) {
  public static final MapPair EMPTY =
      new MapPair(NetworkMap.EMPTY, CostType.ROUTING_COST, CostMatrix.createUndefined(0));

  public MapPair {
    if (costs.getSize() != network.getPidCount()) {
      throw new IllegalArgumentException(
          "costs has " + costs.getSize() + " groups and network has " + network.getPidCount());
    }
  }

  /** Returns a pair in which the PIDs that {@code newNetwork} retains keep their costs. */
  public MapPair withNetwork(NetworkMap newNetwork) {
    return new MapPair(newNetwork, costType, costs.reindexGroups(newNetwork.findGroupsIn(network)));
  }

  public MapPair withCosts(CostMatrix newCosts) {
    return new MapPair(network, costType, newCosts);
  }
}
