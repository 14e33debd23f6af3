package com.sowatch.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.ranking.ServerState;
import org.junit.jupiter.api.Test;

/** The sum of two shards' views of a server with 1,000 slots. */
class ServerStateTest {
  @Test
  void slotThatTwoShardsShareInTimeCountsOnce() {
    long cells = 0xffffL;

    ServerState sum =
        readState(offerBudget(500, cells)).addShard(readState(offerBudget(499, ~cells)));

    assertThat(sum.slotCount()).isEqualTo(1_000);
  }

  @Test
  void budgetThatTheServerHasTakenFromAnUnreachableShardCountsOnce() {
    ShardFixture unreachable = offerBudget(500, 0);
    unreachable.sources.clear();
    unreachable.advanceTime(60_000);

    ServerState sum = readState(unreachable).addShard(readState(offerBudget(1_000, 0)));

    assertThat(sum.slotCount()).isEqualTo(1_000);
  }

  private static ShardFixture offerBudget(int slotCount, long extraCells) {
    var fixture = new ShardFixture();
    ScriptedClient server = fixture.addServer(0, slotCount);
    server.extraCells = extraCells;
    server.sendHeartbeat();
    return fixture;
  }

  private static ServerState readState(ShardFixture fixture) {
    return fixture.shard.getServerInspector().listServers(null, fixture.nowMs).getFirst();
  }
}
