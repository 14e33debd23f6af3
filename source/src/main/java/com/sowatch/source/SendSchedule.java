package com.sowatch.source;

import com.sowatch.protocol.Numbers;
import com.sowatch.protocol.Timing;
import java.util.random.RandomGenerator;

/**
 * Decides when a link sends. A <em>scheduled</em> datagram is free: it is a heartbeat, or takes the
 * place of one that got no acknowledgement. An <em>early</em> one takes a token from the {@link
 * SendBudget}.
 */
final class SendSchedule {
  static final long NEVER = Long.MAX_VALUE;

  private static final int MIN_TIMEOUT_MS = 250;
  private static final int MAX_TIMEOUT_MS = 1_500;

  /** A viewer may be waiting for a list, so its first retransmission comes earlier. */
  private static final int MIN_LIST_TIMEOUT_MS = 100;

  /**
   * Gives a source four attempts before its stamp expires, and raises the load of an outage by less
   * than a third.
   */
  private static final int RETRY_SPACING_MS = 3_200;

  /** The mean spacing of datagrams to a shard that has failed for as long as a stamp lasts. */
  private static final int BACKOFF_SPACING_MS = 6_000;

  private final SendBudget budget;
  private int intervalMs = Timing.PIECE_DEADLINE_MS;
  private int paceMs;
  private int smoothedRoundTripMs;
  private long scheduledMs;
  private long requestedMs = NEVER;
  private long notBeforeMs = Long.MIN_VALUE;
  private long timeoutMs = NEVER;
  private long lastSentMs;

  /** When the shard expects the next exchange, by its last acknowledgement. */
  private long heartbeatDueMs = Long.MIN_VALUE;

  // Since a leader last answered.
  private long unansweredSinceMs = NEVER;
  private boolean hasTimedOut;
  private boolean hasHint;
  private boolean isProbing;

  private boolean isLastDatagramLost;
  private boolean isHalfRate;

  SendSchedule(SendBudget budget, long nowMs) {
    this.budget = budget;
    scheduledMs = nowMs;
  }

  /** Returns when the next datagram is due, given the tokens that there are now. */
  long getSendMs() {
    return Math.max(
        notBeforeMs, budget.hasToken() ? Math.min(requestedMs, scheduledMs) : scheduledMs);
  }

  /** Returns when the latest datagram counts as lost. */
  long getTimeoutMs() {
    return timeoutMs;
  }

  long getHeartbeatDueMs() {
    return heartbeatDueMs;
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
    return unansweredSinceMs != NEVER
        && nowMs - unansweredSinceMs >= 3L * RETRY_SPACING_MS + paceMs;
  }

  /** Returns whether a datagram was lost since a leader last answered. */
  boolean hasTimedOut() {
    return hasTimedOut;
  }

  /** Asks for an early datagram at {@code timeMs}. */
  void requestSend(long timeMs) {
    requestedMs = Math.min(requestedMs, timeMs);
  }

  /** Moves the heartbeat to now if most of its interval has passed. */
  void advanceHeartbeat(long nowMs) {
    if (unansweredSinceMs == NEVER && !isHalfRate && nowMs >= scheduledMs - intervalMs / 3) {
      scheduledMs = Math.min(scheduledMs, nowMs);
    }
  }

  /** A leave notice ends the link's load, so it waits for neither a token nor the pace. */
  void scheduleLeaveNotice(long nowMs) {
    if (!hasTimedOut) {
      scheduledMs = nowMs;
      notBeforeMs = Long.MIN_VALUE;
    }
  }

  /** Moves the next datagram to {@code timeMs}, earlier or later. */
  void reschedule(long timeMs) {
    scheduledMs = timeMs;
    requestedMs = NEVER;
  }

