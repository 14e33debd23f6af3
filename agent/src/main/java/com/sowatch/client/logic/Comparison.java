package com.sowatch.client.logic;

import com.sowatch.protocol.FailureKind;
import org.jspecify.annotations.Nullable;

/**
 * One request to another server beside a job's running transfer. Their rates tell a slow source
 * from a slow downlink, which one transfer's rate cannot. {@link TransferPolicy} decides the
 * winner.
 */
final class Comparison extends Hedge {
  /**
   * A request that only takes over the other's share of the downlink cannot be this much faster.
   */
  static final double MIN_SPEEDUP = 1.5;

  private static final int POLL_INTERVAL_MS = 100;

  private final Attempt compared;
  private final Transfer request;
  private final DirectServers servers;
  private final ComparisonBudget budget;
  private final double comparedBytesPerMs;
  private final double referenceBytesPerMs;
  private int requestBytes;
  private boolean isConnected;
  private int roundTripMs;
  private boolean hasFailed;

  // The last poll at which the request had no byte, and the compared transfer's progress then.
  private long silentUntilMs;
  private int comparedBytes;

  /**
   * Starts the request.
   *
   * @param isShortfall whether the rate to beat is that of all transfers of the budget's shortfall,
   *     and not that of {@code compared}
   */
  Comparison(
      Attempt compared,
      Source server,
      boolean isShortfall,
      DirectServers servers,
      ComparisonBudget budget,
      TransferEnvironment environment,
      long nowMs) {
    super(environment);
    this.compared = compared;
    this.servers = servers;
    this.budget = budget;
    silentUntilMs = nowMs;
    comparedBytes = compared.getProgressBytes();
    comparedBytesPerMs =
        Math.max(
            isShortfall ? budget.getShortfallBytesPerMs() : compared.getBytesPerMs(),
            (double) comparedBytes / Math.max(1, nowMs - compared.getSilentUntilMs()));
    referenceBytesPerMs = isShortfall ? budget.getShortfallTotalBytesPerMs() : comparedBytesPerMs;
    Transfer transfer = compared.getTransfer();
    request = transfer.createContinuation(environment.getReceivedBytes(transfer), server, nowMs);
    budget.recordStart();
    startRequest(request);
  }

  /** Call after {@link Attempt#recordProgress} of the compared transfer. */
  void recordProgress(long nowMs) {
    requestBytes = environment.getProgressBytes(request);
    isConnected = environment.isConnected(request);
    roundTripMs = Math.min(environment.getRoundTripMs(request), LinkEstimator.MAX_ROUND_TRIP_MS);
    if (requestBytes == 0) {
      silentUntilMs = nowMs;
      comparedBytes = compared.getProgressBytes();
    }
  }

  Transfer getRequest() {
    return request;
  }

  boolean hasFailed() {
    return hasFailed;
  }

  boolean hasFirstByte() {
    return requestBytes > 0;
  }

  boolean isConnected() {
    return isConnected;
  }

  /** Returns the round trip of the request's connection, or 0 if it is unknown. */
  int getRoundTripMs() {
    return roundTripMs;
  }

  /** Returns for how long both transfers have been receiving. */
  long getOverlapMs(long nowMs) {
    return nowMs - silentUntilMs;
  }

  /** Returns whether the request has beaten both the earlier and the concurrent rate by enough. */
  boolean isRequestFaster(long nowMs) {
    double expectedBytes =
        Math.max(
            referenceBytesPerMs * getOverlapMs(nowMs), compared.getProgressBytes() - comparedBytes);
    return requestBytes >= MIN_SPEEDUP * expectedBytes;
  }

  /** Returns by how much the request has delayed the compared transfer. */
  long computeDelayMs(long nowMs) {
    return getOverlapMs(nowMs)
        - (long) ((compared.getProgressBytes() - comparedBytes) / comparedBytesPerMs);
  }

  @Override
  long poll(long nowMs) {
    return nowMs + POLL_INTERVAL_MS;
  }

  @Override
  void onRequestLost(Transfer lost, @Nullable FailureKind failure, long nowMs) {
    hasFailed = failure != null;
  }

  @Override
  void onEnded(@Nullable Transfer winner, long nowMs) {
    if (winner != null) {
      budget.recordWin(isRequestFaster(nowMs));
    } else {
      budget.recordLoss(this, nowMs);
      servers.recordSlowServer(request.getSource());
    }
  }
}
