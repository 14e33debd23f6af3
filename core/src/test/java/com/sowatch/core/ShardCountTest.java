package com.sowatch.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.routing.RoutingTable;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ShardCountTest {
  private final ShardFixture fixture = new ShardFixture();

  @Test
  void leaderWithStaleRoutingTellsServersOfAddedShards() {
    ScriptedClient server = fixture.addServer(0, 10);
    ScriptedClient peer = fixture.addPeer(0, 1, 0, 10);
    assertThat(server.sendHeartbeat().route()).isNull();
    fixture.shard.setRouting(new RoutingTable(ShardFixture.DIRECTORY, Map.of(), null, 3));
    assertThat(fixture.shard.getStatistics().loggedShardCount()).isZero();
    fixture.advanceTime(100);

    fixture.electLeader();

    assertThat(fixture.shard.getStatistics().loggedShardCount()).isEqualTo(3);
    assertThat(server.sendHeartbeat().route().shardCount()).isEqualTo(3);
    assertThat(peer.sendHeartbeat().route()).isNull();
  }
}
