package com.sowatch.source;

import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Numbers;
import com.sowatch.protocol.Timing;
import java.util.random.RandomGenerator;

/**
 * Decides when a link sends. A <em>scheduled</em> datagram is free: it is a heartbeat, or takes the
 * place of one that got no acknowledgement. An <em>early</em> one takes a token from the {@link
 * SendBudget}. A <em>round</em> is a datagram and its quick repetitions. After an unanswered one,
 * the link waits for its {@link ReturnTimes}.
 */
final class SendSchedule {
  static final long NEVER = Long.MAX_VALUE;

  private static final int MIN_TIMEOUT_MS = 250;

  /** The timeout exceeds the round trip by at most this much. */
  private static final int MAX_TIMEOUT_MARGIN_MS = 600;

  /** A viewer without a source waits for its list, so its first retransmission comes earlier. */
  private static final int MIN_URGENT_TIMEOUT_MS = 100;

  /** For a heartbeat or a retransmission without evidence of loss. See journal/late-trackers.md. */
  private static final int MIN_ROUTINE_TIMEOUT_MS = 800;

  /** An overloaded tracker has a backlog, which earlier repetitions would keep from draining. */
  private static final int MIN_PACED_TIMEOUT_MS = 600;

  /** A round ends after this long, so that its last reply is not too late. */
  private static final int ROUND_MS = 2_500;

  /** The attempts of a round if a tracker has shown that there is no outage. */
  private static final int MAX_ATTEMPT_COUNT = 4;

  /** Without a time to return, this raises the load of an outage by less than a third. */
  private static final int RETRY_SPACING_MS = 3_200;

  /** The mean spacing of datagrams to a shard that has failed for as long as a stamp lasts. */
  private static final int BACKOFF_SPACING_MS = 6_000;

  /**
   * The mean spacing of a viewer's probes from a fallback shard. All viewers return within it, with
   * several datagrams each. See journal/recovery-burst.md.
   */
  private static final int PROBE_SPACING_MS = 16_000;

  private final SendBudget budget;
  private final ReturnTimes returnTimes = new ReturnTimes();
  private int intervalMs = Timing.PIECE_DEADLINE_MS;
  private int paceMs;
  private int smoothedRoundTripMs;
  private long scheduledMs;
  private long requestedMs = NEVER;
  private long notBeforeMs = Long.MIN_VALUE;
  private long paceEndMs = Long.MIN_VALUE;
  private long timeoutMs = NEVER;
  private long lastSentMs;
  private long answeredMs = Long.MIN_VALUE;

  // By the last acknowledgement: when the shard expects the next exchange, and its first return.
  private long heartbeatDueMs = Long.MIN_VALUE;
  private long firstReturnMs = Long.MIN_VALUE;

  // Since a leader last answered.
  private long unansweredSinceMs = NEVER;
  private boolean hasTimedOut;
  private boolean hasHint;
  private boolean hasLeaderChanged;
  private boolean isProbing;

  // The latest round.
  private long roundStartMs;
  private int attemptCount;
  private int returnNumber;

  private boolean isSourceMissing;
  private boolean isLastDatagramLost;
  private boolean isHalfRate;
  private boolean hasBeenSparse;

  SendSchedule(SendBudget budget, long nowMs) {
    this.budget = budget;
    scheduledMs = nowMs;
  }

  /** Returns when the next datagram is due, given the tokens that there are now. */
  long getSendMs() {
    boolean isAwaitingReturn =
        returnTimes.getNextMs() != NEVER && isAfterRound(Math.max(requestedMs, notBeforeMs));
    // After a single lost datagram the leader may be dead, and its successor has not been asked.
    boolean isSingleLoss = returnNumber == 0 && attemptCount == 1;
    boolean canReturnEarly =
        isSourceMissing && (isSingleLoss || (budget.isPathLossy() && !isPaced()));
    boolean isAllowed =
        (budget.hasToken() || isAttemptFree(requestedMs)) && (canReturnEarly || !isAwaitingReturn);
    long earlyMs = isAllowed ? requestedMs : NEVER;
    if (!isSourceMissing || paceMs > Timing.MAX_SHORT_PACE_MS) {
      earlyMs = Math.max(earlyMs, paceEndMs);
    }
    // Another exchange would invalidate the reply that a late leader has yet to send.
    boolean isAwaitingReply = timeoutMs != NEVER && smoothedRoundTripMs > MIN_ROUTINE_TIMEOUT_MS;
    return Math.max(
        Math.max(notBeforeMs, isAwaitingReply ? timeoutMs : notBeforeMs),
        Math.min(earlyMs, Math.max(scheduledMs, paceEndMs)));
  }

