package com.sowatch.client.logic;

import com.sowatch.protocol.FailureKind;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a running transfer continues, is hedged or is replaced. It reads measurements,
 * and changes nothing. A rate is sampled at the last moment at which another slot could still fetch
 * the rest, so a healthy transfer is sampled once or twice. journal/transfer-policy.md has the
 * scenario or test that each rule is needed for.
 */
final class TransferPolicy {
  enum Action {
    /** The transfer runs alone, so a running {@link Comparison} ends. */
    CONTINUE,
    /** A {@link Comparison} starts, or goes on. */
    HEDGE,
    REPLACE
  }

  /** The rule that has decided. One with a failure replaces the transfer. */
  enum Reason {
    NO_NEW_SAMPLE(null),
    AWAITING_FIRST_BYTE(null),
    /** It will meet the deadline, or no replacement would end sooner. */
    FAST_ENOUGH(null),

    /** It is in slow start, or is speeding up after starvation. */
    ACCELERATING(null),
    /** A new connection's slow start would miss the deadline too. */
    REPLACEMENT_TOO_LATE(null),
    /** The viewer's own link, or its other transfers, explain the rate. */
    LINK_LIMITED(null),
    PAUSED(null),
    /** The previous transfers were below the bitrate. */
    SHORTFALL(null),
    NO_FIRST_BYTE(FailureKind.UNREACHABLE),
    /** It has stopped, and a replacement can meet the deadline. */
    STALLED(FailureKind.UNREACHABLE),
    STALLED_TOO_LONG(FailureKind.UNREACHABLE),
    SLOW(FailureKind.SLOW),
    /** The request of a {@link Comparison} is faster. */
    OUTRUN(FailureKind.SLOW),
    /** The deadline cannot wait, although the silence is too short to prove a failure. */
    SILENT(FailureKind.SUSPECTED);

    final @Nullable FailureKind failure;

    Reason(@Nullable FailureKind failure) {
      this.failure = failure;
    }
  }

  /**
   * The result of {@link #decide}.
   *
   * @param isStarved whether prefetches are to yield to the job
   * @param nextSampleMs when to sample the rate again, if the decision was on a new sample
   */
  record Decision(Action action, Reason reason, boolean isStarved, long nextSampleMs) {}

  /** The time that a starved piece keeps for a replacement, beyond that for its bytes. */
  static final int STARVED_SLACK_MS = 900;

  private static final int SLOW_START_ROUND_TRIP_COUNT = 7;
  private static final int MIN_SLOW_START_MS = 1_400;

  /** A long path may pause for this many round trips after a loss. */
  private static final int MAX_PAUSE_ROUND_TRIP_COUNT = 4;

  /** A rate above this share of a slow downlink's is the downlink's. */
  private static final double RATE_TOLERANCE = 0.9;

  /** A transfer that has fewer bytes may only be waiting behind the responses to a search. */
  private static final int MAX_CONGESTED_BYTES = 64 * 1_024;

  /**
   * Overlapping transfers can keep the buffer fuller than this, though each is below the bitrate.
   */
  private static final int MAX_SHORTFALL_LEAD_MS = 2_000;

  // How long a comparison runs from the request's first byte. It must cover TCP's slow start.
  private static final int MIN_COMPARISON_MS = 400;
  private static final int MIN_COMPARISON_ROUND_TRIP_COUNT = 6;
  private static final int MAX_COMPARISON_ROUND_TRIP_COUNT = 10;
  private static final int MAX_COMPARISON_DELAY_MS = 200;

  private final LinkEstimator link;
  private final TransferHistory history;
  private final TransferTimeouts timeouts;
  private final ComparisonBudget budget;

  TransferPolicy(LinkEstimator link, TransferHistory history, ComparisonBudget budget) {
    this.link = link;
    this.history = history;
    this.budget = budget;
    timeouts = new TransferTimeouts(link);
  }

