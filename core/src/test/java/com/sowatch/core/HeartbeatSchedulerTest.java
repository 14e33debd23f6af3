package com.sowatch.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.assignment.HeartbeatScheduler;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Timing;
import org.junit.jupiter.api.Test;

class HeartbeatSchedulerTest {
  private static final int MAX_NORMAL_INTERVAL_MS =
      HeartbeatScheduler.POLLING_INTERVAL_MS + HeartbeatScheduler.JITTER_MS;

  private final ShardFixture fixture = new ShardFixture();
  private final ScriptedClient viewer = fixture.addViewer(0);

  @Test
  void viewerOfANearPeerIdlesUntilItsRefresh() {
    fixture.addPeer(0, 1, 0, 50);

    int firstIntervalMs = requestIntervalMs(Purpose.JOIN);
    fixture.advanceTime(firstIntervalMs);
    int secondIntervalMs = requestIntervalMs(Purpose.HEARTBEAT);

    assertThat(firstIntervalMs).isGreaterThan(2 * MAX_NORMAL_INTERVAL_MS);
    assertThat(firstIntervalMs + secondIntervalMs).isEqualTo(Timing.REFRESH_MS);
  }

  @Test
  void idleViewerCountsInTheLoad() {
    fixture.addPeer(0, 1, 0, 50);
    int intervalMs = requestIntervalMs(Purpose.JOIN);
    fixture.shard.takeLoad(fixture.nowMs);

    fixture.advanceTime(intervalMs);
    requestIntervalMs(Purpose.HEARTBEAT);

    assertThat(fixture.shard.takeLoad(fixture.nowMs).viewerCount()).isEqualTo(1);
  }

  @Test
  void sourceNeverIdles() {
    fixture.addPeer(0, 1, 0, 50);
    viewer.slotCount = 1;

    assertThat(requestIntervalMs(Purpose.JOIN)).isLessThanOrEqualTo(MAX_NORMAL_INTERVAL_MS);
  }

  @Test
  void viewerOfAServerDoesNotIdle() {
    fixture.addServer(0, 1);

    assertThat(requestIntervalMs(Purpose.JOIN)).isLessThanOrEqualTo(MAX_NORMAL_INTERVAL_MS);
  }

  @Test
  void viewerOfADistantPeerDoesNotIdle() {
    fixture.addPeer(4, 1, 0, 50);

    assertThat(requestIntervalMs(Purpose.JOIN)).isLessThanOrEqualTo(MAX_NORMAL_INTERVAL_MS);
  }

  @Test
  void viewerCloseBehindItsPeerDoesNotIdle() {
    fixture.addPeer(0, 1, 0, 8);

    assertThat(requestIntervalMs(Purpose.JOIN)).isLessThanOrEqualTo(MAX_NORMAL_INTERVAL_MS);
  }

  private int requestIntervalMs(Purpose purpose) {
    int intervalMs = viewer.requestList(purpose, 5).acknowledgement().intervalMs();
    assertThat(viewer.leases).hasSize(1);
    return intervalMs;
  }
}