  private boolean isAfterRound(long timeMs) {
    return unansweredSinceMs != NEVER && timeMs > roundStartMs + ROUND_MS;
  }

  private boolean isAttemptFree(long timeMs) {
    // A first return asks the leader and its successor, and a third replica to save a stamp. A
    // sparse link has asked both before, so it asks one tracker unless the leader has changed.
    long stampEndMs = answeredMs + Timing.STAMP_VALIDITY_MS;
    boolean isLastChance = roundStartMs < stampEndMs && returnTimes.getNextMs() > stampEndMs;
    int silentCount =
        returnNumber > 1 || (isSparse() && !hasLeaderChanged) ? 1 : isLastChance ? 3 : 2;
    int freeCount = isPaced() || hasHint ? MAX_ATTEMPT_COUNT : silentCount;
    return returnNumber > 0 && attemptCount < freeCount && !isAfterRound(timeMs);
  }

  /**
   * Returns whether to repeat an unanswered datagram at {@code timeMs}, if the budget allows it.
   *
   * @param usualAttemptCount what the exchange's deadline is worth if nothing is known of the cause
   */
  boolean isRepetitionUseful(int usualAttemptCount, boolean hasLoss, long timeMs) {
    boolean isLoss = budget.isPathLossy() || (hasHint && hasTimedOut && returnNumber == 0);
    int lossCount = hasLoss ? MAX_ATTEMPT_COUNT : MAX_ATTEMPT_COUNT - 1;
    // Under a pace, more attempts would multiply the loss that a small excess causes.
    int maxCount = isPaced() ? 2 : Math.max(usualAttemptCount, isLoss ? lossCount : 1);
    return (attemptCount < maxCount && !isUnreachable(timeMs)) || isAttemptFree(timeMs);
  }

  boolean isSparse() {
    return intervalMs >= Timing.MIN_SPARSE_INTERVAL_MS;
  }

  boolean isPaced() {
    return paceMs > 0;
  }

  /** Returns whether the latest datagram began the round at the return with {@code number}. */
  boolean hasJustReturned(int number) {
    return returnNumber == number && attemptCount == 1;
  }

  /** Returns when the latest datagram counts as lost. */
  long getTimeoutMs() {
    return timeoutMs;
  }

  /** A server's heartbeats can be closer together than its timeout, and must not restart it. */
  void setTimeoutMs(long newTimeoutMs) {
    timeoutMs = budget.isServer() ? Math.min(timeoutMs, newTimeoutMs) : newTimeoutMs;
  }

  /** Returns until when the echo advances: for a source, long enough to survive a second loss. */
  long getEchoLimitMs(boolean isSource) {
    return isSource ? firstReturnMs : heartbeatDueMs;
  }

  long getUnansweredSinceMs() {
    return unansweredSinceMs;
  }

  /** Returns whether no leader has answered for so long that the link's stamp has expired. */
  boolean isUnreachable(long nowMs) {
    return unansweredSinceMs != NEVER && nowMs - unansweredSinceMs >= Timing.STAMP_VALIDITY_MS;
  }

  /** Returns whether the silence is too long to be explained by lost datagrams. */
  private boolean isBackedOff(long nowMs) {
    // Every list may need a server, so one keeps its rate for as long as that can save its stamp.
    if (budget.isServer()) {
      return isUnreachable(nowMs);
    }
    return unansweredSinceMs != NEVER
        && nowMs - unansweredSinceMs >= 3L * RETRY_SPACING_MS + paceMs;
  }

  /** Asks for an early datagram at {@code timeMs}. */
  void requestSend(long timeMs) {
    requestedMs = Math.min(requestedMs, timeMs);
  }

  /** Lets the requested datagram precede a time to return, or the end of a short pace. */
  void onSourceMissing() {
    isSourceMissing = true;
  }

  /** Moves a polling heartbeat to now if most of its interval has passed. */
  void advanceHeartbeat(long nowMs) {
    if (unansweredSinceMs == NEVER
        && !isHalfRate
        && !isSparse()
        && nowMs >= scheduledMs - intervalMs / 3) {
      scheduledMs = Math.min(scheduledMs, nowMs);
    }
  }

  /** Sends the next heartbeat at {@code timeMs} at the latest, but no faster than by polling. */
  void hastenHeartbeat(long timeMs) {
    if (unansweredSinceMs == NEVER && !isHalfRate && isSparse()) {
      scheduledMs = Math.min(scheduledMs, Math.max(timeMs, lastSentMs + Timing.PIECE_DEADLINE_MS));
    }
  }