  /** Returns when a transfer that starts now is replaced if it has received no byte. */
  long computeFirstByteDeadlineMs(PieceJob job, Transfer transfer, long nowMs) {
    return timeouts.computeFirstByteDeadlineMs(job, transfer, nowMs);
  }

  /** Returns when {@link #decide} is next needed for the attempt itself, without its hedge. */
  long findNextCheckMs(PieceJob job, Attempt attempt, long nowMs) {
    return Math.min(
        attempt.getNextSampleMs(link), timeouts.findSilenceCheckMs(job, attempt, nowMs));
  }

  /** Decides on {@code attempt}, that of {@code job}. The queue's attempts must be up to date. */
  Decision decide(JobQueue queue, PieceJob job, Attempt attempt, long nowMs) {
    Reason reason = judgeTransfer(queue, job, attempt, nowMs);
    if (!attempt.hasNewSample()) {
      return new Decision(
          chooseAction(job, reason, reason == Reason.SHORTFALL, nowMs), reason, false, 0);
    }
    boolean isStarved = isStarved(queue, job, attempt, nowMs);
    return new Decision(
        chooseAction(job, reason, !isStarved && isLagging(job, attempt, nowMs), nowMs),
        reason,
        isStarved,
        computeNextSampleMs(job, attempt, reason, nowMs));
  }

  private Reason judgeTransfer(JobQueue queue, PieceJob job, Attempt attempt, long nowMs) {
    if (job.getHedge() instanceof Comparison comparison
        && isComparisonDue(comparison, nowMs)
        && comparison.isRequestFaster(nowMs)) {
      return Reason.OUTRUN;
    }
    if (job.needsSource()) {
      return Reason.NO_NEW_SAMPLE;
    }
    Reason reason = hasShortfall(job, attempt, nowMs) ? Reason.SHORTFALL : Reason.NO_NEW_SAMPLE;
    if (attempt.hasNewSample()) {
      reason = judgeSample(job, attempt, nowMs);
      if (reason.failure != null && isExcused(queue, job, attempt, reason, nowMs)) {
        reason = Reason.LINK_LIMITED;
      }
    }
    return reason.failure == null && timeouts.isSilent(job, attempt, nowMs)
        ? Reason.SILENT
        : reason;
  }

  private Action chooseAction(PieceJob job, Reason reason, boolean needsComparison, long nowMs) {
    if (reason.failure != null) {
      return Action.REPLACE;
    }
    boolean isHedged =
        job.getHedge() instanceof Comparison comparison
            ? !hasLost(comparison, nowMs)
            : needsComparison && !job.isSearching() && budget.canCompare(nowMs);
    return isHedged ? Action.HEDGE : Action.CONTINUE;
  }

  private Reason judgeSample(PieceJob job, Attempt attempt, long nowMs) {
    if (attempt.getProgressBytes() == 0) {
      return nowMs >= timeouts.findFirstByteDeadlineMs(attempt)
          ? Reason.NO_FIRST_BYTE
          : Reason.AWAITING_FIRST_BYTE;
    }
    if (!isTooSlow(job, attempt, nowMs)) {
      return Reason.FAST_ENOUGH;
    }

    if (isInSlowStart(attempt, nowMs)
        || (attempt.isRecovering(nowMs)
            && link.getTransferCount() == 1
            && attempt.isAccelerating())) {
      return Reason.ACCELERATING;
    }
    if (isReplacementTooLate(job, attempt, nowMs)) {
      return Reason.REPLACEMENT_TOO_LATE;
    }
    if (isLinkLimited(job, attempt, nowMs) || mayExceedLink(job, attempt)) {
      return Reason.LINK_LIMITED;
    }
    if (attempt.getBytesPerMs() > 0) {
      return Reason.SLOW;
    }
    if (job.getDeadlineMs() - nowMs
        > (link.isSlow() ? link.estimateTimeMs(attempt.getRemainingBytes()) : 0)) {
      return Reason.STALLED;
    }
    return nowMs - attempt.getLastProgressMs() < history.getStallTimeoutMs()
        ? Reason.PAUSED
        : Reason.STALLED_TOO_LONG;
  }

