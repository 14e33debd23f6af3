package com.sowatch.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Purpose;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardLongTermTest {
  private static final long DAY_MS = 86_400_000;

  private final ShardFixture fixture = new ShardFixture();

  @Test
  void sourcesAreListedAndUnlistedAfterMonthsOfOneTerm() {
    fixture.nowMs += 60 * DAY_MS;
    fixture.advanceTime(15_000);
    ScriptedClient peer = fixture.addPeer(0, 2, 0, 50);
    assertThat(fixture.findSourceId(0, 5)).isEqualTo(peer.peerId);

    fixture.sources.clear();
    fixture.advanceTime(20_000);

    assertThat(fixture.findSourceId(0, 5)).isZero();
  }

  @Test
  void timerOfAReleasedLeaseLeavesTheNextLeaseOfItsIndexAlone() {
    fixture.addPeer(0, 1, 0, 50);
    for (int round = 0; round < 10; round++) {
      ScriptedClient viewer = fixture.addViewer(0);
      assertThat(viewer.requestList(Purpose.JOIN, 5).list()).isNotNull();
      fixture.advanceTime(4_000);
      viewer.leases = List.of();
      viewer.sendHeartbeat();
    }

    fixture.advanceTime(40_000);

    assertThat(fixture.shard.getStatistics().leaseCount()).isZero();
    assertThat(fixture.findSourceId(0, 5)).isNotZero();
    assertThat(fixture.findSourceId(0, 5)).isZero();
  }
}
