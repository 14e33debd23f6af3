package com.sowatch.tracker.admin;

import com.sowatch.alto.Topology;
import com.sowatch.core.ReceivedReport;
import com.sowatch.core.ShardObserver;
import com.sowatch.core.TopologyCache;
import com.sowatch.protocol.Usage;
import com.sowatch.protocol.ViewingReport;
import com.sowatch.tracker.report.ReportDeduplicator;
import com.sowatch.tracker.report.ViewingCounters;
import com.sowatch.tracker.report.ViewingMetrics;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Adds up what viewers report to this tracker's shards. Thread-safe. */
public final class TrafficRecorder {
  final LongAdder peerBytes = new LongAdder();
  final LongAdder serverBytes = new LongAdder();
  final LongAdder directBytes = new LongAdder();

  /** A part of {@link #directBytes}. */
  final LongAdder originBytes = new LongAdder();

  final LongAdder crossIspBytes = new LongAdder();
  final LongAdder pieceCount = new LongAdder();
  final LongAdder latePieceCount = new LongAdder();
  private final Map<IspNames, IspMatrix> matrices = new ConcurrentHashMap<>();

  final ViewingMetrics viewing;

  public TrafficRecorder(ViewingMetrics viewing) {
    this.viewing = viewing;
  }

  public ShardObserver createObserver(int shardId) {
    ViewingCounters counters = viewing.getCounters(shardId);
    var ispNames = new TopologyCache<>(IspNames::fromTopology);
    return new ShardObserver() {
      @Override
      public void onDelivery(
          Topology topology,
          int sourceGroup,
          int viewerGroup,
          boolean isInCohort,
          int titleId,
          boolean isServer,
          long byteCount) {
        boolean isCrossIsp =
            recordDelivery(
                ispNames.getValue(topology), sourceGroup, viewerGroup, isServer, byteCount);
        counters.addDelivery(
            topology, viewerGroup, isInCohort, titleId, isServer, isCrossIsp, byteCount);
      }

      @Override
      public void onUsage(Usage usage) {
        recordUsage(usage);
      }

      @Override
      public void onViewing(ReceivedReport received) {
        boolean isNew = viewing.getDeduplicator().addReport(received, counters);
        ViewingReport report = received.report();
        if (isNew && report.originKibibytes() > 0) {
          originBytes.add(1_024L * report.originKibibytes());
        }
      }
    };
  }

  public ReportDeduplicator getDeduplicator() {
    return viewing.getDeduplicator();
  }

  /** Returns whether the bytes came from another ISP. */
  private boolean recordDelivery(
      IspNames ispNames, int sourceGroup, int viewerGroup, boolean isServer, long byteCount) {
    (isServer ? serverBytes : peerBytes).add(byteCount);
    IspMatrix matrix = matrices.computeIfAbsent(ispNames, IspMatrix::new);
    matrix.addBytes(sourceGroup, viewerGroup, byteCount);
    boolean isCrossIsp = !matrix.isSameIsp(sourceGroup, viewerGroup);
    if (isCrossIsp) {
      crossIspBytes.add(byteCount);
    }
    return isCrossIsp;
  }

  private void recordUsage(Usage usage) {
    pieceCount.add(usage.pieceCount());
    // Both are rare, and adding 0 would still be an atomic write.
    if (usage.latePieceCount() > 0 || usage.directKibibytes() > 0) {
      latePieceCount.add(usage.latePieceCount());
      directBytes.add(usage.directKibibytes() * 1_024L);
    }
  }

  /** Returns the bytes between ISPs since the previous call, divided by {@code seconds}. */
  Map<String, Map<String, Double>> takeIspRates(double seconds) {
    Map<String, Map<String, Double>> rates = new HashMap<>();
    // A matrix in use is kept, since a new one would look up every group again.
    matrices.values().removeIf(matrix -> !matrix.moveRatesTo(rates, seconds));
    return rates;
  }
}