  private long computeNextSampleMs(PieceJob job, Attempt attempt, Reason reason, long nowMs) {
    if (attempt.getProgressBytes() == 0) {
      return Math.min(
          nowMs + Attempt.MIN_SAMPLE_INTERVAL_MS, timeouts.findFirstByteDeadlineMs(attempt));
    }
    long earliestMs =
        nowMs + Math.max(Attempt.MIN_SAMPLE_INTERVAL_MS, attempt.getMaxRoundTripMs(link));

    if (reason != Reason.FAST_ENOUGH) {
      return earliestMs;
    }
    if (nowMs > job.getDeadlineMs()) {
      return Math.max(earliestMs, nowMs + TransferTimeouts.MIN_TIMEOUT_MS);
    }
    long lastSwitchMs =
        job.getDeadlineMs()
            - link.getSlotTimeMs(attempt.getRemainingBytes())
            - link.estimateSwitchMs();
    return Math.max(earliestMs, lastSwitchMs - 2 * Attempt.MIN_SAMPLE_INTERVAL_MS);
  }

  /** Returns whether the latest rate misses the deadline, and another source would do better. */
  private boolean isTooSlow(PieceJob job, Attempt attempt, long nowMs) {
    int remainingBytes = attempt.getRemainingBytes();
    double remainingMs = remainingBytes == 0 ? 0 : remainingBytes / attempt.getBytesPerMs();
    double otherBytesPerMs = link.estimateReplacementBytesPerMs();
    long timeLeftMs = job.getDeadlineMs() - nowMs;
    boolean isSwitchFaster =
        remainingMs > link.estimateSwitchMs() + remainingBytes / otherBytesPerMs;
    // On a long path no switch gains at the slot rate, but most sources are faster than that.
    boolean isSwitchOnlyChance =
        remainingMs > timeLeftMs
            && attempt.getBytesPerMs() < (link.isSlow() ? RATE_TOLERANCE : 1) * otherBytesPerMs
            && link.estimateSwitchMs() + TransferTimeouts.FINISH_MARGIN_MS < timeLeftMs;
    return remainingMs > timeLeftMs - TransferTimeouts.FINISH_MARGIN_MS
        && (isSwitchFaster || isSwitchOnlyChance);
  }

  /** A sender that paces its packets shows no doubling, so a long path's total is checked too. */
  private boolean isInSlowStart(Attempt attempt, long nowMs) {
    int maxDurationMs =
        Math.max(MIN_SLOW_START_MS, SLOW_START_ROUND_TRIP_COUNT * attempt.getMaxRoundTripMs(link));
    if (nowMs - attempt.getSilentUntilMs() >= maxDurationMs) {
      return false;
    }
    double expectedBytes = attempt.estimateSlowStartBytes(link);
    return attempt.isAccelerating()
        || (attempt.getPathRoundTripMs(link) > LinkEstimator.MAX_SHORT_ROUND_TRIP_MS
            && attempt.getProgressBytes() >= expectedBytes / 3
            && attempt.getProgressBytes() <= 2 * expectedBytes);
  }

  /**
   * Returns whether a replacement would be late because of its own slow start, while the transfer
   * may still end as soon as any. The latest rate is ignored: slow start ends with a loss and a
   * pause.
   */
  private boolean isReplacementTooLate(PieceJob job, Attempt attempt, long nowMs) {
    int roundTripMs = attempt.getPathRoundTripMs(link);
    if (!link.hasSlowStart(nowMs)
        || nowMs - attempt.getLastProgressMs() >= (long) MAX_PAUSE_ROUND_TRIP_COUNT * roundTripMs) {
      return false;
    }
    Transfer transfer = attempt.getTransfer();
    long expectedEndMs =
        transfer.startedMs
            + LinkEstimator.estimateNewConnectionMs(transfer.getLength(), roundTripMs);
    long replacementEndMs =
        nowMs + LinkEstimator.estimateNewConnectionMs(attempt.getRemainingBytes(), roundTripMs);
    long receivingMs = nowMs - attempt.getSilentUntilMs();
    double meanEndMs =
        nowMs + (double) receivingMs * attempt.getRemainingBytes() / attempt.getProgressBytes();
    return replacementEndMs > job.getDeadlineMs()
        && (nowMs < Math.max(job.getDeadlineMs(), expectedEndMs) || meanEndMs < replacementEndMs);
  }

