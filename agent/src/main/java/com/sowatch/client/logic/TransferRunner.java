package com.sowatch.client.logic;

import com.sowatch.protocol.FailureKind;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs the state machine of each {@link PieceJob}. It starts and ends transfers and hedges, feeds
 * their measurements to the {@link LinkEstimator}, and applies {@link TransferPolicy}'s decisions.
 */
final class TransferRunner {
  /** The rate of a transfer below this share of a piece says more about its handshake. */
  private static final double MIN_SAMPLE_SHARE = 0.25;

  private final LinkEstimator link;
  private final SourceSelector selector;
  private final DirectServers directServers;
  private final UsageCounter usage;
  private final ViewingCounter viewing;
  private final TransferEnvironment environment;
  private final TransferHistory history = new TransferHistory();
  private final ComparisonBudget budget = new ComparisonBudget();
  private final TransferPolicy policy;
  private final SuspectedTransfers suspects;
  private final FailureAttribution attribution;

  @Nullable PieceLog pieceLog;

  TransferRunner(
      LinkEstimator link,
      SourceSelector selector,
      DirectServers directServers,
      UsageCounter usage,
      ViewingCounter viewing,
      TransferEnvironment environment) {
    this.link = link;
    this.selector = selector;
    this.directServers = directServers;
    this.usage = usage;
    this.viewing = viewing;
    this.environment = environment;
    policy = new TransferPolicy(link, history, budget);
    suspects = new SuspectedTransfers(selector, environment);
    attribution = new FailureAttribution(link, selector, directServers, environment);
  }

  /** Call for every job before {@link #checkJob} for any, since decisions compare transfers. */
  void recordProgress(PieceJob job, long nowMs) {
    Attempt attempt = job.getAttempt();
    if (attempt != null) {
      Transfer transfer = attempt.getTransfer();
      attempt.recordProgress(
          environment.getProgressBytes(transfer),
          environment.isConnected(transfer),
          environment.getRoundTripMs(transfer),
          nowMs);
    }
    if (job.getHedge() instanceof Comparison comparison) {
      comparison.recordProgress(nowMs);
    }
  }

  /** Makes every transition that time and progress cause. */
  void checkJob(JobQueue queue, PieceJob job, long nowMs) {
    if (job.getHedge() instanceof ServerSearch search) {
      checkSearch(queue, job, search, nowMs);
    }
    Attempt attempt = job.getAttempt();
    if (attempt != null && nowMs >= attempt.getTransfer().expiryMs) {
      cancelTransfer(job, nowMs);
    } else if (attempt != null) {
      if (!job.needsSource()) {
        attempt.sampleRate(link, nowMs);
      }
      applyDecision(queue, job, attempt, policy.decide(queue, job, attempt, nowMs), nowMs);
    }
  }

  /** Returns when the job's hedge next needs a poll. */
  long pollHedge(PieceJob job, long nowMs) {
    Hedge hedge = job.getHedge();
    return hedge == null ? Long.MAX_VALUE : hedge.poll(nowMs);
  }

  /** Returns when the job's transfer next needs a poll. That depends on the other jobs' checks. */
  long findNextCheckMs(PieceJob job, long nowMs) {
    Attempt attempt = job.getAttempt();
    if (attempt == null) {
      return Long.MAX_VALUE;
    }
    long checkMs = job.needsSource() ? Long.MAX_VALUE : policy.findNextCheckMs(job, attempt, nowMs);
    return Math.max(nowMs + 1, Math.min(checkMs, attempt.getTransfer().expiryMs));
  }

  /** Returns when to poll next at the latest. */
  long pollSuspects(long nowMs) {
    return suspects.poll(nowMs);
  }

  void cancelSuspects(long nowMs) {
    suspects.cancelTransfers(nowMs);
  }

  /** Replaces the job's transfer, if it has one. */
  void startTransfer(JobQueue queue, PieceJob job, Source source, long nowMs) {
    cancelTransfer(job, nowMs);
    Attempt attempt = beginAttempt(queue, job, job.createTransfer(source, nowMs), nowMs);
    environment.startTransfer(attempt.getTransfer());
    applyDecision(queue, job, attempt, policy.decide(queue, job, attempt, nowMs), nowMs);
  }

