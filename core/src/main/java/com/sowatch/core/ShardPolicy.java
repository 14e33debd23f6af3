package com.sowatch.core;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.google.common.collect.ImmutableSet;
import com.sowatch.protocol.Arguments;
import java.util.Objects;
import java.util.Set;

/**
 * The operator's settings for ranking.
 *
 * @param serverPrice what a server costs beyond its map cost, in median costs between ISPs
 * @param excludedSourceIds blocked peers and drained servers, which are never assigned
 * @param serverOnlyIsps ISPs whose viewers neither fetch from peers nor upload
 * @param drainedGroupNames PIDs whose servers are never assigned
 * @param copyBudgetPercent the most that peers copy inside their ISPs, in percent of the bytes that
 *     viewers fetch. Copies lower the delivery cost, but are off by default because they spend
 *     viewers' bandwidth. Set it where traffic inside ISPs is free. See journal/isp-copies.md
 */
public record ShardPolicy(
    double serverPrice,
    @JsonFormat(shape = JsonFormat.Shape.STRING) Set<Long> excludedSourceIds,
    Set<Integer> withdrawnTitleIds,
    Set<String> serverOnlyIsps,
    Set<String> drainedGroupNames,
    Traversal traversal,
    Integer copyBudgetPercent,
    PeerPolicy peers) {
  public static final ShardPolicy DEFAULT =
      new ShardPolicy(2, Set.of(), Set.of(), Set.of(), Set.of());

  public ShardPolicy {
    if (!(serverPrice >= 0 && serverPrice <= 1_000)) {
      throw new IllegalArgumentException("serverPrice is " + serverPrice + "; expected 0 to 1000");
    }
    // Set.copyOf probes linearly from the unmixed hash, so it walks whole runs of consecutive ids.
    excludedSourceIds = ImmutableSet.copyOf(excludedSourceIds);
    withdrawnTitleIds = ImmutableSet.copyOf(withdrawnTitleIds);
    serverOnlyIsps = Set.copyOf(serverOnlyIsps);
    drainedGroupNames = Set.copyOf(drainedGroupNames);
    // A stored policy may precede these settings.
    traversal = Objects.requireNonNullElse(traversal, Traversal.ON);
    copyBudgetPercent = Objects.requireNonNullElse(copyBudgetPercent, 0);
    peers = Objects.requireNonNullElse(peers, PeerPolicy.DEFAULT);
    Arguments.checkRange("copyBudgetPercent", copyBudgetPercent, 0, 100);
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
        Traversal.ON,
        0,
        PeerPolicy.DEFAULT);
  }

  public boolean excludesSource(long sourceId) {
    return !excludedSourceIds.isEmpty() && excludedSourceIds.contains(sourceId);
  }

  public ShardPolicy withTraversal(Traversal newTraversal) {
    return new ShardPolicy(
        serverPrice,
        excludedSourceIds,
        withdrawnTitleIds,
        serverOnlyIsps,
        drainedGroupNames,
        newTraversal,
        copyBudgetPercent,
        peers);
  }

  public ShardPolicy withCopyBudgetPercent(int percent) {
    return new ShardPolicy(
        serverPrice,
        excludedSourceIds,
        withdrawnTitleIds,
        serverOnlyIsps,
        drainedGroupNames,
        traversal,
        percent,
        peers);
  }

  public ShardPolicy withPeers(PeerPolicy newPeers) {
    return new ShardPolicy(
        serverPrice,
        excludedSourceIds,
        withdrawnTitleIds,
        serverOnlyIsps,
        drainedGroupNames,
        traversal,
        copyBudgetPercent,
        newPeers);
  }

  public ShardPolicy withWithdrawnTitleIds(Set<Integer> titleIds) {
    return new ShardPolicy(
        serverPrice,
        excludedSourceIds,
        titleIds,
        serverOnlyIsps,
        drainedGroupNames,
        traversal,
        copyBudgetPercent,
        peers);
  }
}
