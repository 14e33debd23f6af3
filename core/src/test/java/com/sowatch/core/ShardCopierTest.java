package com.sowatch.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.CacheAdvice;
import com.sowatch.protocol.Cadence;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.Reply;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ShardCopierTest {
  private final ShardFixture fixture = new ShardFixture();

  @BeforeEach
  void enableCopies() {
    fixture.shard.setPolicy(ShardPolicy.DEFAULT.withCopyBudgetPercent(25));
  }

  @Test
  void copyMayReuseALeaseForSkippedPieces() {
    fixture.addServer(4, 9);
    long peerId = fixture.addPeer(0, 8, 30, 200).peerId;
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.cadence = new Cadence(2_000_000, 4_000, 4_000, 200, 50, 100, 600);
    assertThat(viewer.requestList(Purpose.REFRESH, 0).list().assignments())
        .anyMatch(assignment -> assignment.skippedPieceCount() > 0);
    viewer.reportDelivery(0, 0);

    Reply reply = sendAsCopier(viewer, viewer.buildDemand(100, 1, 1));

    assertThat(reply.list().assignments())
        .singleElement()
        .returns(peerId, Assignment::sourceId)
        .returns(0, Assignment::skippedPieceCount);
  }

  @Test
  void copierWithAnOrderMayTurnToHttps() {
    fixture.addServer(4, 9);
    ScriptedClient holder = fixture.addPeer(0, 1, 0, 64);
    ScriptedClient copier = fixture.addViewer(0);
    holder.setReachability(Reachability.INDEPENDENT_MAPPING);
    copier.setReachability(Reachability.INDEPENDENT_MAPPING);
    copier.slotCount = 1;
    copier.reportHoldings(new Holding(ShardFixture.TITLE + 1, RangeSet.of(0, 64)));
    CacheAdvice advice = null;
    for (int second = 0; second < 120 && (advice == null || advice.copyOrder() == null); second++) {
      fixture.advanceTime(1_000);
      holder.requestList(Purpose.REFRESH, 0);
      holder.reportDelivery(0, 0);
      advice = sendAsCopier(copier, null).cacheAdvice();
    }
    assertThat(advice.copyOrder()).isNotNull();

    copier.turnToHttps();

    assertThat(sendAsCopier(copier, copier.buildDemand(0, 1, 1)).acknowledgement()).isNotNull();
  }

  private static Reply sendAsCopier(ScriptedClient client, @Nullable Demand demand) {
    return client.send(client.buildExchange(Purpose.HEARTBEAT, demand).withCacheRole(null, true));
  }
}
