package com.sowatch.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import org.junit.jupiter.api.Test;

class RefusedJoinTest {
  private final ShardFixture fixture = new ShardFixture();

  @Test
  void eachRefusedJoinCountsAsAViewerForItsRetryTime() {
    fixture.shard.takeLoad(fixture.nowMs);
    recordRefusal(Purpose.JOIN, RefusalReason.OVERLOADED);
    recordRefusal(Purpose.HEARTBEAT, RefusalReason.OVERLOADED);
    recordRefusal(Purpose.JOIN, RefusalReason.RATE_LIMITED);

    assertThat(fixture.shard.takeLoad(fixture.nowMs + 1_000).titles())
        .singleElement()
        .satisfies(title -> assertThat(title.viewerCount()).isZero())
        .satisfies(title -> assertThat(title.refusedCount()).isEqualTo(4));
  }

  private void recordRefusal(Purpose purpose, RefusalReason reason) {
    ScriptedClient viewer = fixture.addViewer(0);
    fixture.shard.recordRefusal(
        viewer.sender,
        viewer.buildExchange(purpose, viewer.buildDemand(0, 1, 1)),
        new Refusal(reason, 4_000),
        fixture.nowMs);
  }
}
