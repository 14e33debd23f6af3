package com.sowatch.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.TrackerDirectory;
import java.util.List;
import org.junit.jupiter.api.Test;

class RouteMonitorTest {
  private static final Endpoint OLD = Endpoint.parse("127.0.0.1:1");
  private static final Endpoint NEW = Endpoint.parse("127.0.0.1:2");

  private final TrackerDirectory initial =
      new TrackerDirectory(1, List.of(List.of(OLD), List.of(OLD)));
  private final RouteMonitor monitor = new RouteMonitor(initial);

  @Test
  void unaskedLeaderOutdatesTheRoutesBesideAnAskedFollower() {
    var founded = new TrackerDirectory(1, List.of(List.of(OLD), List.of(NEW, OLD)));
    monitor.recordSend(1, OLD, 0);

    assertThat(monitor.isOutdatedBy(founded, 1_000)).isFalse();
    assertThat(monitor.isOutdatedBy(founded, 60_000)).isTrue();
  }

  @Test
  void onlyASilentShardThatHasMovedOrIsGoneOutdatesTheRoutes() {
    var moved = new TrackerDirectory(2, List.of(List.of(NEW), List.of(NEW)));
    var smaller = new TrackerDirectory(2, List.of(List.of(OLD)));
    var reachable = new TrackerDirectory(2, List.of(List.of(NEW), List.of(OLD, NEW)));
    monitor.recordSend(1, OLD, 0);

    assertThat(monitor.isOutdatedBy(moved, 1_000)).isFalse();
    assertThat(monitor.isOutdatedBy(moved, 60_000)).isTrue();
    assertThat(monitor.isOutdatedBy(smaller, 60_000)).isTrue();
    assertThat(monitor.isOutdatedBy(reachable, 60_000)).isFalse();
    assertThat(monitor.isOutdatedBy(initial, 60_000)).isFalse();

    monitor.recordAcknowledgement(1);
    assertThat(monitor.isOutdatedBy(moved, 60_000)).isFalse();
  }
}
