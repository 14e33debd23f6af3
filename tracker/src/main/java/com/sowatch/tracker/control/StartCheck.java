package com.sowatch.tracker.control;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Delays a tracker's replicas until its copy has been compared with the control leader's table, if
 * there is a leader. A replica of a lost history may have the higher term, and would otherwise win
 * an election against the running cluster. See {@link DivergedCopies}. Not thread-safe.
 */
final class StartCheck {
  private final ControlStore store;
  private final NodeRpc rpc;

  /** Each completes with whether that member leads another history. */
  private List<CompletableFuture<Boolean>> probes = List.of();

  private boolean isComplete;

  StartCheck(ControlStore store, NodeRpc rpc) {
    this.store = store;
    this.rpc = rpc;
    isComplete = store.getCopy().getRevision() == 0;
  }

  /** Does not block. */
  boolean tryComplete(Collection<Integer> memberIds) {
    isComplete |= store.getConfirmationAgeMs() < Long.MAX_VALUE;
    if (!isComplete && probes.stream().allMatch(CompletableFuture::isDone)) {
      isComplete = !probes.isEmpty() && probes.stream().noneMatch(CompletableFuture::join);
      if (!isComplete) {
        probes = memberIds.stream().map(this::probeMember).toList();
      }
    }
    return isComplete;
  }

  private CompletableFuture<Boolean> probeMember(int nodeId) {
    TermHistory own = TermHistory.fromTable(store.getCopy());
    return rpc.sendRequest(
            nodeId, ControlServer.FETCH, new ControlServer.FetchRequest(own.revision(), false))
        .handle((response, _) -> response != null && response.isLeader() && response.excludes(own));
  }
}
