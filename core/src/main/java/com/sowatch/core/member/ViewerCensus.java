package com.sowatch.core.member;

import com.sowatch.core.ViewerCounts;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.ViewingReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Counts a shard's viewers one by one, while they are too few for an estimate from their rate. */
public final class ViewerCensus {
  /** From this many viewers on, the exchanges of one second give their number within about 10%. */
  static final int MAX_VIEWER_COUNT = 2_000;

  /** The longest interval between a viewer's exchanges, and time for retransmissions. */
  static final int TIMEOUT_MS = 25_000;

  private static final int MAX_TITLE_COUNT = 20;

  private record Viewer(int titleId, long expiryMs) {}

  private final Map<Long, Viewer> viewersByPeerId = new HashMap<>();

  // After an overflow, the census pauses, and then needs one timeout to hear every viewer.
  private long resumptionMs = Long.MIN_VALUE;
  private long completionMs = Long.MIN_VALUE;

  /** A viewer whose buffer is full has no demand, but still reports its viewing time. */
  public void recordExchange(long peerId, Exchange exchange, long nowMs) {
    if (nowMs < resumptionMs) {
      return;
    }
    List<ViewingReport> reports = exchange.usage().viewingReports();
    if (exchange.demand() != null && !exchange.isCopier()) {
      addViewer(peerId, exchange.demand().titleId(), nowMs);
    } else if (!reports.isEmpty() && reports.getLast().viewingMs() > 0) {
      addViewer(peerId, reports.getLast().titleId(), nowMs);
    } else {
      viewersByPeerId.remove(peerId);
    }
  }

  /** Returns null if the shard has, or recently had, too many viewers. */
  public @Nullable ViewerCounts countViewers(long nowMs) {
    viewersByPeerId.values().removeIf(viewer -> viewer.expiryMs() <= nowMs);
    if (nowMs < completionMs) {
      return null;
    }
    Map<Integer, Integer> counts = new HashMap<>();
    viewersByPeerId.values().forEach(viewer -> counts.merge(viewer.titleId(), 1, Integer::sum));
    return new ViewerCounts(
        viewersByPeerId.size(),
        counts.entrySet().stream()
            .sorted(Map.Entry.<Integer, Integer>comparingByValue().reversed())
            .limit(MAX_TITLE_COUNT)
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
  }

  private void addViewer(long peerId, int titleId, long nowMs) {
    viewersByPeerId.put(peerId, new Viewer(titleId, nowMs + TIMEOUT_MS));
    if (viewersByPeerId.size() > MAX_VIEWER_COUNT) {
      viewersByPeerId.clear();
      resumptionMs = nowMs + TIMEOUT_MS;
      completionMs = resumptionMs + TIMEOUT_MS;
    }
  }
}
