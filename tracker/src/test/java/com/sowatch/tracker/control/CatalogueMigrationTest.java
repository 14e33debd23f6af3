package com.sowatch.tracker.control;

import static com.sowatch.admin.TitleRecord.State.AVAILABLE;
import static com.sowatch.admin.TitleRecord.State.DELETED;
import static com.sowatch.admin.TitleRecord.State.WITHDRAWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.admin.DivergedTitle;
import com.sowatch.admin.DivergenceSelection;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRecord;
import com.sowatch.core.ShardPolicy;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.auth.DocumentSigner;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.io.Json;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tables and followers' records of earlier releases, which have no write ids. */
class CatalogueMigrationTest {
  @TempDir Path directory;
  private final DocumentSigner signer = new DocumentSigner(KeyRing.generate(), "catalogue");
  private final ModelFollower server = new ModelFollower("server-1", signer);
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
  void withdrawalsInThePolicyBindBeforeAndAfterTheMigration() throws Exception {
    writeRecord(createRecord("film", 0, AVAILABLE, 0));
    writeRecord(createRecord("undone", 1, AVAILABLE, 500));
    assertThat(node.readStates("film")).containsExactly(AVAILABLE);
    ShardPolicy policy = ShardPolicy.DEFAULT.withCopyBudgetPercent(7);
    group.writeValue(
        ControlPlane.POLICY_KEY, Json.toText(policy.withWithdrawnTitleIds(Set.of(0, 1))));
    group.writeValue("titles/publication/0", "{}");
    assertThat(node.readStates("film")).containsExactly(WITHDRAWN);
    List<TitleRecord> records = node.catalogue.listRecords();

    node.store.getFeatureVersion().completeUpgrade();

    assertThat(node.catalogue.listRecords()).isEqualTo(records);
    assertThat(node.catalogue.getUnavailableIds()).containsExactly(0);
    assertThat(Json.MAPPER.readValue(node.store.getValue("policy"), ShardPolicy.class))
        .isEqualTo(policy);
    assertThat(node.store.getValues("titles/publication/")).isEmpty();
  }

  @Test
  void catalogueIsNeitherWrittenNorPolledUntilEveryMemberIsUpgraded() throws Exception {
    List<TrackerNode> members = Stream.of(1, 2, 3).map(CatalogueMigrationTest::createNode).toList();
    group.writeValue(ControlPlane.LAYOUT_KEY, Json.toText(Layout.foundCluster(members, 1)));
    group.writeValue(FeatureVersion.KEY, null);
    group.outdatedNodeIds.add(3);

    assertThatThrownBy(() -> node.publishTitle("film", 1)).hasMessageContaining("nodes [3]");
    assertThatThrownBy(() -> server.pollNode(node)).hasMessageContaining("nodes [3]");
    assertThat(CatalogueMigration.isComplete(node.store)).isFalse();
    group.outdatedNodeIds.clear();
    node.publishTitle("film", 1);
    group.outdatedNodeIds.add(2); // A later outage pauses nothing.
    node.publishTitle("series", 1);

    assertThat(server.pollNode(node).records()).hasSize(2);
    var backup = new ByteArrayInputStream(ControlBackup.encodeTable(node.store));
    assertThat(new GZIPInputStream(backup).readAllBytes()).asString().contains("control-table/2");
  }

  @Test
  void followerThatIsBehindOrMissedARenumberingHasNotDiverged() throws Exception {
    writeRecord(createRecord("film", 0, WITHDRAWN, 500));
    writeRecord(createRecord("series", 1, AVAILABLE, 0));
    writeRecord(createRecord("renumbered", 70_000, AVAILABLE, 0));
    group.writeValue(Divergence.RENUMBERED_PREFIX + 70_000, "1");
    addFollowerRecord(createRecord("film", 0, AVAILABLE, 0));
    addFollowerRecord(createRecord("series", 1, AVAILABLE, 0));
    addFollowerRecord(createRecord("renumbered", 1, AVAILABLE, 0));
    node.changeState("series", WITHDRAWN);

    server.pollNode(node);

    assertThat(server.divergedRecords).isEmpty();
  }

  @Test
  void newerRecordsOfAFollowerAreImportedExceptAnUndo() throws Exception {
    writeRecord(createRecord("film", 0, AVAILABLE, 0));
    writeRecord(createRecord("undone", 1, WITHDRAWN, 500));
    addFollowerRecord(createRecord("film", 0, WITHDRAWN, 600));
    addFollowerRecord(createRecord("undone", 1, AVAILABLE, 600));
    addFollowerRecord(createRecord("new", 2, AVAILABLE, 0));
    server.pollNode(node);

    assertThat(node.resolveTitles(DivergenceSelection.ALL, true))
        .filteredOn(title -> !title.conflicts().isEmpty())
        .extracting(DivergedTitle::name)
        .containsExactly("undone");
    assertThat(node.catalogue.listRecords())
        .extracting(TitleRecord::state)
        .containsExactly(WITHDRAWN, AVAILABLE, WITHDRAWN);
  }