  /** Ends all requests of the job. */
  void cancelJob(PieceJob job, long nowMs) {
    endHedge(job, null, nowMs);
    cancelTransfer(job, nowMs);
  }

  /** Ends the job's transfer, but not its search. */
  void cancelTransfer(PieceJob job, long nowMs) {
    Attempt attempt = job.getAttempt();
    if (attempt != null) {
      environment.cancelTransfer(attempt.getTransfer());
      endAttempt(job, attempt, nowMs);
    }
  }

  /** {@code job} is that of the transfer's piece, or null if there is none. */
  void onTransferFailed(
      @Nullable PieceJob job, Transfer transfer, FailureKind failure, long nowMs) {
    suspects.onTransferEnded(transfer, failure, nowMs);
    if (job == null) {
      return;
    }
    recordProgress(job, nowMs);
    Attempt attempt = job.getAttempt();
    Hedge hedge = job.getHedge();
    if (attempt != null && attempt.getTransfer() == transfer) {
      attempt.failure = failure;
      if (!job.needsSource() && !tryHandleWindowMiss(attempt, failure, nowMs)) {
        discardSource(job, attempt, failure, nowMs);
      }
      endAttempt(job, attempt, nowMs);
    } else if (hedge != null && hedge.containsRequest(transfer)) {
      hedge.onRequestFailed(transfer, failure, nowMs);
    }
  }

  /** As {@link #onTransferFailed}. Returns whether the transfer has completed the job. */
  boolean onTransferFinished(
      @Nullable JobQueue queue,
      @Nullable PieceJob job,
      Transfer transfer,
      boolean isVerified,
      long nowMs) {
    suspects.onTransferEnded(transfer, null, nowMs);
    if (queue == null || job == null) {
      return false;
    }
    recordProgress(job, nowMs);
    Hedge hedge = job.getHedge();
    if (hedge != null && hedge.containsRequest(transfer)) {
      adoptRequest(queue, job, transfer, nowMs);
    }
    Attempt attempt = job.getAttempt();
    if (attempt == null || attempt.getTransfer() != transfer) {
      return false;
    }
    link.recordCompletion(
        attempt, job.getAttemptCount() == 1 && nowMs <= job.getDeadlineMs(), nowMs);
    history.recordCompletion(job.isLate(nowMs), isVerified);
    if (!isVerified) {
      rejectAttempt(job, attempt, nowMs);
      return false;
    }
    LinkEstimator.Sample sample = recordRates(queue, job, attempt, nowMs);
    endHedge(job, null, nowMs);
    endAttempt(job, attempt, nowMs);
    attribution.onPieceVerified(job, attempt, sample, nowMs);
    return true;
  }

  private void rejectAttempt(PieceJob job, Attempt attempt, long nowMs) {
    Transfer transfer = attempt.getTransfer();
    TransferEnvironment.CorruptBlock block = environment.findCorruptBlock(transfer);
    endHedge(job, null, nowMs);
    FailureKind failure =
        block == null
            ? FailureAttribution.recordCorruptCopy(job, transfer)
            : attribution.recordCorruptBlock(job, transfer, block.supplier(), nowMs);
    discardSource(job, attempt, failure, nowMs);
    endAttempt(job, attempt, nowMs);
    if (block == null) {
      job.discardBytes();
    } else {
      job.restartAt(block.offset());
    }
  }

