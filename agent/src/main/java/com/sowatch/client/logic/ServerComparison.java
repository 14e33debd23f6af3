package com.sowatch.client.logic;

import org.jspecify.annotations.Nullable;

/**
 * Tells a slow source from a slow downlink, which one transfer's rate cannot. It requests the rest
 * of a late piece from another server for a moment, beside the running transfer.
 */
final class ServerComparison {
  private static final int CHECK_SPACING_MS = 100;

  /** How long both transfers run, from the request's first byte. It must cover TCP's slow start. */
  private static final int MIN_DURATION_MS = 400;

  private static final int DURATION_ROUND_TRIP_COUNT = 6;
  private static final int MAX_DURATION_ROUND_TRIP_COUNT = 10;
  private static final int MAX_DELAY_MS = 200;

  /**
   * A request that only takes over the other's share of the downlink cannot be this much faster.
   */
  private static final double MIN_SPEEDUP = 1.5;

  /** Comparisons delay transfers by at most the inverse of this share of the time. */
  private static final int DELAY_COST_FACTOR = 40;

  private static final int MIN_COST_MS = 2_000;
  private static final int BURST_MS = 12_000;

  /** The first transfer from a source includes its slow start. */
  private static final int MIN_SHORTFALL_COUNT = 2;

  /** More slots get this long to end a shortfall that the round trip causes. */
  private static final int MIN_SHORTFALL_MS = 3_000;

  /**
   * Overlapping transfers can keep the buffer fuller than this, though each is below the bitrate.
   */
  private static final int MAX_SHORTFALL_LEAD_MS = 2_000;

  /** Each lost comparison doubles the time until a shortfall starts another, up to this. */
  private static final int MAX_BACKOFF_MS = 45_000;

  /** For this long, a cancelled request's bytes still arrive, and other transfers recover. */
  private static final int DRAIN_MS = 1_000;

  private final DirectServers servers;
  private final PathLatency latency;
  private final TransferEnvironment environment;

  /** The transfer that is being compared, and the server's request; both or neither are null. */
  private @Nullable Transfer compared;

  private @Nullable Transfer request;
  private double comparedBytesPerMs;

  /** The rate to beat: that of the compared transfer, or of all if they are below the bitrate. */
  private double referenceBytesPerMs;

  /** The latest request reached no server, so it says nothing about the downlink. */
  private boolean wasUnconnected;

  /** The request's start, or the last check at which it had no byte. */
  private long silentUntilMs;

  /** The progress of the compared transfer at {@link #silentUntilMs}. */
  private int comparedBytes;

  /** Advances by the cost of each lost comparison, at most {@link #BURST_MS} ahead of the clock. */
  private long budgetMs = Long.MIN_VALUE;

  private int shortfallCount;
  private long shortfallStartMs;

  /** The highest total rate of the shortfall. A single sample may include a lost packet's pause. */
  private double shortfallBytesPerMs;

  private long lostMs = Long.MIN_VALUE;
  private int backoffMs;
  private Downlink.Sample latestSample = new Downlink.Sample(0, 0);
  private long interferenceEndMs = Long.MIN_VALUE;

  ServerComparison(DirectServers servers, PathLatency latency, TransferEnvironment environment) {
    this.servers = servers;
    this.latency = latency;
    this.environment = environment;
  }

  /** Records the completed transfer of {@code job}. */
  void recordSample(PieceJob job, Downlink.Sample sample, boolean isBelowBitrate) {
    if (!isBelowBitrate || hasInterferedSince(job.latestAttemptMs)) {
      shortfallCount = 0;
    } else if (shortfallCount++ == 0) {
      shortfallStartMs = job.latestAttemptMs;
      shortfallBytesPerMs = 0;
    }
    shortfallBytesPerMs = Math.max(shortfallBytesPerMs, sample.totalBytesPerMs());
    latestSample = sample;
  }

  /** A small piece meets its deadline at a fraction of the bitrate, so no check would find it. */
  void onTransferStarted(PieceJob job, Transfer transfer, long nowMs) {
    if (shortfallCount >= MIN_SHORTFALL_COUNT
        && nowMs >= Math.max(shortfallStartMs + MIN_SHORTFALL_MS, lostMs + backoffMs)
        && nowMs >= job.turnMs - MAX_SHORTFALL_LEAD_MS
        && request == null
        && job.attemptCount == 1) {
      shortfallCount = 0;
      tryStart(job, transfer, latestSample.bytesPerMs(), nowMs);
      // A source that has lost over a third of its rate since then has really become slower.
      referenceBytesPerMs =
          Math.min(shortfallBytesPerMs, MIN_SPEEDUP * latestSample.totalBytesPerMs());
    }
  }

  void resetBackoff() {
    backoffMs = 0;
  }

  /** Returns whether a request may have taken part of the downlink since {@code timeMs}. */
  private boolean hasInterferedSince(long timeMs) {
    return timeMs < interferenceEndMs
        || (request != null && environment.getProgressBytes(request) > 0);
  }

