package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.PeerPolicy;
import com.sowatch.core.ShardPolicy;
import org.junit.jupiter.api.Test;

class RelayedPolicyTest {
  private static final ShardPolicy STORED = ShardPolicy.DEFAULT;
  private static final ShardPolicy PEERS_OFF = STORED.withPeers(new PeerPolicy(false, 100));
  private static final long CUT_OFF_AGE_MS = Long.MAX_VALUE;

  private final RelayedPolicy relayed = new RelayedPolicy();

  @Test
  void latestVersionAppliesUntilTheCopyHasIt() {
    relayed.acceptVersion(new RelayedPolicy.Version(9L, PEERS_OFF));
    relayed.acceptVersion(new RelayedPolicy.Version(8L, STORED));

    assertThat(relayed.selectPolicy(7, CUT_OFF_AGE_MS, STORED)).isEqualTo(PEERS_OFF);
    assertThat(relayed.selectPolicy(9, CUT_OFF_AGE_MS, STORED)).isEqualTo(STORED);
  }

  @Test
  void laterConfirmationEndsItAtALowerRevision() throws InterruptedException {
    relayed.acceptVersion(new RelayedPolicy.Version(9L, PEERS_OFF));
    Thread.sleep(2);

    assertThat(relayed.selectPolicy(7, 0, STORED)).isEqualTo(STORED);
  }
}