  /** A leave notice ends the link's load, so it waits for neither a token nor the pace. */
  void scheduleLeaveNotice(long nowMs) {
    if (!hasTimedOut) {
      scheduledMs = nowMs;
      notBeforeMs = Long.MIN_VALUE;
      paceEndMs = Long.MIN_VALUE;
    }
  }

  /** Moves the next datagram to {@code timeMs}, earlier or later. */
  void reschedule(long timeMs) {
    scheduledMs = timeMs;
    requestedMs = NEVER;
  }

  /** Until a leader answers, sends only probes. */
  void startProbing() {
    isProbing = true;
    returnTimes.clearTimes();
    if (unansweredSinceMs != NEVER) {
      scheduledMs = Math.max(scheduledMs, lastSentMs + PROBE_SPACING_MS);
      requestedMs = NEVER;
    }
  }

  void stopProbing() {
    isProbing = false;
  }

  /** Sets whether to skip every second heartbeat. */
  void setHalfRate(boolean newIsHalfRate) {
    isHalfRate = newIsHalfRate;
  }

  /** The due datagram has nothing to say. */
  void skipSend(long nowMs) {
    scheduledMs = nowMs + intervalMs;
    requestedMs = requestedMs > nowMs ? requestedMs : NEVER;
  }

  void onSent(RandomGenerator random, long nowMs) {
    boolean isEarly = nowMs < Math.max(scheduledMs, paceEndMs);
    if (isEarly && !isAttemptFree(nowMs)) {
      budget.takeToken();
    }
    if (!isEarly || unansweredSinceMs == NEVER || isAfterRound(nowMs)) {
      startRound(nowMs);
    }
    attemptCount++;
    unansweredSinceMs = Math.min(unansweredSinceMs, nowMs);
    budget.onSent(nowMs);
    int spacingMs = drawSpacingMs(random, nowMs);
    // Without any reply, a datagram that takes a token replaces the next scheduled one.
    boolean isReplacing = isEarly && isLastDatagramLost && returnNumber == 0;
    long previousMs = isReplacing ? Math.min(scheduledMs, nowMs + spacingMs) : nowMs;
    scheduledMs =
        returnTimes.getNextMs() == NEVER ? previousMs + spacingMs : returnTimes.getNextMs();
    isSourceMissing = false;
    paceEndMs = Long.MIN_VALUE;
    requestedMs = NEVER;
    lastSentMs = nowMs;
  }

  private void startRound(long nowMs) {
    returnNumber = unansweredSinceMs == NEVER ? 0 : returnTimes.takeNext();
    hasHint &= returnNumber == 0;
    roundStartMs = nowMs;
    attemptCount = 0;
    if (returnTimes.getNextMs() < nowMs + ROUND_MS) {
      returnTimes.clearTimes(); // The process was paused, or a refusal delayed the exchange.
    }
  }

  private int drawSpacingMs(RandomGenerator random, long nowMs) {
    int spacingMs = Math.min(intervalMs * 3 / 4, RETRY_SPACING_MS);
    if (isProbing || isSparse() || returnNumber > 0 || isBackedOff(nowMs)) {
      int backoffMs =
          isSparse() ? Timing.SPARSE_SPACING_MS : Math.min(2 * spacingMs, BACKOFF_SPACING_MS);
      int meanMs = isProbing ? PROBE_SPACING_MS : backoffMs;
      spacingMs = random.nextInt(meanMs * 3 / 4, meanMs * 5 / 4);
    }
    return Math.max(spacingMs, paceMs);
  }

  /** Returns how long to wait for a reply before a retransmission is worth a token. */
  int getReplyTimeoutMs(boolean isUrgent, boolean isRoutine) {
    boolean isShort = isUrgent && smoothedRoundTripMs > 0;
    int minMs = isPaced() ? MIN_PACED_TIMEOUT_MS : isShort ? MIN_URGENT_TIMEOUT_MS : MIN_TIMEOUT_MS;
    return Numbers.clamp(
        smoothedRoundTripMs + Math.min(smoothedRoundTripMs, MAX_TIMEOUT_MARGIN_MS),
        isRoutine ? MIN_ROUTINE_TIMEOUT_MS : minMs,
        Timing.REPLY_TIMEOUT_MS);
  }

  /** Returns whether a reply at {@code nowMs} is as quick as usual for the latest datagram. */
  boolean isReplyPrompt(long nowMs) {
    return nowMs - lastSentMs < 2L * smoothedRoundTripMs + MIN_URGENT_TIMEOUT_MS;
  }

