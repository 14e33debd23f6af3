package com.sowatch.lab.check;

import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Timing;

/**
 * Measures how explicit overload is. A link needs an answer from its first datagram after a
 * leader's reply until the next such reply, however often it repeats or replaces its exchange.
 */
final class AnswerChecker {
  private static final int MAX_WAIT_MS = 3_000;

  private final Measurements measurements;

  AnswerChecker(Measurements measurements) {
    this.measurements = measurements;
  }

  void onExchangeSent(ShardLink link, long nowMs) {
    link.needStartMs = Math.min(link.needStartMs, nowMs);
  }

  /** Call for a leader's timely reply to the link's latest exchange. */
  void onAnswered(ShardLink link, Exchange exchange, Reply reply, boolean isServer, long nowMs) {
    long waitMs = nowMs - link.needStartMs;
    countNeed(link.needStartMs, waitMs);
    if (reply.paceMs() > 0) {
      measurements.add(Metric.PACED_REPLIES, nowMs, 1);
    }
    // A source that returns later than it was told to has left the shard in between.
    link.unacknowledgedMs +=
        Math.min(link.needStartMs - link.answeredMs, link.returnDelayMs) + waitMs;
    link.needStartMs = Long.MAX_VALUE;
    link.answeredMs = nowMs;
    Acknowledgement acknowledgement = reply.acknowledgement();
    if (acknowledgement == null) {
      link.returnDelayMs = Math.max(reply.paceMs(), link.returnDelayMs);
      return;
    }
    measurements.add(Metric.TIMELY_ACKNOWLEDGEMENTS, nowMs, 1);
    if (link.isOffering) {
      countSourceTime(link.unacknowledgedMs, isServer, nowMs);
    }
    link.isOffering = exchange.offer() != null;
    link.unacknowledgedMs = 0;
    link.returnDelayMs = Math.max(reply.paceMs(), acknowledgement.intervalMs());
  }

  /** A client that leaves after a short wait, as with a leave notice, has needed nothing. */
  void onClosed(ShardLink link, long nowMs) {
    if (link.needStartMs < nowMs - MAX_WAIT_MS) {
      countNeed(link.needStartMs, nowMs - link.needStartMs);
    }
  }

  void countNeed(long startMs, long waitMs) {
    measurements.add(Metric.ANSWER_NEEDS, startMs, 1);
    if (waitMs > MAX_WAIT_MS) {
      measurements.add(Metric.UNANSWERED_NEEDS, startMs, 1);
    }
  }

  private void countSourceTime(long gapMs, boolean isServer, long nowMs) {
    long expiredMs = Math.max(0, gapMs - Timing.STAMP_VALIDITY_MS);
    if (!isServer) {
      measurements.add(Metric.PEER_MS, nowMs, gapMs);
      measurements.add(Metric.EXPIRED_PEER_MS, nowMs, expiredMs);
    }
    if (expiredMs > 0) {
      measurements.add(isServer ? Metric.SERVER_EXPIRIES : Metric.PEER_EXPIRIES, nowMs, 1);
    }
  }
}
