package com.sowatch.source;

/**
 * The tokens that a client's links share. A link may always send on its schedule, which is no
 * faster than a heartbeat. Any earlier datagram takes a token, and only acknowledgements add
 * tokens, so trackers that do not answer get no more than the schedule. See journal/stability.md.
 */
final class SendBudget {
  /** Longer than the repetitions of one request, and shorter than a heartbeat's spacing. */
  private static final int OUTAGE_SILENCE_MS = 2_500;

  private final int capacity;
  private final int refillCount;
  private int tokenCount;

  private SendBudget(int capacity, int refillCount) {
    this.capacity = capacity;
    this.refillCount = refillCount;
    tokenCount = capacity;
  }

  static SendBudget createForViewer() {
    return new SendBudget(5, 1);
  }

  /**
   * Any acknowledgement fills a server's budget. Servers are few and every list may need one, so
   * they repeat their heartbeats through the loss that viewers cause.
   */
  static SendBudget createForServer(int shardCount) {
    return new SendBudget(16 + shardCount, 16 + shardCount);
  }

  boolean hasToken() {
    return tokenCount > 0;
  }

  void takeToken() {
    tokenCount--;
  }

  void onAcknowledged() {
    tokenCount = Math.min(capacity, tokenCount + refillCount);
  }

  /**
   * Forfeits the tokens in an outage. Every client would otherwise spend them when its leases end,
   * or when the trackers return.
   *
   * @param silenceMs for how long the client has been sending without a reply from any leader
   */
  void onTimeout(long silenceMs) {
    tokenCount = silenceMs >= OUTAGE_SILENCE_MS ? 0 : tokenCount;
  }
}
