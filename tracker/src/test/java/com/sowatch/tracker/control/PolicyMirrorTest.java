package com.sowatch.tracker.control;

import static com.sowatch.admin.TitleRecord.State.AVAILABLE;
import static com.sowatch.admin.TitleRecord.State.WITHDRAWN;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.admin.TitleRecord;
import com.sowatch.core.ShardPolicy;
import com.sowatch.core.Traversal;
import com.sowatch.protocol.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

/** Writes through trackers of release 0.1 and of this release, as during a rolling upgrade. */
class PolicyMirrorTest {
  @TempDir Path directory;
  private MockControlGroup group;
  private MockControlGroup.Node node;

  @BeforeEach
  void startGroup() throws IOException {
    group = new MockControlGroup(directory);
    node = group.addNode();
  }

  @AfterEach
  void stopGroup() throws IOException {
    group.close();
  }

  @Test
  void earlierReleaseWithdrawsATitleThatHasARecord() throws Exception {
    node.publishTitle("film", 1);
    node.changeState("film", WITHDRAWN);
    node.changeState("film", AVAILABLE);
    node.publishTitle("film", 2);

    writeEarlierPolicy(Set.of(1));
    adoptEarlierRelease();

    assertThat(node.readStates("film")).containsExactly(WITHDRAWN, WITHDRAWN);
  }

  @Test
  void earlierReleaseSeesAndUndoesAWithdrawal() throws Exception {
    node.publishTitle("film", 1);
    node.changeState("film", WITHDRAWN);
    assertThat(readPolicy().withdrawnTitleIds()).containsExactly(0);

    writeEarlierPolicy(Set.of());
    adoptEarlierRelease();

    assertThat(node.readStates("film")).containsExactly(AVAILABLE);
  }

  @Test
  void undoFollowsAWithdrawalThatWasNotAdoptedYet() throws Exception {
    node.publishTitle("film", 1);
    node.changeState("film", WITHDRAWN);
    node.changeState("film", AVAILABLE);
    writeEarlierPolicy(Set.of(0));

    node.changeState("film", AVAILABLE);
    adoptEarlierRelease();

    assertThat(node.readStates("film")).containsExactly(AVAILABLE);
    assertThat(readPolicy().withdrawnTitleIds()).isEmpty();
  }

  @Test
  void settingsSurviveAWriteThatDropsThem() throws Exception {
    node.catalogue.updatePolicy(
        node.createGuard(),
        "settings",
        policy -> policy.withTraversal(Traversal.OFF).withCopyBudgetPercent(25));

    writeEarlierPolicy(Set.of());
    adoptEarlierRelease();

    assertThat(readPolicy().traversal()).isEqualTo(Traversal.OFF);
    assertThat(readPolicy().copyBudgetPercent()).isEqualTo(25);
    assertThat(readPolicy().serverPrice()).isEqualTo(3);
  }

  @Test
  void withdrawalThatIsOnlyARecordIsListedInThePolicy() throws Exception {
    var record = new TitleRecord(node.publishTitle("film", 1), WITHDRAWN, 0, 5);
    group.writeValue(CatalogueIndex.RECORD_PREFIX + 0, Json.toText(record));
    node.store.confirmCopy();

    node.catalogue.mirrorWithdrawals();

    assertThat(readPolicy().withdrawnTitleIds()).containsExactly(0);
    assertThat(node.catalogue.findRecord(0)).isEqualTo(record);
  }

  @Test
  void abandonedRequestsDoNotReverseWritesOfEarlierReleases() throws Exception {
    var record = new TitleRecord(node.publishTitle("film", 1), WITHDRAWN, 0, 5);
    WriteGuard undo = node.createGuard();
    group.writeValue(CatalogueIndex.RECORD_PREFIX + 0, Json.toText(record));
    GuardedWriteTest.assertConflict(
        () -> node.catalogue.changeState(undo, "film", AVAILABLE), true);

    WriteGuard reset = node.createGuard();
    writeEarlierPolicy(Set.of());
    adoptEarlierRelease();
    GuardedWriteTest.assertConflict(
        () -> node.catalogue.updatePolicy(reset, "price", _ -> ShardPolicy.DEFAULT), true);
  }

  private void adoptEarlierRelease() throws InterruptedException {
    node.store.confirmCopy();
    node.catalogue.adoptEarlierRelease();
  }

  private ShardPolicy readPolicy() {
    return PolicyMirror.parsePolicy(group.table.getEntry(ControlPlane.POLICY_KEY).value());
  }

  private void writeEarlierPolicy(Set<Integer> withdrawnIds) {
    ObjectNode tree = Json.MAPPER.valueToTree(readPolicy().withWithdrawnTitleIds(withdrawnIds));
    tree.put("server_price", 3).remove(List.of("traversal", "copy_budget_percent"));
    group.writeValue(ControlPlane.POLICY_KEY, tree.toString());
  }
}
