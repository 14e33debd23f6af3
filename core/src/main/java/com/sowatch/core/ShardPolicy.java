package com.sowatch.core;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.Objects;
import java.util.Set;

/**
 * The operator's settings for ranking.
 *
 * @param serverPrice what a server costs beyond its map cost, in median costs between ISPs
 * @param excludedSourceIds blocked peers and drained servers, which are never assigned
 * @param serverOnlyIsps ISPs whose viewers neither fetch from peers nor upload
 * @param drainedGroupNames PIDs whose servers are never assigned
 */
public record ShardPolicy(
    double serverPrice,
    @JsonFormat(shape = JsonFormat.Shape.STRING) Set<Long> excludedSourceIds,
    Set<Integer> withdrawnTitleIds,
    Set<String> serverOnlyIsps,
    Set<String> drainedGroupNames,
    Traversal traversal) {
  public static final ShardPolicy DEFAULT =
      new ShardPolicy(2, Set.of(), Set.of(), Set.of(), Set.of());

  public ShardPolicy {
    if (!(serverPrice >= 0 && serverPrice <= 1_000)) {
      throw new IllegalArgumentException("serverPrice is " + serverPrice + "; expected 0 to 1000");
    }
    excludedSourceIds = Set.copyOf(excludedSourceIds);
    withdrawnTitleIds = Set.copyOf(withdrawnTitleIds);
    serverOnlyIsps = Set.copyOf(serverOnlyIsps);
    drainedGroupNames = Set.copyOf(drainedGroupNames);
    // A stored policy may precede this setting.
    traversal = Objects.requireNonNullElse(traversal, Traversal.ON);
  }

  public ShardPolicy(
      double serverPrice,
      Set<Long> excludedSourceIds,
      Set<Integer> withdrawnTitleIds,
      Set<String> serverOnlyIsps,
      Set<String> drainedGroupNames) {
    this(
        serverPrice,
        excludedSourceIds,
        withdrawnTitleIds,
        serverOnlyIsps,
        drainedGroupNames,
        Traversal.ON);
  }

  public ShardPolicy withTraversal(Traversal newTraversal) {
    return new ShardPolicy(
        serverPrice,
        excludedSourceIds,
        withdrawnTitleIds,
        serverOnlyIsps,
        drainedGroupNames,
        newTraversal);
  }

  public ShardPolicy withWithdrawnTitleIds(Set<Integer> titleIds) {
    return new ShardPolicy(
        serverPrice, excludedSourceIds, titleIds, serverOnlyIsps, drainedGroupNames, traversal);
  }
}
