package com.sowatch.tracker.control;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Finds a better control leader when links fail. The leader can do nothing for the groups that an
 * unreachable member leads, although another replica may reach that member.
 */
final class LeaderReachability {
  private static final NodeRpc.Method<Integer[], Integer[]> LIST_REACHABLE =
      new NodeRpc.Method<>(
          "node.reachable", Integer[].class, Integer[].class, Duration.ofSeconds(3));

  private final NodeRpc rpc;

  /** Returns those of the given nodes that answer this one. */
  @FunctionalInterface
  interface Prober {
    Set<Integer> probeNodes(Collection<Integer> nodeIds) throws InterruptedException;
  }

  LeaderReachability(NodeRpc rpc, Prober prober) {
    this.rpc = rpc;
    rpc.registerHandler(
        LIST_REACHABLE, ids -> prober.probeNodes(Set.of(ids)).toArray(Integer[]::new));
  }

  /**
   * Returns a candidate that reaches more members than the leader, and every other that it does.
   */
  Optional<Integer> findBetterLeader(
      int leaderId, Collection<Integer> candidateIds, Collection<Integer> memberIds)
      throws InterruptedException {
    Integer[] request = memberIds.toArray(Integer[]::new);
    Map<Integer, Integer[]> responses = rpc.callNodes(candidateIds, LIST_REACHABLE, request);
    // The leader probes last, so that a member that has just started causes no transfer.
    Set<Integer> reachedIds = Set.of(rpc.callNode(leaderId, LIST_REACHABLE, request));
    // A leader behind a slow link reaches only itself in time, and nobody reaches it.
    List<Integer> otherIds = reachedIds.stream().filter(id -> id != leaderId).toList();
    return responses.entrySet().stream()
        .filter(each -> each.getValue().length > reachedIds.size())
        .filter(each -> Set.of(each.getValue()).containsAll(otherIds))
        .map(Map.Entry::getKey)
        .findFirst();
  }
}