  private LinkEstimator.Sample recordRates(
      JobQueue queue, PieceJob job, Attempt attempt, long nowMs) {
    Transfer transfer = attempt.getTransfer();
    // A hedged request has been receiving since before it became the job's transfer.
    long attemptBytes =
        transfer.getLength()
            * (1 + nowMs - attempt.getStartMs())
            / (1 + nowMs - transfer.startedMs);
    LinkEstimator.Sample sample =
        link.measureLink(
            attempt.getStartMark(), (int) attemptBytes, countOtherBytes(queue, job), nowMs);
    boolean isBelowBitrate =
        queue.isBelowBitrate(
            sample, job.isOnDemand() ? transfer.getLength() : queue.title.pieceBytes());
    if (transfer.getLength() >= MIN_SAMPLE_SHARE * queue.title.pieceBytes()) {
      link.recordSample(sample);
      link.recordArrivalRate(environment.getArrivalBytesPerMs(transfer));
      queue.recordSample(sample, nowMs);
      budget.recordSample(attempt.getStartMs(), sample, isBelowBitrate);
    } else if (!job.isWholePiece()) {
      long durationMs = nowMs - attempt.getStartMs();
      link.recordShortSample(sample, durationMs);
      if (job.isOnDemand() && (!isBelowBitrate || link.hasLeftSlowStart(durationMs))) {
        budget.recordSample(attempt.getStartMs(), sample, isBelowBitrate);
      }
    }
    return sample;
  }

  private void applyDecision(
      JobQueue queue, PieceJob job, Attempt attempt, TransferPolicy.Decision decision, long nowMs) {
    attempt.applyDecision(decision);
    if (decision.isStarved()) {
      attempt.startRecovery(nowMs);
      queue.prioritizeJob(job, nowMs);
    }
    Comparison comparison = job.getHedge() instanceof Comparison running ? running : null;
    switch (decision.action()) {
      case CONTINUE -> endComparison(job, nowMs);
      case HEDGE -> {
        if (comparison == null) {
          startComparison(
              job, attempt, decision.reason() == TransferPolicy.Reason.SHORTFALL, nowMs);
        }
      }
      case REPLACE -> {
        if (decision.reason() == TransferPolicy.Reason.OUTRUN) {
          adoptRequest(queue, job, Objects.requireNonNull(comparison).getRequest(), nowMs);
        } else {
          replaceTransfer(job, attempt, decision.reason(), nowMs);
        }
      }
    }
  }

  private void replaceTransfer(
      PieceJob job, Attempt attempt, TransferPolicy.Reason reason, long nowMs) {
    history.recordReplacement(job, attempt, reason, nowMs);
    if (reason == TransferPolicy.Reason.SLOW) {
      link.recordSlowSource(attempt.getBytesPerMs());
    }
    discardSource(job, attempt, reason.failure, nowMs);
    // On a slow link no replacement can confirm a suspicion, but a lasting silence can.
    if (reason == TransferPolicy.Reason.SILENT
        || (attempt.getProgressBytes() > 0 && link.isSlow() && !attempt.getTransfer().isDirect())) {
      suspects.addTransfer(attempt, reason, nowMs);
      detachAttempt(job, attempt, nowMs);
    }
  }

  private boolean tryHandleWindowMiss(Attempt attempt, FailureKind failure, long nowMs) {
    Transfer transfer = attempt.getTransfer();
    if (transfer.isDirect()
        || environment.isPieceMissing(transfer)
        || !selector.handleWindowMiss(transfer, failure, nowMs)) {
      return false;
    }
    if (attempt.wasLinkLimited(nowMs)) {
      // No transfer on this link fits a window, and a second miss would be reported as a failure.
      link.recordSample(
          link.measureTransfer(
              attempt.getStartMark(), environment.getReceivedBytes(transfer), nowMs));
    }
    return true;
  }

  /** The job now needs another source. After a direct transfer, a search looks for one too. */
  private void discardSource(
      PieceJob job, Attempt attempt, @Nullable FailureKind failure, long nowMs) {
    attempt.failure = failure;
    job.requestReplacement(nowMs);
    Transfer transfer = attempt.getTransfer();
    if (!transfer.isDirect()) {
      attribution.discardSource(job, attempt, failure, nowMs);
      return;
    }
    endHedge(job, null, nowMs);
    SearchSchedule schedule =
        directServers.beginSearch(transfer.startedMs, nowMs + history.getCongestionDelayMs());
    var search = new ServerSearch(job, directServers, schedule, environment);
    job.beginHedge(search);
    search.onRequestLost(
        transfer, Objects.requireNonNullElse(failure, FailureKind.SUSPECTED), nowMs);
  }