  boolean isTimeoutShort() {
    return 2 * smoothedRoundTripMs < MIN_ROUTINE_TIMEOUT_MS;
  }

  /** The estimate rises at once, because a link has only one sample in each interval. */
  void raiseRoundTrip(long roundTripMs) {
    smoothedRoundTripMs = Numbers.clamp(roundTripMs, smoothedRoundTripMs, Timing.REPLY_TIMEOUT_MS);
  }

  /**
   * Returns whether a heartbeat is also worth a datagram to the successor. On a link that always
   * polls, that would double the load of an outage, so its route must be old enough to be wrong.
   */
  boolean isSuccessorWorthAsking() {
    return isSparse()
        || (unansweredSinceMs == roundStartMs
            && (hasBeenSparse || answeredMs < roundStartMs - Timing.STAMP_VALIDITY_MS));
  }

  void onTimeout(long nowMs) {
    timeoutMs = NEVER;
    isLastDatagramLost = true;
    hasTimedOut = true;
    budget.onFailure(nowMs);
  }

  /** A tracker that does not lead has replied. Only its first hint is followed at once. */
  void onRedirected(boolean hasLeader, int retryAfterMs, long nowMs) {
    if (!hasLeader) {
      budget.onFailure(nowMs);
    } else {
      requestSend(hasHint ? nowMs + retryAfterMs : nowMs);
    }
    if (hasLeader && !hasHint && !isProbing && returnNumber == 0 && isUnreachable(nowMs)) {
      // The outage has ended, and has left no return or token with which to follow the hint.
      scheduledMs = nowMs;
    }
    hasHint |= hasLeader;
    timeoutMs = NEVER;
    isLastDatagramLost = false;
    // A return time is for silence. A shard that has moved or has no leader needs a search.
    if (!hasLeader || (returnNumber == 0 && !budget.hasToken())) {
      returnTimes.clearTimes();
    }
    if (!isProbing && returnTimes.getNextMs() == NEVER && !isUnreachable(nowMs)) {
      int spacingMs = hasLeader ? Math.min(intervalMs * 3 / 4, RETRY_SPACING_MS) : intervalMs;
      scheduledMs = Math.min(scheduledMs, lastSentMs + Math.max(spacingMs, paceMs));
    }
  }

  /** The round's attempts so far went to trackers that do not lead. */
  void onLeaderChanged() {
    attemptCount = hasHint ? attemptCount : 1;
    hasLeaderChanged = true;
  }

  /** The refused exchange has not replaced the heartbeat, which a source needs to stay listed. */
  void restoreHeartbeat() {
    scheduledMs = Math.min(scheduledMs, heartbeatDueMs);
  }

  /** Sends nothing for {@code durationMs}. */
  void pause(int durationMs, long nowMs) {
    notBeforeMs = Math.max(notBeforeMs, nowMs + durationMs);
  }

  boolean isPaused(long nowMs) {
    return nowMs < notBeforeMs;
  }

  /** A leader has replied to the exchange that was first sent at {@code firstSentMs}. */
  void onAnswered(long firstSentMs, int newPaceMs, boolean wasLost, long nowMs) {
    // Neither lost datagrams nor an election may inflate the estimate.
    int sampleMs = (int) Math.min(nowMs - lastSentMs, 2L * getReplyTimeoutMs(false, false));
    smoothedRoundTripMs += (sampleMs - smoothedRoundTripMs) / (smoothedRoundTripMs == 0 ? 1 : 4);
    budget.onAnswered(wasLost);
    unansweredSinceMs = NEVER;
    timeoutMs = NEVER;
    hasTimedOut = false;
    hasHint = false;
    hasLeaderChanged = false;
    isProbing = false;
    isLastDatagramLost = false;
    requestedMs = NEVER;
    answeredMs = nowMs;
    paceMs = newPaceMs;
    paceEndMs = nowMs + paceMs;
    notBeforeMs = Long.MIN_VALUE;
    returnTimes.clearTimes();
    returnNumber = 0;
    scheduledMs = firstSentMs + intervalMs;
  }

  void onAcknowledged(long firstSentMs, Acknowledgement acknowledgement, boolean isRefused) {
    intervalMs = (isHalfRate ? 2 : 1) * acknowledgement.intervalMs();
    hasBeenSparse |= isSparse();
    scheduledMs = firstSentMs + intervalMs;
    heartbeatDueMs = Math.max(scheduledMs, paceEndMs);
    firstReturnMs = heartbeatDueMs + acknowledgement.returnDelayMs();
    returnTimes.setTimes(heartbeatDueMs, acknowledgement);
    if (!isRefused) {
      budget.onAcknowledged();
    }
  }
}
