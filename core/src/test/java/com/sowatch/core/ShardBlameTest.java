package com.sowatch.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.ranking.Explanation;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Reply;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Failure reports from clients that do not tell their own link from the source's. */
class ShardBlameTest {
  private final ShardFixture fixture = new ShardFixture();
  private final long peerId = fixture.addPeer(0, 9, 0, 50).peerId;
  private final long serverId = fixture.addServer(0, 9).peerId;

  @Test
  void viewersThatFindEverySourceSlowChangeNoRanking() {
    List<Explanation.Candidate> ranking = explainRanking();

    runTwoViewers(viewer -> {
      viewer.reportFailure(peerId, FailureKind.SLOW, 5);
      viewer.reportFailure(serverId, FailureKind.SLOW, 5);
      viewer.reportDelivery(0, 6);
      viewer.reportFailure(serverId, FailureKind.SLOW, 6);
      viewer.reportDelivery(0, 7);
    });

    assertThat(explainRanking()).isEqualTo(ranking);
  }

  @Test
  void latePiecesFromAnotherSourceConfirmNothing() {
    runTwoViewers(viewer -> {
      viewer.reportFailure(peerId, FailureKind.SLOW, 5);
      viewer.reportDelivery(1, 6);
    });

    assertThat(fixture.findSourceId(0, 5)).isEqualTo(peerId);
  }

  @Test
  void timelyPieceFromAnotherSourceConfirmsASlowPeer() {
    runTwoViewers(viewer -> {
      viewer.reportFailure(peerId, FailureKind.SLOW, 5);
      viewer.reportDelivery(1, 6);
      viewer.reportDelivery(0, 7);
    });

    assertThat(fixture.findSourceId(0, 5)).isEqualTo(serverId);
  }

  @Test
  void viewersThatReachNoPeerAccuseOnlyTheFirstTwo() {
    IntStream.range(1, 5).forEach(group -> fixture.addPeer(group, 9, 0, 50 * group));

    List<ScriptedClient> viewers = List.of(fixture.addViewer(0), fixture.addViewer(0));
    long[] sourceIds = {peerId, peerId};
    viewers.forEach(viewer -> viewer.requestList(Purpose.JOIN, 5));
    for (int round = 0; round < 10; round++) {
      for (int i = 0; i < 2; i++) {
        if (sourceIds[i] != serverId) {
          fixture.sources.forEach(ScriptedClient::sendHeartbeat);
          Reply reply = viewers.get(i).reportFailure(sourceIds[i], FailureKind.UNREACHABLE, 5);
          sourceIds[i] = ScriptedClient.getSourceIds(reply).getFirst();
        }
      }
    }
    fixture.advanceTime(2_000);

    assertThat(sourceIds).containsOnly(serverId);
    assertThat(explainRanking()).filteredOn(source -> !source.isServer()).hasSize(3);
  }

  private void runTwoViewers(Consumer<ScriptedClient> script) {
    for (int i = 0; i < 2; i++) {
      ScriptedClient viewer = fixture.addViewer(0);
      assertThat(ScriptedClient.getSourceIds(viewer.requestList(Purpose.JOIN, 5)))
          .containsExactly(peerId);
      script.accept(viewer);
      viewer.leases = List.of();
      viewer.sendHeartbeat();
    }
  }

  private List<Explanation.Candidate> explainRanking() {
    return fixture
        .shard
        .explain(Endpoint.parse("10.0.9.9:0"), ShardFixture.TITLE, 5, fixture.nowMs)
        .candidates();
  }
}
