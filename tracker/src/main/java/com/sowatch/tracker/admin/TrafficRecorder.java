package com.sowatch.tracker.admin;

import com.sowatch.alto.Topology;
import com.sowatch.core.ShardObserver;
import com.sowatch.protocol.Usage;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** Adds up what viewers report to this tracker's shards. Thread-safe. */
public final class TrafficRecorder implements ShardObserver {
  /** Bounds the matrix for maps that name very many ISPs. */
  private static final int MAX_ISP_COUNT = 128;

  private static final String OTHER_ISP = "(other)";

  final LongAdder peerBytes = new LongAdder();
  final LongAdder serverBytes = new LongAdder();
  final LongAdder directBytes = new LongAdder();
  final LongAdder crossIspBytes = new LongAdder();
  final LongAdder pieceCount = new LongAdder();
  final LongAdder latePieceCount = new LongAdder();
  private volatile Map<String, Map<String, LongAdder>> ispBytes = new ConcurrentHashMap<>();

  @Override
  public void onDelivery(
      Topology topology, int sourceGroup, int viewerGroup, boolean isServer, long byteCount) {
    String sourceIsp = topology.getIspName(sourceGroup);
    String viewerIsp = topology.getIspName(viewerGroup);
    (isServer ? serverBytes : peerBytes).add(byteCount);
    if (!sourceIsp.equals(viewerIsp)) {
      crossIspBytes.add(byteCount);
    }
    getOrAdd(getOrAdd(ispBytes, sourceIsp, ConcurrentHashMap::new), viewerIsp, LongAdder::new)
        .add(byteCount);
  }

  @Override
  public void onUsage(Usage usage) {
    pieceCount.add(usage.pieceCount());
    latePieceCount.add(usage.latePieceCount());
    directBytes.add(usage.directKibibytes() * 1_024L);
  }

  /** Returns the bytes between ISPs since the previous call, divided by {@code seconds}. */
  Map<String, Map<String, Double>> takeIspRates(double seconds) {
    Map<String, Map<String, LongAdder>> window = ispBytes;
    ispBytes = new ConcurrentHashMap<>();
    Map<String, Map<String, Double>> rates = new HashMap<>();
    window.forEach((sourceIsp, row) -> {
      Map<String, Double> rowRates = new HashMap<>();
      row.forEach((viewerIsp, bytes) -> rowRates.put(viewerIsp, bytes.sum() / seconds));
      rates.put(sourceIsp, rowRates);
    });
    return rates;
  }

  private static <T> T getOrAdd(Map<String, T> byIsp, String isp, Supplier<T> factory) {
    T value = byIsp.get(isp);
    return value != null
        ? value
        : byIsp.computeIfAbsent(byIsp.size() < MAX_ISP_COUNT ? isp : OTHER_ISP, _ -> factory.get());
  }
}