  /** Until a leader answers, sends at half the rate of a backoff. */
  void startProbing() {
    isProbing = true;
    if (unansweredSinceMs != NEVER) {
      scheduledMs = Math.max(scheduledMs, lastSentMs + 2 * BACKOFF_SPACING_MS);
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

  void onSent(int replyTimeoutMs, RandomGenerator random, long nowMs) {
    unansweredSinceMs = Math.min(unansweredSinceMs, nowMs);
    budget.onSent(nowMs);
    int spacingMs = drawSpacingMs(random, nowMs);
    long previousMs = nowMs;
    if (nowMs < scheduledMs) {
      budget.takeToken();
      // Without any reply, an early datagram takes the place of the next scheduled one.
      previousMs = isLastDatagramLost ? Math.min(scheduledMs, nowMs + spacingMs) : nowMs;
    }
    scheduledMs = previousMs + spacingMs;
    requestedMs = NEVER;
    lastSentMs = nowMs;
    timeoutMs = nowMs + replyTimeoutMs;
  }

  private int drawSpacingMs(RandomGenerator random, long nowMs) {
    // A link with a long interval has no source to keep listed.
    int spacingMs =
        intervalMs >= BACKOFF_SPACING_MS
            ? BACKOFF_SPACING_MS
            : Math.min(intervalMs * 3 / 4, RETRY_SPACING_MS);
    if (isProbing || isBackedOff(nowMs)) {
      int meanMs = isProbing ? 2 * BACKOFF_SPACING_MS : Math.min(2 * spacingMs, BACKOFF_SPACING_MS);
      spacingMs = random.nextInt(meanMs * 3 / 4, meanMs * 5 / 4);
    }
    return Math.max(spacingMs, paceMs);
  }

  /** Returns how long to wait for a reply before a retransmission is worth a token. */
  int getReplyTimeoutMs(boolean isListRequest) {
    boolean isUrgent = isListRequest && smoothedRoundTripMs > 0 && unansweredSinceMs == NEVER;
    return Numbers.clamp(
        2L * smoothedRoundTripMs, isUrgent ? MIN_LIST_TIMEOUT_MS : MIN_TIMEOUT_MS, MAX_TIMEOUT_MS);
  }

  void onTimeout(long nowMs) {
    timeoutMs = NEVER;
    isLastDatagramLost = true;
    hasTimedOut = true;
    budget.onFailure(nowMs);
  }

  /**
   * A tracker that does not lead has replied. Only its first hint is followed at once.
   *
   * @param canWait whether the hint can be left to the next scheduled datagram
   */
  void onRedirected(boolean hasLeader, boolean canWait, int retryAfterMs, long nowMs) {
    if (!hasLeader) {
      budget.onFailure(nowMs);
    } else if (!canWait) {
      requestSend(hasHint ? nowMs + retryAfterMs : nowMs);
    }
    hasHint |= hasLeader;
    timeoutMs = NEVER;
    isLastDatagramLost = false;
    if (!isProbing) {
      scheduledMs = Math.min(scheduledMs, lastSentMs + Math.max(intervalMs, paceMs));
    }
  }

  /** Sends nothing for {@code durationMs}. */
  void pause(int durationMs, long nowMs) {
    notBeforeMs = Math.max(notBeforeMs, nowMs + durationMs);
  }

  /** A leader has replied to the exchange that was first sent at {@code firstSentMs}. */
  void onAnswered(long firstSentMs, int newPaceMs, long nowMs) {
    // The cap keeps a failover from inflating the estimate, yet lets it grow to fit a long path.
    int sampleMs = (int) Math.min(nowMs - firstSentMs, 2L * getReplyTimeoutMs(false));
    smoothedRoundTripMs += (sampleMs - smoothedRoundTripMs) / (smoothedRoundTripMs == 0 ? 1 : 4);
    budget.onAnswered(nowMs);
    unansweredSinceMs = NEVER;
    timeoutMs = NEVER;
    hasTimedOut = false;
    hasHint = false;
    isProbing = false;
    isLastDatagramLost = false;
    requestedMs = NEVER;
    paceMs = newPaceMs;
    notBeforeMs = nowMs + paceMs;
    scheduledMs = firstSentMs + intervalMs;
  }

  void onAcknowledged(long firstSentMs, int newIntervalMs, boolean isRefused) {
    intervalMs = isHalfRate ? 2 * newIntervalMs : newIntervalMs;
    scheduledMs = firstSentMs + intervalMs;
    heartbeatDueMs = Math.max(scheduledMs, notBeforeMs);
    if (!isRefused) {
      budget.onAcknowledged();
    }
  }
}
