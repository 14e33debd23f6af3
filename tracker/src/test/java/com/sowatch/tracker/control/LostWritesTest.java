package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.admin.LostWrite;
import com.sowatch.admin.PolicyWrite;
import com.sowatch.core.PeerPolicy;
import com.sowatch.core.ShardPolicy;
import com.sowatch.protocol.io.Json;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LostWritesTest extends DivergenceFixture {
  private final PolicySigner policySigner = new PolicySigner(signer, "cluster");

  /** The check for a cold start cannot read the mock's layout. */
  @BeforeEach
  void removeLayout() throws InterruptedException {
    group.writeValue(ControlPlane.LAYOUT_KEY, null);
    node.store.confirmCopy();
  }

  @Test
  void discardKeepsAWriteThatHasNoRecord() throws Exception {
    var forged = new PolicyWrite(PolicyLever.PEERS.field, "false", 1, 0, 0, "forged");
    var lostWrites = new LostWrites(node.store);
    assertThat(lostWrites.reportWrites(List.of(forged), policySigner)).containsExactly(forged);
    String policy = Json.toText(ShardPolicy.DEFAULT.withPeers(new PeerPolicy(false, 100)));
    group.writeValue(ControlPlane.POLICY_KEY, policy);

    lostWrites.resolveWrites(node.createGuard(), false);

    assertThat(node.store.getValue(ControlPlane.POLICY_KEY)).isEqualTo(policy);
    assertThat(lostWrites.reportWrites(List.of(forged), policySigner)).isEmpty();
  }

  @Test
  void lostWriteFromAFastClockReplacesNoWriteSinceTheStart() throws Exception {
    String subject = PolicyLever.ROLLOUT.field;
    node.store.getColdStartDetector().checkStart(node.store);
    new PolicyLog(node.store).writeValue(node.createGuard(), subject, "50");
    long version = System.currentTimeMillis() + 3_600_000;
    PolicyWrite lost = policySigner.signWrite(new PolicyWrite(subject, "10", version, 0, 0, ""));
    var lostWrites = new LostWrites(node.store);

    lostWrites.reportWrites(List.of(lost), policySigner);
    lostWrites.resolveWrites(node.createGuard(), true);

    assertThat(lostWrites.listWrites())
        .containsExactly(
            new LostWrite("sowatch policy rollout 10", LostWrite.Kind.CONFLICT, false));
    assertThat(node.store.getValue(ControlPlane.POLICY_KEY)).contains("\"rollout_percent\":50");
  }
}