  /** Returns whether {@code candidate}, the request, has outrun {@code transfer} by enough. */
  boolean isFaster(Transfer candidate, Transfer transfer, long nowMs) {
    double expectedBytes =
        Math.max(
            referenceBytesPerMs * (nowMs - silentUntilMs),
            environment.getProgressBytes(transfer) - comparedBytes);
    return environment.getProgressBytes(candidate) >= MIN_SPEEDUP * expectedBytes;
  }

  /** Starts a comparison with the job's running {@code transfer}, unless a limit forbids it. */
  void tryStart(PieceJob job, Transfer transfer, double bytesPerMs, long nowMs) {
    if (request != null
        || budgetMs > nowMs + BURST_MS
        || (job.comparisonCount >= servers.getServerCount() && !wasUnconnected)) {
      return;
    }
    if (wasUnconnected && job.comparisonCount > 0 && servers.tryRequestDescriptor(nowMs)) {
      environment.requestDescriptor();
    }
    Source server = servers.selectAlternative(transfer.getSource());
    if (server == null) {
      return;
    }
    int receivedBytes = environment.getReceivedBytes(transfer);
    job.comparisonCount++;
    compared = transfer;
    comparedBytes = environment.getProgressBytes(transfer);
    comparedBytesPerMs =
        Math.max(bytesPerMs, (double) comparedBytes / Math.max(1, nowMs - job.silentUntilMs));
    referenceBytesPerMs = comparedBytesPerMs;
    silentUntilMs = nowMs;
    request =
        new Transfer(
            transfer.getTitle(),
            job.piece,
            transfer.getOffset() + receivedBytes,
            server,
            receivedBytes > 0 ? transfer : transfer.getPrevious(),
            nowMs);
    environment.startTransfer(request);
  }

  /** Returns the request if it is faster than {@code transfer}, and cancels it if it has lost. */
  @Nullable Transfer findWinner(Transfer transfer, long nowMs) {
    if (request == null || transfer != compared) {
      return null;
    }
    int requestBytes = environment.getProgressBytes(request);
    int roundTripMs = Math.min(environment.getRoundTripMs(request), PathLatency.MAX_ROUND_TRIP_MS);
    if (requestBytes == 0) {
      silentUntilMs = nowMs;
      comparedBytes = environment.getProgressBytes(transfer);
      int firstByteMs =
          Math.max(
              latency.estimateFirstByteMs(latency.getServerRoundTripMs()),
              PathLatency.FIRST_BYTE_ROUND_TRIP_COUNT * roundTripMs);
      if (nowMs - request.startedMs > MIN_DURATION_MS + firstByteMs) {
        onTransferEnded(transfer, nowMs);
      }
    } else if (nowMs - silentUntilMs
        >= Math.max(MIN_DURATION_MS, DURATION_ROUND_TRIP_COUNT * latency.getTrackerRoundTripMs())) {
      if (isFaster(request, transfer, nowMs)) {
        return request;
      }
      // A server beyond the trackers gets its slow start, unless a full downlink is its distance.
      if (nowMs - silentUntilMs >= (long) MAX_DURATION_ROUND_TRIP_COUNT * roundTripMs
          || computeDelayMs(transfer, nowMs) > MAX_DELAY_MS) {
        onTransferEnded(transfer, nowMs);
      }
    }
    return null;
  }

  /** Returns whether {@code transfer} was the request. It now belongs to the caller. */
  boolean removeRequest(Transfer transfer) {
    boolean wasRequest = transfer == request;
    if (wasRequest) {
      request = null;
      compared = null;
    }
    return wasRequest;
  }

  /** The request has lost if {@code transfer} is either of the two. */
  void onTransferEnded(Transfer transfer, long nowMs) {
    if (request == null || compared == null || (transfer != request && transfer != compared)) {
      return;
    }
    long delayMs = computeDelayMs(compared, nowMs);
    budgetMs = Math.max(budgetMs, nowMs) + Math.max(MIN_COST_MS, DELAY_COST_FACTOR * delayMs);
    if (environment.getProgressBytes(request) > 0) {
      interferenceEndMs = nowMs + DRAIN_MS;
    }
    lostMs = nowMs;
    backoffMs = Math.min(2 * backoffMs + MIN_SHORTFALL_MS, MAX_BACKOFF_MS);
    servers.recordSlowServer(request.getSource());
    wasUnconnected =
        environment.getProgressBytes(request) == 0 && !environment.isConnected(request);
    if (transfer == compared) {
      environment.cancelTransfer(request);
    }
    removeRequest(request);
  }

  /** Returns when to call {@link #findWinner} next at the latest. */
  long findNextCheckMs(long nowMs) {
    return request == null ? Long.MAX_VALUE : nowMs + CHECK_SPACING_MS;
  }

  /** Returns by how much the request has delayed the compared {@code transfer}. */
  private long computeDelayMs(Transfer transfer, long nowMs) {
    double usefulMs = (environment.getProgressBytes(transfer) - comparedBytes) / comparedBytesPerMs;
    return nowMs - silentUntilMs - (long) usefulMs;
  }
}