  /**
   * Returns whether the transfer has recently had its share of a slow link, and replacing it now
   * would save no deadline. If the link is in fact faster, a comparison replaces the transfer.
   */
  private boolean isLinkLimited(PieceJob job, Attempt attempt, long nowMs) {
    double shareBytesPerMs = link.estimateShareBytesPerMs();
    if (shareBytesPerMs == 0 || !attempt.wasLinkLimited(nowMs)) {
      return false;
    }
    double slackMs = job.getDeadlineMs() - nowMs - attempt.getRemainingBytes() / shareBytesPerMs;
    boolean isContended = link.getTransferCount() > 1 || job.getComparisonCount() > 0;
    boolean isPauseShort = nowMs - attempt.getLastProgressMs() < TransferTimeouts.MIN_TIMEOUT_MS;
    return (attempt.getBytesPerMs() > 0 || (isContended && isPauseShort))
        && (slackMs < 0
            || (isContended
                && slackMs > link.estimateSwitchMs() + 2 * Attempt.MIN_SAMPLE_INTERVAL_MS));
  }

  /**
   * A player may choose more than its link carries, and aborts that itself. Restarting the segment
   * would only delay it, and a comparison still finds a slow server.
   */
  private boolean mayExceedLink(PieceJob job, Attempt attempt) {
    return job.isOnDemand()
        && attempt.getBytesPerMs() > 0
        && (!link.isMeasured()
            || ((link.isSlow() || link.getTransferCount() > 1)
                && attempt.getTransfer().getSource().isServer()));
  }

  /** Returns whether the viewer's other requests may have caused the failure of {@code reason}. */
  private boolean isExcused(
      JobQueue queue, PieceJob job, Attempt attempt, Reason reason, long nowMs) {
    if (reason == Reason.SLOW
        && (mayRecover(queue, job, attempt, nowMs)
            || areOtherSourcesAsSlow(queue, attempt, nowMs))) {
      return true;
    }
    return mayBeCongested(job, attempt, nowMs)
        && nowMs - attempt.getStartMs() < history.getCongestionDelayMs();
  }

  /** See {@link TransferHistory#getCongestionDelayMs}. */
  static boolean mayBeCongested(PieceJob job, Attempt attempt, long nowMs) {
    return attempt.getTransfer().isDirect()
        && attempt.getProgressBytes() > 0
        && attempt.getProgressBytes() <= MAX_CONGESTED_BYTES
        && job.isLate(nowMs);
  }

  private boolean areOtherSourcesAsSlow(JobQueue queue, Attempt attempt, long nowMs) {
    long sourceId = attempt.getTransfer().getSource().getSourceId();
    boolean hasOtherSource = false;
    for (PieceJob job : queue.jobs) {
      Attempt other = job.getAttempt();
      if (other != null
          && other.getProgressBytes() > 0
          && other.getTransfer().getSource().getSourceId() != sourceId) {
        double bytesPerMs =
            (double) other.getProgressBytes() / Math.max(1, nowMs - other.getStartMs());
        if (bytesPerMs >= Comparison.MIN_SPEEDUP * attempt.getBytesPerMs()) {
          return false;
        }
        hasOtherSource = true;
      }
    }
    return hasOtherSource;
  }

