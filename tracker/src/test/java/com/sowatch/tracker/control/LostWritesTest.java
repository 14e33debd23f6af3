package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.admin.LostWrite;
import com.sowatch.admin.PolicyWrite;
import com.sowatch.core.PeerPolicy;
import com.sowatch.core.ShardPolicy;
import com.sowatch.protocol.io.Json;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(strings = {"false", "true"})
  void forgedWritesTakeALimitedPartOfTheTable(String value) throws Exception {
    var lostWrites = new LostWrites(node.store);
    for (int batch = 0; batch < 40; batch++) {
      String prefix = PolicyLever.SERVER_ONLY_ISPS.formatSubject("x".repeat(900) + batch + "-");
      List<PolicyWrite> writes =
          IntStream.range(0, PolicyWrite.MAX_REPORT_SIZE)
              .mapToObj(index -> new PolicyWrite(prefix + index, value, 1, 0, 0, "forged"))
              .toList();
      lostWrites.reportWrites(writes, policySigner);
    }

    assertThat(
            node.store.getValues("lost-writes/").values().stream().mapToInt(String::length).sum())
        .isLessThan(10_000_000);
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
