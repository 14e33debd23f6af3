package com.sowatch.core.member;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.ViewerCounts;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Usage;
import com.sowatch.protocol.ViewingReport;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ViewerCensusTest {
  private final ViewerCensus census = new ViewerCensus();

  @Test
  void viewerCountsUntilItReportsNoViewingTimeOrIsSilent() {
    recordViewing(1, 7, 0);
    recordViewing(2, 7, 0);
    recordViewing(3, 8, 0);
    recordViewing(1, 7, 20_000);
    assertThat(census.countViewers(20_000)).isEqualTo(new ViewerCounts(3, Map.of(7, 2, 8, 1)));

    census.recordExchange(2, createHeartbeat(List.of()), 21_000);

    assertThat(census.countViewers(ViewerCensus.TIMEOUT_MS))
        .isEqualTo(new ViewerCounts(1, Map.of(7, 1)));
  }

  @Test
  void overflowSuspendsTheCensusUntilItCanHaveHeardEveryViewer() {
    for (int peerId = 0; peerId <= ViewerCensus.MAX_VIEWER_COUNT; peerId++) {
      recordViewing(peerId, 7, 0);
    }
    recordViewing(1, 7, ViewerCensus.TIMEOUT_MS + 1);

    assertThat(census.countViewers(2 * ViewerCensus.TIMEOUT_MS - 1)).isNull();
    assertThat(census.countViewers(2 * ViewerCensus.TIMEOUT_MS))
        .isEqualTo(new ViewerCounts(1, Map.of(7, 1)));
  }

  private void recordViewing(long peerId, int titleId, long nowMs) {
    var report = new ViewingReport(0, titleId, 0, 0, 0, 1, 0, 0, 0, 0, false, 1, 0);
    census.recordExchange(peerId, createHeartbeat(List.of(report)), nowMs);
  }

  private static Exchange createHeartbeat(List<ViewingReport> reports) {
    var usage = new Usage(List.of(), List.of(), 0, 0, 0, List.of(), reports);
    return new Exchange(0, 1, 1, Purpose.HEARTBEAT, Stamp.NONE, 0, null, null, usage, 0);
  }
}
