package com.sowatch.lab.check;

import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Timing;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Measures how explicit overload is. A link needs an answer from its first datagram after a
 * leader's reply until the next such reply, however often it repeats or replaces its exchange.
 *
 * <p>A need without a reply is postponed, not unanswered, if the link's last acknowledgement gave a
 * time to return that is more than 3 s away, and the link sends nothing from then until that time.
 * Its return is a new need, and must come within 3 s of that time. The shard must also have
 * answered some client while the need waited: a shard that answers nobody is down, not pacing.
 */
final class AnswerChecker {
  private static final int MAX_WAIT_MS = 3_000;

  // The series of each shard's postponed needs, and of its answers, end with its id.
  private static final String POSTPONED_PREFIX = "postponed:";
  private static final String ANSWERED_PREFIX = "answered:";

  private final Measurements measurements;
  private final Int2ObjectHashMap<long[]> answerSeriesByShardId = new Int2ObjectHashMap<>();

  AnswerChecker(Measurements measurements) {
    this.measurements = measurements;
  }

  /** Counts the needs that were postponed during an outage as unanswered. Call after all merges. */
  static void reclassifyOutages(Measurements merged) {
    merged
        .findSeries(POSTPONED_PREFIX)
        .forEach((shardId, postponedCounts) -> {
          long[] answerCounts = merged.getSeries(ANSWERED_PREFIX + shardId);
          for (int second = 0; second + 2 < postponedCounts.length; second++) {
            if (answerCounts[second + 1] + answerCounts[second + 2] == 0) {
              merged.getSeries(Metric.POSTPONED_NEEDS)[second] -= postponedCounts[second];
              merged.getSeries(Metric.UNANSWERED_NEEDS)[second] += postponedCounts[second];
              postponedCounts[second] = 0;
            }
          }
        });
  }

  void onExchangeSent(ShardLink link, long nowMs) {
    if (link.returnCount > 0 && link.needStartMs < nowMs - MAX_WAIT_MS) {
      endUnansweredNeed(link, nowMs >= link.returnMs - computeDriftMs(link), nowMs);
      link.needStartMs = nowMs;
      link.returnMs += link.returnSpacingMs;
      link.returnCount--;
    }
    link.needStartMs = Math.min(link.needStartMs, nowMs);
    link.silenceStartMs = Math.min(link.silenceStartMs, nowMs);
  }

  private void endUnansweredNeed(ShardLink link, boolean hasWaited, long nowMs) {
    boolean isPostponed =
        hasWaited
            && link.returnCount > 0
            && link.returnMs > link.needStartMs + MAX_WAIT_MS
            && nowMs <= link.returnMs + computeDriftMs(link) + MAX_WAIT_MS;
    measurements.add(Metric.ANSWER_NEEDS, link.needStartMs, 1);
    measurements.add(
        isPostponed ? Metric.POSTPONED_NEEDS : Metric.UNANSWERED_NEEDS, link.needStartMs, 1);
    if (isPostponed) {
      measurements.add(
          measurements.getSeries(POSTPONED_PREFIX + link.shardId), link.needStartMs, 1);
    }
  }

  private static long computeDriftMs(ShardLink link) {
    return (link.returnMs - link.answeredMs) / 25;
  }

  /** Call for a leader's timely reply to the link's latest exchange. */
  void onAnswered(ShardLink link, Exchange exchange, Reply reply, boolean isServer, long nowMs) {
    long waitMs = nowMs - link.needStartMs;
    countNeed(link.needStartMs, waitMs);
    measurements.add(findAnswerSeries(link.shardId), nowMs, 1);
    if (reply.paceMs() > 0) {
      measurements.add(Metric.PACED_REPLIES, nowMs, 1);
    }
    // A source that returns later than it was told to has left the shard in between.
    link.unacknowledgedMs +=
        Math.min(link.silenceStartMs - link.answeredMs, link.intervalMs)
            + nowMs
            - link.silenceStartMs;
    link.silenceStartMs = Long.MAX_VALUE;
    link.returnCount = 0;
    link.needStartMs = Long.MAX_VALUE;
    link.answeredMs = nowMs;
    Acknowledgement acknowledgement = reply.acknowledgement();
    if (acknowledgement == null) {
      link.intervalMs = Math.max(reply.paceMs(), link.intervalMs);
      return;
    }
    measurements.add(Metric.TIMELY_ACKNOWLEDGEMENTS, nowMs, 1);
    if (link.isOffering) {
      countSourceTime(link.unacknowledgedMs, isServer, nowMs);
    }
    link.isOffering = exchange.offer() != null;
    link.unacknowledgedMs = 0;
    link.intervalMs = Math.max(reply.paceMs(), acknowledgement.intervalMs());
    link.returnSpacingMs = acknowledgement.getReturnSpacingMs();
    link.returnCount = acknowledgement.getReturnCount();
    link.returnMs =
        Math.max(nowMs + reply.paceMs(), link.firstSentMs + acknowledgement.intervalMs())
            + acknowledgement.returnDelayMs();
  }

  /** A client that leaves after a short wait, as with a leave notice, has needed nothing. */
  void onClosed(ShardLink link, long nowMs) {
    if (link.needStartMs < nowMs - MAX_WAIT_MS) {
      endUnansweredNeed(link, true, nowMs);
    }
  }

  void countNeed(long startMs, long waitMs) {
    measurements.add(Metric.ANSWER_NEEDS, startMs, 1);
    if (waitMs > MAX_WAIT_MS) {
      measurements.add(Metric.UNANSWERED_NEEDS, startMs, 1);
    }
  }

  private long[] findAnswerSeries(int shardId) {
    return answerSeriesByShardId.computeIfAbsent(
        shardId, (int id) -> measurements.getSeries(ANSWERED_PREFIX + id));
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