  @Test
  void undoAfterTheUpgradeIsImported() throws Exception {
    writeRecord(createRecord("film", 0, WITHDRAWN, 500));
    node.store.getFeatureVersion().completeUpgrade();
    ControlTable.Page backup = group.table.readAll();
    node.changeState("film", AVAILABLE);
    server.pollNode(node);
    restoreTable(backup);
    server.pollNode(node);

    assertThat(node.resolveTitles(DivergenceSelection.ALL, true).getFirst().conflicts()).isEmpty();
    assertThat(node.readStates("film")).containsExactly(AVAILABLE);
  }

  @Test
  void recordFromBeforeTheUpgradeIsNoOtherHistory() throws Exception {
    ControlTable.Page backup = group.table.readAll();
    TitleRecord first = createRecord("film", 0, AVAILABLE, 0);
    writeRecord(first);
    group.writeValue(CatalogueEdit.NEXT_ID_KEY, "1");
    addFollowerRecord(first);
    node.publishTitle("film", 2);
    var upgraded = new ModelFollower("server-2", signer);
    upgraded.pollNode(node);
    restoreTable(backup);
    server.pollNode(node);
    upgraded.pollNode(node);

    assertThat(node.resolveTitles(DivergenceSelection.ALL, true).getFirst().conflicts()).isEmpty();
    assertThat(node.readStates("film")).hasSize(2);
  }

  @Test
  void writeThatOnlyAFollowerOfTheEarlierReleaseHasIsImported() throws Exception {
    node.publishTitle("film", 1);
    ControlTable.Page backup = group.table.readAll();
    node.publishTitle("film", 2);
    node.store.confirmCopy();
    for (var item : PreviousReleasePoll.readPage(node.store, 0, signer, "").records()) {
      server.divergedRecords.add(Json.MAPPER.readValue(Json.toText(item), SignedTitleRecord.class));
    }
    restoreTable(backup);
    server.pollNode(node);

    assertThat(node.resolveTitles(DivergenceSelection.ALL, true).getFirst().conflicts()).isEmpty();
    assertThat(node.readStates("film")).hasSize(2);
  }

  @Test
  void writesOfADowngradedLeaderReachFollowers() throws Exception {
    node.publishTitle("film", 1);
    server.pollNode(node);
    writeRecord(createRecord("film", 0, WITHDRAWN, 500));
    writeRecord(createRecord("series", 1, AVAILABLE, 0));
    node.store.confirmCopy();

    CatalogueMigration.appendUnsequencedRecords(node.store);

    assertThat(server.pollNode(node).records())
        .extracting(signed -> signed.record().state())
        .containsExactly(WITHDRAWN, AVAILABLE);
    assertThat(node.store.getCatalogueIndex().listUnsequencedIds()).isEmpty();
  }

  @Test
  void untimedPublicationIsNotWithdrawnByAnOlderDeletionOfItsName() throws Exception {
    writeRecord(createRecord("film", 0, DELETED, 500));
    addFollowerRecord(createRecord("film", 1, AVAILABLE, 0));
    server.pollNode(node);
    assertThat(node.readStates("film")).containsExactly(DELETED);

    node.resolveTitles(DivergenceSelection.ALL, true);

    assertThat(node.readStates("film")).containsExactly(DELETED, AVAILABLE);
  }

  @Test
  void deletionOfARenumberedTitleIsReportedAgainstItsFirstId() throws Exception {
    writeRecord(createRecord("film", 0, AVAILABLE, 0));
    addFollowerRecord(createRecord("film", 70_000, DELETED, 500));
    server.pollNode(node);

    assertThat(node.resolveTitles(DivergenceSelection.ALL, true).getFirst().conflicts())
        .isNotEmpty();
    assertThat(node.readStates("film")).containsExactly(WITHDRAWN);
  }

  private void restoreTable(ControlTable.Page table) throws Exception {
    group.close();
    group = new MockControlGroup(directory, table, true);
    node = group.addNode();
    node.store.confirmCopy();
  }

  private static TrackerNode createNode(int id) {
    Endpoint address = Endpoint.fromIpv4(id, 1);
    return new TrackerNode(
        id, TrackerNode.State.ACTIVE, null, address, List.of(address), null, URI.create("x"));
  }

  private static TitleRecord createRecord(
      String name, int titleId, TitleRecord.State state, long version) {
    return new TitleRecord(
        MockControlGroup.createRegistration(name, 1).createEntry(titleId), state, 0, version);
  }

  private void writeRecord(TitleRecord record) {
    if (record.isCurrent()) {
      group.writeValue(
          CatalogueIndex.ENTRY_PREFIX + record.entry().name(), Json.toText(record.entry()));
    }
    if (record.version() > 0) {
      group.writeValue(CatalogueIndex.RECORD_PREFIX + record.getId(), Json.toText(record));
    }
  }

  private void addFollowerRecord(TitleRecord record) {
    server.divergedRecords.add(new StoredRecord(record, List.of(), 0).signRecord(signer));
  }
}