  /** Ends the search once a listed source or one of its own requests has sent a byte. */
  private void checkSearch(JobQueue queue, PieceJob job, ServerSearch search, long nowMs) {
    Attempt attempt = job.getAttempt();
    Transfer winner = search.findWinner();
    if (attempt != null && !job.needsSource() && attempt.getProgressBytes() > 0) {
      endHedge(job, null, nowMs);
    } else if (winner != null) {
      adoptRequest(queue, job, winner, nowMs);
    }
  }

  /** Each server is tried once for a piece, unless none has been reachable. */
  private void startComparison(PieceJob job, Attempt attempt, boolean isShortfall, long nowMs) {
    if (isShortfall) {
      budget.endShortfall();
    }
    if (job.getComparisonCount() >= directServers.getServerCount() && !budget.wasUnconnected()) {
      return;
    }
    if (budget.wasUnconnected()
        && job.getComparisonCount() > 0
        && directServers.tryRequestDescriptor(nowMs)) {
      environment.requestDescriptor();
    }
    Source server = directServers.selectAlternative(attempt.getTransfer().getSource());
    if (server != null) {
      job.beginHedge(
          new Comparison(attempt, server, isShortfall, directServers, budget, environment, nowMs));
    }
  }

  /** Makes an open {@code request} of the job's hedge its transfer. */
  private void adoptRequest(JobQueue queue, PieceJob job, Transfer request, long nowMs) {
    Attempt previous = job.getAttempt();
    boolean isOutrun =
        job.getHedge() instanceof Comparison comparison && comparison.isRequestFaster(nowMs);
    endHedge(job, request, nowMs);
    if (isOutrun && previous != null && !job.needsSource()) {
      discardSource(job, previous, FailureKind.SLOW, nowMs);
    }
    cancelJob(job, nowMs);
    directServers.recordAnswer((DirectSource) request.getSource());
    beginAttempt(queue, job, request, nowMs);
    recordProgress(job, nowMs);
  }

  private static void endComparison(PieceJob job, long nowMs) {
    if (job.getHedge() instanceof Comparison) {
      endHedge(job, null, nowMs);
    }
  }

  private static void endHedge(PieceJob job, @Nullable Transfer winner, long nowMs) {
    Hedge hedge = job.getHedge();
    if (hedge != null) {
      job.endHedge();
      hedge.endRequests(winner, nowMs);
    }
  }

  private Attempt beginAttempt(JobQueue queue, PieceJob job, Transfer transfer, long nowMs) {
    LinkEstimator.Mark start = link.onTransferStarted(countOtherBytes(queue, job), nowMs);

    var attempt =
        new Attempt(
            transfer,
            start,
            policy.computeFirstByteDeadlineMs(job, transfer, nowMs),
            link.isSlow());
    job.beginAttempt(attempt);
    return attempt;
  }

  private void endAttempt(PieceJob job, Attempt attempt, long nowMs) {
    detachAttempt(job, attempt, nowMs);
    Transfer transfer = attempt.getTransfer();
    int receivedBytes = environment.getReceivedBytes(transfer);
    if (transfer.isDirect()) {
      usage.countDirectBytes(receivedBytes);
    } else {
      selector.releaseSource(transfer.getSource(), receivedBytes, nowMs);
    }
  }

  private void detachAttempt(PieceJob job, Attempt attempt, long nowMs) {
    endComparison(job, nowMs);
    int receivedBytes = environment.getReceivedBytes(attempt.getTransfer());
    viewing.countBytes(attempt.getTransfer().getSource(), receivedBytes);
    if (pieceLog != null) {
      pieceLog.addTransfer(job, attempt, receivedBytes, nowMs);
    }
    job.endAttempt(receivedBytes, nowMs);
    link.onTransferEnded(environment.getProgressBytes(attempt.getTransfer()), nowMs);
  }

  /** Returns the bytes of all past and running transfers, except the running one of {@code job}. */
  private long countOtherBytes(JobQueue queue, PieceJob job) {
    long byteCount = link.getEndedTransferBytes();
    for (PieceJob other : queue.jobs) {
      Attempt attempt = other.getAttempt();
      if (other != job && attempt != null) {
        byteCount += environment.getProgressBytes(attempt.getTransfer());
      }
    }
    return byteCount;
  }
}
