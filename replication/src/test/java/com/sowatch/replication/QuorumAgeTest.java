package com.sowatch.replication;

import static com.sowatch.replication.TestCluster.WAIT_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class QuorumAgeTest extends ClusterFixture {
  @Test
  void quorumAgeOfALeaderRisesOnceItIsCutOff() throws Exception {
    cluster.startNodes(1, 2, 3);
    cluster.moveLeadership(1);
    cluster.commitEntries(1);
    Replica leader = cluster.getNode(1).replica();
    assertThat(leader.getQuorumAgeMs()).isLessThan(WAIT_TIMEOUT.toMillis());

    cluster.blockTraffic(1, 2);
    cluster.blockTraffic(1, 3);
    long cutNs = System.nanoTime();
    Thread.sleep(100);

    long elapsedMs = Duration.ofNanos(System.nanoTime() - cutNs).toMillis();
    assertThat(leader.getQuorumAgeMs()).isGreaterThanOrEqualTo(elapsedMs - 1);
  }
}
