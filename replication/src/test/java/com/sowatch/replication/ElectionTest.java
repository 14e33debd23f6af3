package com.sowatch.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ElectionTest extends ClusterFixture {
  @Test
  void survivorsKeepTheirTermThroughBriefSilence() throws Exception {
    cluster.startNodes(1, 2, 3);
    cluster.commitEntries(10);
    cluster.waitForConvergence(1, 2, 3);
    cluster.moveLeadership(1);
    cluster.stopNodes(3);
    cluster.commitEntries(10);
    long term = cluster.waitForLeader().state().getLeaderTerm();

    cluster.blockTraffic(1, 2);
    Thread.sleep(TestCluster.ELECTION_TIMEOUT.multipliedBy(5).dividedBy(2));
    cluster.unblockTraffic();

    cluster.commitEntries(10);
    assertThat(cluster.waitForLeader().state().getLeaderTerm()).isEqualTo(term);
  }
}
