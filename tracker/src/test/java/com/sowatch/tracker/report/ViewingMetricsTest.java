package com.sowatch.tracker.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.alto.MapTopology;
import com.sowatch.alto.Topology;
import com.sowatch.core.ReceivedReport;
import com.sowatch.protocol.ViewingReport;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class ViewingMetricsTest {
  private static final Topology MAP =
      MapTopology.createBuilder().addPid("a:metro:1", "10.0.0.0/16").setCosts((_, _) -> 1).build(1);

  private final ViewingMetrics metrics = new ViewingMetrics("test", 1);

  @Test
  void busyTitleTakesTheRowOfAnIdleOneAndStartsAtZero() {
    for (int titleId = 0; titleId < 2 * ViewingRows.MAX_TITLE_COUNT; titleId++) {
      addPeerKibibytes(titleId % 3, titleId, 10);
    }
    addPeerKibibytes(0, 5_000, 1_000);
    assertThat(readPeerKibibytes())
        .hasSize(ViewingRows.MAX_TITLE_COUNT + 1)
        .containsEntry(ViewingRows.OTHER, 2_000.0);

    metrics.chooseTitles();
    addPeerKibibytes(0, 5_000, 7);
    addPeerKibibytes(1, 5_000, 1);

    assertThat(readPeerKibibytes())
        .hasSize(ViewingRows.MAX_TITLE_COUNT + 1)
        .containsEntry("5000", 8.0)
        .containsEntry(ViewingRows.OTHER, 2_000.0);
  }

  @Test
  void leaseBytesAlsoHaveTheMeasuresOfEarlierReleases() {
    metrics.getCounters(0).addDelivery(MAP, 0, true, -1, true, true, 100);
    metrics.getCounters(0).addDelivery(MAP, 0, true, -1, false, false, 20);

    assertThat(((CounterSnapshot) metrics.createSnapshots(1).getFirst()).getDataPoints())
        .extracting(point -> point.getLabels().get("measure") + "=" + point.getValue())
        .contains("assigned_bytes=120.0", "cross_isp_bytes=100.0");
  }

  private void addPeerKibibytes(int shardId, int titleId, int kibibytes) {
    metrics
        .getCounters(shardId)
        .addReport(
            new ReceivedReport(
                0,
                MAP,
                0,
                true,
                new ViewingReport(0, titleId, kibibytes, 0, 0, 0, 0, 0, 0, 0, false, 1, 0),
                false),
            false);
  }

  private Map<String, Double> readPeerKibibytes() {
    return ((CounterSnapshot) metrics.createSnapshots(1).get(1))
        .getDataPoints().stream()
            .collect(
                Collectors.toMap(
                    point -> point.getLabels().get("title"), point -> point.getValue() / 1_024));
  }
}
