package com.sowatch.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ShardMapRetentionTest {
  @Test
  void idleShardRetainsNoFormerMapVersion() {
    var fixture = new ShardFixture();
    fixture.shard.setPolicy(new ShardPolicy(2, Set.of(), Set.of(), Set.of("isp2"), Set.of()));
    long serverId = fixture.addServer(0, 4).peerId;
    int unmappedGroup = ShardFixture.GROUP_COUNT;
    assertThat(fixture.findSourceId(unmappedGroup, 5)).isEqualTo(serverId);
    var reference = new WeakReference<>(fixture.topology);

    fixture.topology = ShardFixture.createTopology(2);
    fixture.shard.setTopology(fixture.topology);
    System.gc();

    assertThat(reference.get()).isNull();
    assertThat(fixture.findSourceId(0, 5)).isEqualTo(serverId);
  }
}
