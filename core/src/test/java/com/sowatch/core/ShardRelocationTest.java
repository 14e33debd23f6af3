package com.sowatch.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.alto.MapTopology;
import com.sowatch.alto.Topology;
import org.junit.jupiter.api.Test;

/** Holders are indexed under one map and ranked under the next. */
class ShardRelocationTest {
  private final ShardFixture fixture = new ShardFixture();

  /** Two ISPs remain, with other group indexes. The addresses of group 5 join those of group 0. */
  private static Topology createMergedTopology() {
    return MapTopology.createBuilder()
        .addPid("a:far", "10.1.0.0/16")
        .addPid("b:near", "10.0.0.0/16", "10.5.0.0/16")
        .setCosts((source, viewer) -> source == viewer ? 1 : 50)
        .build(2);
  }

  @Test
  void holderIsScoredAtItsNewGroupBeforeItsNextHeartbeat() {
    fixture.addPeer(1, 8, 0, 10);
    long movedId = fixture.addPeer(5, 8, 0, 10).peerId;
    assertThat(fixture.findSourceId(0, 0)).isNotEqualTo(movedId);

    fixture.shard.setTopology(createMergedTopology());

    assertThat(fixture.findSourceId(0, 0)).isEqualTo(movedId);
  }

  @Test
  void holderInALargeSwarmIsFoundNearItsNewGroupAfterOneHeartbeat() {
    for (int i = 0; i < 1_000; i++) {
      fixture.addPeer(1 + i % 4, 1, 0, 10);
    }
    long movedId = fixture.addPeer(5, 8, 0, 10).peerId;

    fixture.shard.setTopology(createMergedTopology());
    fixture.advanceTime(2_000);

    for (int i = 0; i < 8; i++) {
      assertThat(fixture.findSourceId(0, 0)).isEqualTo(movedId);
    }
  }
}
