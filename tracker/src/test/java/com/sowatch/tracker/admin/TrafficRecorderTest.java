package com.sowatch.tracker.admin;

import static com.sowatch.tracker.admin.IspMatrix.MAX_ISP_COUNT;
import static com.sowatch.tracker.admin.IspMatrix.OTHER_ISP;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.alto.MapTopology;
import com.sowatch.alto.Topology;
import com.sowatch.core.ReceivedReport;
import com.sowatch.core.ShardObserver;
import com.sowatch.protocol.ViewingReport;
import com.sowatch.tracker.report.ViewingMetrics;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TrafficRecorderTest {
  private final TrafficRecorder recorder = new TrafficRecorder(new ViewingMetrics("test", 1));
  private final ShardObserver observer = recorder.createObserver(0);

  @Test
  void reportThatIsRefusedRepeatedlyAddsItsOriginBytesOnce() {
    var report = new ViewingReport(0, 0, 0, 0, 1, 0, 0, 0, 0, 0, false, 0, 0);
    var received = new ReceivedReport(1, MapTopology.EMPTY, 0, true, report, true);

    recorder.createObserver(0).onViewing(received);
    recorder.createObserver(0).onViewing(received);

    assertThat(recorder.originBytes.sum()).isEqualTo(1_024);
  }

  @Test
  void addsUpMapVersionsByIspName() {
    Topology first = createTopology(1, "a", "a", "b");
    Topology second = createTopology(2, "b", "a");

    recordDelivery(first, 0, 1, false, 10);
    recordDelivery(first, 2, 0, true, 200);
    recordDelivery(second, 0, 1, false, 3_000);

    assertThat(recorder.crossIspBytes.sum()).isEqualTo(3_200);
    assertThat(recorder.takeIspRates(2))
        .isEqualTo(Map.of("a", Map.of("a", 5.0), "b", Map.of("a", 1_600.0)));
    assertThat(recorder.takeIspRates(2)).isEmpty();
  }

  @Test
  void ispsBeyondTheLimitShareOneNameButCountAsDistinct() {
    int ispCount = MAX_ISP_COUNT + 2;
    Topology topology =
        createTopology(
            1, IntStream.range(0, ispCount).mapToObj(i -> "isp" + i).toArray(String[]::new));
    for (int group = 0; group < ispCount; group++) {
      recordDelivery(topology, group, group, false, 1);
    }

    recordDelivery(topology, ispCount - 2, ispCount - 1, false, 10);

    assertThat(recorder.crossIspBytes.sum()).isEqualTo(10);
    assertThat(recorder.takeIspRates(1))
        .hasSize(MAX_ISP_COUNT + 1)
        .containsEntry(OTHER_ISP, Map.of(OTHER_ISP, 12.0));
  }

  @Test
  void retainsNoMapVersion() {
    Topology topology = createTopology(1, "a", "b");
    var reference = new WeakReference<>(topology);
    recordDelivery(topology, 0, 1, false, 10);

    topology = null;
    System.gc();

    assertThat(reference.get()).isNull();
    assertThat(recorder.takeIspRates(1)).isEqualTo(Map.of("a", Map.of("b", 10.0)));
  }

  private void recordDelivery(
      Topology topology, int sourceGroup, int viewerGroup, boolean isServer, long byteCount) {
    observer.onDelivery(topology, sourceGroup, viewerGroup, true, 1, isServer, byteCount);
  }

  private static Topology createTopology(long version, String... ispNames) {
    var builder = MapTopology.createBuilder();
    for (int group = 0; group < ispNames.length; group++) {
      builder.addPid(ispNames[group] + ":metro:group" + group, "10." + group + ".0.0/16");
    }
    return builder.setCosts((_, _) -> 1).build(version);
  }
}