  /** Returns whether the transfer will be late because others take more than their shares. */
  private boolean isStarved(JobQueue queue, PieceJob job, Attempt attempt, long nowMs) {
    return link.isContended()
        && !attempt.isAccelerating()
        && !link.isFairShare(attempt.getBytesPerMs())
        && attempt.getRemainingBytes() > attempt.getBytesPerMs() * (job.getDeadlineMs() - nowMs)
        && canGainPriority(queue, attempt);
  }

  /** Returns whether there is time to try the transfer without prefetches, and then replace it. */
  private boolean mayRecover(JobQueue queue, PieceJob job, Attempt attempt, long nowMs) {
    return link.isSlow()
        && canGainPriority(queue, attempt)
        && (link.getTransferCount() > 1 || attempt.isRecovering(nowMs))
        && queue.estimatePriorityTimeMs(job) < job.getDeadlineMs() - nowMs - STARVED_SLACK_MS;
  }

  /**
   * On a long path the round trip limits transfers, so none gains if others yield, and an
   * interrupted one loses its connection. For QUIC, only a late first byte shows such a path.
   */
  private static boolean canGainPriority(JobQueue queue, Attempt attempt) {
    return queue.hasPrefetches()
        && attempt.getSilentUntilMs() == attempt.getStartMs()
        && queue.jobs.stream()
            .map(PieceJob::getAttempt)
            .allMatch(other ->
                other == null || other.getRoundTripMs() <= LinkEstimator.MAX_SHORT_ROUND_TRIP_MS);
  }

  /** A small piece meets its deadline at a fraction of the bitrate, so no sample would find it. */
  private boolean hasShortfall(PieceJob job, Attempt attempt, long nowMs) {
    return nowMs == attempt.getStartMs()
        && job.getAttemptCount() == 1
        && nowMs >= job.getPlaybackTimeMs() - MAX_SHORTFALL_LEAD_MS
        && budget.hasLastingShortfall(nowMs);
  }

  /** Returns whether a transfer that is kept will be late at the rate of its new sample. */
  private boolean isLagging(PieceJob job, Attempt attempt, long nowMs) {
    // A comparison would make a piece late that is only at risk.
    long timeLeftMs =
        job.getDeadlineMs()
            - nowMs
            + (history.wasPieceLate() ? 0 : TransferTimeouts.MIN_TIMEOUT_MS);
    return nowMs - attempt.getStartMs() >= TransferTimeouts.addMargin(2 * link.getRoundTripMs())
        // Any request would beat a transfer whose share the others have taken for a moment.
        && !(link.isContended() && attempt.isDisplaced(nowMs))
        && !attempt.isRecovering(nowMs)
        && attempt.getBytesPerMs() > 0
        && !link.isSlotRate(attempt.getBytesPerMs())
        && attempt.getRemainingBytes() > Math.max(0, attempt.getBytesPerMs() * timeLeftMs);
  }

  private boolean isComparisonDue(Comparison comparison, long nowMs) {
    return comparison.hasFirstByte()
        && comparison.getOverlapMs(nowMs)
            >= Math.max(
                MIN_COMPARISON_MS, MIN_COMPARISON_ROUND_TRIP_COUNT * link.getTrackerRoundTripMs());
  }

  /** Call for a comparison that has not won. */
  private boolean hasLost(Comparison comparison, long nowMs) {
    if (comparison.hasFailed()) {
      return true;
    }
    if (!comparison.hasFirstByte()) {
      int firstByteMs =
          Math.max(
              link.estimateFirstByteMs(true),
              LinkEstimator.FIRST_BYTE_ROUND_TRIP_COUNT * comparison.getRoundTripMs());
      return nowMs - comparison.getRequest().startedMs > MIN_COMPARISON_MS + firstByteMs;
    }
    // A server that is farther than the trackers gets its slow start, while that delays nothing.
    return isComparisonDue(comparison, nowMs)
        && (comparison.getOverlapMs(nowMs)
                >= (long) MAX_COMPARISON_ROUND_TRIP_COUNT * comparison.getRoundTripMs()
            || comparison.computeDelayMs(nowMs) > MAX_COMPARISON_DELAY_MS);
  }
}
