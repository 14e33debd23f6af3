package com.sowatch.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.launcher.PortBlock;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.TrackerDirectory;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HostMeshTest {
  private static final byte[] RUN_TAG = {1, 2, 3};

  @ParameterizedTest
  @ValueSource(ints = {-200, 200})
  void clockBeyondToleranceVoidsTheRun(int offsetMs) throws Exception {
    RunClock clock = RunClock.startAt(Instant.now().plusSeconds(60));
    var otherClock = new RunClock(clock.startNs() + offsetMs * 1_000_000L);
    try (PortBlock ports = PortBlock.reserve()) {
      List<Endpoint> hosts = List.of(ports.getAddress(0), ports.getAddress(1));
      try (var mesh = new HostMesh(hosts, 0, RUN_TAG, clock);
          var otherMesh = new HostMesh(hosts, 1, RUN_TAG, otherClock)) {
        mesh.start(createRouter(0));
        otherMesh.start(createRouter(1));

        await().atMost(Duration.ofSeconds(60)).until(() -> mesh.findClockSkew(50) != null);

        assertThat(mesh.findClockSkew(50)).contains("hosts 0 and 1", "--clock-tolerance is 50");
        assertThat(mesh.findClockSkew(200)).isNull();
      }
    }
  }

  @Test
  void delayIsNoSkewButLaterDriftIs() {
    var skew = new ClockSkew();
    skew.recordProbe(1, 1_000, 1_001, 3_000);
    skew.recordProbe(1, 4_000, 5_999, 6_000);
    assertThat(skew.findExcess(0, 0)).isNull();

    skew.recordProbe(2, 7_000, 7_053, 7_002);
    assertThat(skew.findExcess(0, 50)).contains("hosts 0 and 2 were at least 51 ms apart");
  }

  private static TransferRouter createRouter(int hostIndex) {
    var directory = new TrackerDirectory(1, List.of(List.of(Endpoint.fromIpv4(1, 1))));
    return new TransferRouter(hostIndex, 2, 1, new RunState(directory));
  }
}
