package com.sowatch.source;

import com.sowatch.protocol.Numbers;
import com.sowatch.protocol.Timing;

/**
 * The tokens that a client's links share. A link may always send on its schedule, which is no
 * faster than a heartbeat. Any earlier datagram takes a token, and only acknowledgements add
 * tokens, so trackers that do not answer get no more than the schedule. See journal/stability.md.
 */
final class SendBudget {
  /** On a path that is not lossy, losing a heartbeat and its repetition means an outage. */
  private static final int OUTAGE_SILENCE_MS = 2_500;

  /** A path counts as lossy after two isolated losses within this many answers. */
  private static final int LOSS_SCORE = 16;

  /** More failures in a row are no isolated loss. */
  private static final int MAX_ISOLATED_FAILURE_COUNT = 3;

  private final int capacity;
  private final boolean isServer;
  private int tokenCount;
  private int lossScore;
  private int failureCount;
  private long unansweredSinceMs = Long.MAX_VALUE;

  private SendBudget(int capacity, boolean isServer) {
    this.capacity = capacity;
    this.isServer = isServer;
    tokenCount = capacity;
  }

  static SendBudget createForViewer() {
    return new SendBudget(5, false);
  }

  /**
   * Any acknowledgement fills a server's budget. Servers are few and every list may need one, so
   * they repeat their heartbeats through the loss that viewers cause.
   */
  static SendBudget createForServer(int shardCount) {
    return new SendBudget(16 + shardCount, true);
  }

  boolean isServer() {
    return isServer;
  }

  boolean hasToken() {
    return tokenCount > 0;
  }

  boolean isPathLossy() {
    return lossScore > LOSS_SCORE;
  }

  void takeToken() {
    tokenCount--;
  }

  void onSent(long nowMs) {
    unansweredSinceMs = Math.min(unansweredSinceMs, nowMs);
  }

  /** Returns for how long the client has been sending without an answer from any leader. */
  long getSilenceMs(long nowMs) {
    return nowMs - Math.min(unansweredSinceMs, nowMs);
  }

  /** {@code wasLost} is false if the timeouts were due to a late reply or a change of leader. */
  void onAnswered(boolean wasLost) {
    boolean isIsolatedLoss = wasLost && failureCount <= MAX_ISOLATED_FAILURE_COUNT;
    lossScore = Numbers.clamp(lossScore + (isIsolatedLoss ? LOSS_SCORE : -1), 0, 4 * LOSS_SCORE);
    failureCount = 0;
    unansweredSinceMs = Long.MAX_VALUE;
  }

  void onAcknowledged() {
    tokenCount = isServer ? capacity : Math.min(capacity, tokenCount + 1);
  }

  /**
   * A datagram was lost, or found no leader. An outage forfeits the tokens, which every client
   * would otherwise spend when its leases end, or when the trackers return.
   */
  void onFailure(long nowMs) {
    failureCount++;
    int outageMs = isServer || isPathLossy() ? Timing.STAMP_VALIDITY_MS : OUTAGE_SILENCE_MS;
    tokenCount = getSilenceMs(nowMs) >= outageMs ? 0 : tokenCount;
  }
}
