package com.sowatch.replication.raft;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Lets a candidate combine the votes of several nodes only after each has repeated its own. One
 * that later forgets its vote then finds the term in its survey of the others. The survey alone is
 * not enough, since it may miss a candidate that was just being added. Thread-safe.
 */
final class VoteConfirmation {
  private final Set<Integer> voterIds = new HashSet<>();
  private long latestTerm;

  /**
   * Completes with whether a granted vote may count.
   *
   * @param repeatRequest asks a node for its vote again, and completes with whether it is granted
   */
  CompletableFuture<Boolean> confirmVote(
      long term, int voterId, IntFunction<CompletableFuture<Boolean>> repeatRequest) {
    Set<Integer> nodeIds = addVote(term, voterId);
    CompletableFuture<Boolean> result = CompletableFuture.completedFuture(!nodeIds.isEmpty());
    if (nodeIds.size() > 1) {
      for (int nodeId : nodeIds) {
        result = result.thenCombine(repeatRequest.apply(nodeId), Boolean::logicalAnd);
      }
    }
    return result;
  }

  /** Returns the voters of {@code term}, or none if a later term has a vote. */
  private synchronized Set<Integer> addVote(long term, int voterId) {
    if (term < latestTerm) {
      return Set.of();
    }
    if (term > latestTerm) {
      latestTerm = term;
      voterIds.clear();
    }
    voterIds.add(voterId);
    return Set.copyOf(voterIds);
  }
}
