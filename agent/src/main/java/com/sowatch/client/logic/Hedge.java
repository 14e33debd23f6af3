package com.sowatch.client.logic;

import com.sowatch.protocol.FailureKind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Further requests for the rest of a job's piece, to servers without a lease. One may become the
 * job's transfer, and the others are then cancelled. Subclasses choose the servers and the times.
 */
abstract sealed class Hedge permits Comparison, ServerSearch {
  final TransferEnvironment environment;
  private final List<Transfer> openRequests = new ArrayList<>();

  Hedge(TransferEnvironment environment) {
    this.environment = environment;
  }

  /** Starts and times out requests. Returns when to poll next at the latest. */
  abstract long poll(long nowMs);

  /** {@code request} has failed or, if {@code failure} is null, has been cancelled. */
  abstract void onRequestLost(Transfer request, @Nullable FailureKind failure, long nowMs);

  /** Called once, after every other request has been lost. */
  abstract void onEnded(@Nullable Transfer winner, long nowMs);

  final void startRequest(Transfer request) {
    openRequests.add(request);
    environment.startTransfer(request);
  }

  final List<Transfer> listOpenRequests() {
    return List.copyOf(openRequests);
  }

  final boolean containsRequest(Transfer request) {
    return openRequests.contains(request);
  }

  /** Call for an open request that the environment has reported as failed. */
  final void onRequestFailed(Transfer request, FailureKind failure, long nowMs) {
    openRequests.remove(request);
    onRequestLost(request, failure, nowMs);
  }

  final void cancelRequest(Transfer request, @Nullable FailureKind failure, long nowMs) {
    openRequests.remove(request);
    onRequestLost(request, failure, nowMs);
    environment.cancelTransfer(request);
  }

  /** Cancels every request except {@code winner}, which then belongs to the caller. */
  final void endRequests(@Nullable Transfer winner, long nowMs) {
    openRequests.remove(winner);
    listOpenRequests().forEach(request -> cancelRequest(request, null, nowMs));
    onEnded(winner, nowMs);
  }
}
