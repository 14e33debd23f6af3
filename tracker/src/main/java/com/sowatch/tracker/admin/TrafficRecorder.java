package com.sowatch.tracker.admin;

import com.sowatch.alto.Topology;
import com.sowatch.core.ShardObserver;
import com.sowatch.protocol.Usage;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Adds up what viewers report to this tracker's shards. Thread-safe. */
public final class TrafficRecorder implements ShardObserver {
  final LongAdder peerBytes = new LongAdder();
  final LongAdder serverBytes = new LongAdder();
  final LongAdder directBytes = new LongAdder();
  final LongAdder crossIspBytes = new LongAdder();
  final LongAdder pieceCount = new LongAdder();
  final LongAdder latePieceCount = new LongAdder();
  private volatile Map<Topology, IspMatrix> matrices = new ConcurrentHashMap<>();

  @Override
  public void onDelivery(
      Topology topology, int sourceGroup, int viewerGroup, boolean isServer, long byteCount) {
    (isServer ? serverBytes : peerBytes).add(byteCount);
    IspMatrix matrix = matrices.computeIfAbsent(topology, IspMatrix::new);
    matrix.addBytes(sourceGroup, viewerGroup, byteCount);
    if (!matrix.isSameIsp(sourceGroup, viewerGroup)) {
      crossIspBytes.add(byteCount);
    }
  }

  @Override
  public void onUsage(Usage usage) {
    pieceCount.add(usage.pieceCount());
    latePieceCount.add(usage.latePieceCount());
    directBytes.add(usage.directKibibytes() * 1_024L);
  }

  /** Returns the bytes between ISPs since the previous call, divided by {@code seconds}. */
  Map<String, Map<String, Double>> takeIspRates(double seconds) {
    Map<Topology, IspMatrix> window = matrices;
    matrices = new ConcurrentHashMap<>();
    Map<String, Map<String, Double>> rates = new HashMap<>();
    window.values().forEach(matrix -> matrix.addRatesTo(rates, seconds));
    return rates;
  }
}
