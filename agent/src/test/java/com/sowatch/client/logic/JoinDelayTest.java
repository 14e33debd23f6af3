package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JoinDelayTest extends ClusterFixture {
  @Test
  void delayedViewerPlaysFromServersAndSendsNothing() {
    viewer.agent.delayJoin(20_000, cluster.nowMs);
    viewer.play(TITLE, 0);

    assertThat(viewer.fetchPieces(4)).allMatch(Transfer::isDirect);
    assertThat(viewer.sentExchanges).isEmpty();
    assertThat(viewer.latePieceCount).isZero();
  }

  @Test
  void descriptorWithoutDelayEndsTheWait() {
    viewer.agent.delayJoin(60_000, cluster.nowMs);
    viewer.play(TITLE, 0);
    viewer.fetchPieces(2);

    viewer.agent.delayJoin(0, cluster.nowMs);
    cluster.runFor(5_000);

    assertAssignedSource(viewer.fetchPieces(2), server);
  }

  @Test
  void viewerJoinsIfNoNewDescriptorArrives() {
    viewer.agent.delayJoin(5_000, cluster.nowMs);
    viewer.play(TITLE, 0);
    cluster.runFor(13_000);

    assertAssignedSource(viewer.fetchPieces(2), server);
  }

  @Test
  void delayInRenewedDescriptorDoesNotAffectMember() {
    viewer.play(TITLE, 0);
    viewer.fetchPieces(2);

    viewer.agent.delayJoin(60_000, cluster.nowMs);

    assertAssignedSource(viewer.fetchPieces(12), server);
  }
}
