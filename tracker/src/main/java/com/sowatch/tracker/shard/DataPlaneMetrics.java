package com.sowatch.tracker.shard;

import com.sowatch.core.runtime.RuntimeObserver;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.source.net.EnumCounters;
import com.sowatch.source.net.RejectionLog;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** What the data plane has done since it started. Every count only grows. Thread-safe. */
public final class DataPlaneMetrics {
  /** The inclusive upper bounds of the latency buckets; one more bucket has no bound. */
  public static final List<Integer> LATENCY_BOUNDS_MS =
      List.of(1, 2, 5, 10, 20, 50, 100, 200, 500, 1_000, 3_000);

  /** Why a datagram was lost at this tracker. */
  public enum DropCause {
    /** The kernel dropped a request, because the receive buffer was full. */
    RECEIVE_BUFFER_FULL,
    /** A request was discarded, because the serving thread did not reach it in time. */
    SATURATED,
    /** A reply did not fit in the send queue. */
    SEND_QUEUE_FULL,
    /** A reply's batch committed too late, or its leadership ended first. */
    UNCOMMITTED,
    /** A reply exceeded the amplification limit. */
    OVERSIZED,
    /** A signal was not between the ends of a lease of this leader, or exceeded its rate. */
    UNROUTED_SIGNAL
  }

  final EnumCounters<Purpose> exchanges = new EnumCounters<>(Purpose.class);
  final EnumCounters<DropCause> drops = new EnumCounters<>(DropCause.class);
  private final EnumCounters<RefusalReason> refusals = new EnumCounters<>(RefusalReason.class);
  private final RejectionLog rejections = new RejectionLog();
  private final List<LongAdder> busyCounters = new CopyOnWriteArrayList<>();
  final LongAdder noticeCount = new LongAdder();
  final LongAdder probeCount = new LongAdder();
  private final LongAdder listCount = new LongAdder();
  private final LongAdder pacedCount = new LongAdder();
  private final LongAdder latencySumMs = new LongAdder();
  private final AtomicLongArray latencyCounts = new AtomicLongArray(LATENCY_BOUNDS_MS.size() + 1);

  /** Counts authorized exchanges, admitted or not. */
  public long getExchangeCount(Purpose purpose) {
    return exchanges.getCount(purpose);
  }

  public long getRefusalCount(RefusalReason reason) {
    return refusals.getCount(reason);
  }

  /** Returns the counts of malformed, forged, expired and wrong-role requests. */
  public RejectionLog getRejections() {
    return rejections;
  }

  public long getDropCount(DropCause cause) {
    return drops.getCount(cause);
  }

  /** Counts the replies that told their client to wait. */
  public long getPacedCount() {
    return pacedCount.sum();
  }

  public long getNoticeCount() {
    return noticeCount.sum();
  }

  public long getProbeCount() {
    return probeCount.sum();
  }

  public long getListCount() {
    return listCount.sum();
  }

  /**
   * Returns the replies in each bucket, not cumulated, by the time from their batch's first
   * decision to its sending. The wait in the receive buffer is not included.
   */
  public long[] getLatencyCounts() {
    return IntStream.range(0, latencyCounts.length()).mapToLong(latencyCounts::get).toArray();
  }

  public long getLatencySumMs() {
    return latencySumMs.sum();
  }

  /** Returns, by serving thread, the time in which it had work, running or not. */
  public long[] getBusyMs() {
    return busyCounters.stream().mapToLong(LongAdder::sum).toArray();
  }

  /** Returns the observer of the next serving thread. */
  RuntimeObserver addThread() {
    var busyMs = new LongAdder();
    busyCounters.add(busyMs);
    return new RuntimeObserver() {
      @Override
      public void onBusy(int durationMs) {
        busyMs.add(durationMs);
      }

      @Override
      public void onDatagramDiscarded() {
        drops.incrementCount(DropCause.SATURATED);
      }

      @Override
      public void onRepliesSent(int replyCount, long latencyMs) {
        recordBatch(replyCount, latencyMs);
      }

      @Override
      public void onRepliesDiscarded(int replyCount) {
        drops.addCount(DropCause.UNCOMMITTED, replyCount);
      }
    };
  }

  void recordReply(Reply reply) {
    if (reply.refusal() != null) {
      refusals.incrementCount(reply.refusal().reason());
    }
    if (reply.paceMs() > 0) {
      pacedCount.increment();
    }
    if (reply.list() != null) {
      listCount.increment();
    }
  }

  private void recordBatch(int replyCount, long latencyMs) {
    int bucket = 0;
    while (bucket < LATENCY_BOUNDS_MS.size() && latencyMs > LATENCY_BOUNDS_MS.get(bucket)) {
      bucket++;
    }
    latencyCounts.addAndGet(bucket, replyCount);
    latencySumMs.add(replyCount * latencyMs);
  }
}
