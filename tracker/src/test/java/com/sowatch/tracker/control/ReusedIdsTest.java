package com.sowatch.tracker.control;

import static com.sowatch.admin.TitleRecord.State.AVAILABLE;
import static com.sowatch.admin.TitleRecord.State.DELETED;
import static com.sowatch.admin.TitleRecord.State.WITHDRAWN;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.auth.DocumentSigner;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Records that are returned after the catalogue has given their ids to other titles. */
class ReusedIdsTest {
  private final DocumentSigner signer = new DocumentSigner(KeyRing.generate(), "catalogue");
  private final List<MockControlGroup> groups = new ArrayList<>();
  @TempDir private Path directory;

  @AfterEach
  void closeGroups() throws IOException {
    for (MockControlGroup group : groups) {
      group.close();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostTitlesKeepTheirOrderAndStateUnderNewIds(boolean hasHistory) throws Exception {
    MockControlGroup.Node lost = startCluster();
    lost.publishTitle("film", 1);
    List<SignedTitleRecord> records = new ArrayList<>(readRecords(lost));
    lost.publishTitle("film", 2);
    lost.changeState("film", WITHDRAWN);
    records.addAll(readRecords(lost));
    records.replaceAll(signed -> hasHistory ? signed : signed.withoutHistory());

    for (List<SignedTitleRecord> order : Collections2.permutations(records)) {
      for (int reusedCount = 1; reusedCount <= 2; reusedCount++) {
        MockControlGroup.Node empty = startCluster();
        for (int index = 0; index < reusedCount; index++) {
          empty.publishTitle("episode " + index, 3);
        }

        empty.catalogue.mergeRecords(order, signer);
        empty.catalogue.mergeRecords(order, signer);

        // A replaced title is not renumbered once its successor has returned under its own id.
        assertThat(describeFilm(lost)).endsWith(describeFilm(empty).toArray(String[]::new));
        assertThat(describeFilm(empty)).hasSizeGreaterThanOrEqualTo(reusedCount);
        assertThat(empty.catalogue.findTitle("episode 0").title().id()).isZero();
        assertThat(empty.readStates("episode 0")).containsExactly(AVAILABLE);
      }
    }
  }

  @Test
  @ExpectedFailure("reuse-2")
  void replacedTitleReturnsAfterASuccessorThatKeptItsId() throws Exception {
    MockControlGroup.Node lost = startCluster();
    lost.publishTitle("film", 1);
    lost.publishTitle("film", 2);
    MockControlGroup.Node empty = startCluster();
    empty.publishTitle("episode", 3);

    empty.catalogue.mergeRecords(readRecords(lost).reversed(), signer);

    assertThat(describeFilm(empty)).isEqualTo(describeFilm(lost));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void titleKeepsItsStateThroughASecondReuse(boolean isOldestFirst) throws Exception {
    MockControlGroup.Node lost = startCluster();
    lost.publishTitle("film", 1);
    MockControlGroup.Node first = startCluster();
    first.publishTitle("episode", 2);
    first.catalogue.mergeRecords(readRecords(lost), signer);
    first.changeState("film", WITHDRAWN);
    MockControlGroup.Node second = startCluster();
    second.publishTitle("clip 0", 3);
    second.publishTitle("clip 1", 3);

    for (var source : isOldestFirst ? List.of(lost, first, first) : List.of(first, lost, first)) {
      second.catalogue.mergeRecords(readRecords(source), signer);
    }

    assertThat(describeFilm(second)).containsExactly("1 WITHDRAWN true");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void stateOfARepublishedNameCoversItsFormerId(int digit) throws Exception {
    MockControlGroup.Node lost = startCluster();
    lost.publishTitle("film", 1);
    MockControlGroup.Node empty = startCluster();
    empty.publishTitle("episode", 3);
    empty.publishTitle("film", digit);
    empty.catalogue.mergeRecords(readRecords(lost), signer);

    for (var state : List.of(WITHDRAWN, AVAILABLE, DELETED)) {
      empty.changeState("film", state);

      assertThat(empty.catalogue.findStoppedFormerRecord("film", 0) == null)
          .isEqualTo(state == AVAILABLE);
      assertThat(empty.store.getCatalogueIndex().getAmbiguousIds())
          .isEqualTo(state == AVAILABLE ? Set.of() : Set.of(0));
    }
  }

  @Test
  void eachRenumberingUsesOneId() throws Exception {
    MockControlGroup.Node lost = startCluster();
    MockControlGroup.Node empty = startCluster();
    for (int index = 0; index < 3; index++) {
      lost.publishTitle("film " + index, 1);
      empty.publishTitle("episode " + index, 2);
    }

    empty.catalogue.mergeRecords(readRecords(lost), signer);

    assertThat(empty.catalogue.findAvailableIds().stream()).containsExactly(0, 1, 2, 3, 4, 5);
  }

  @Test
  void replacementThatARollbackLostTakesItsName() throws Exception {
    MockControlGroup.Node lost = startCluster();
    lost.publishTitle("film", 1);
    ControlTable.Page diskCopy = groups.getLast().table.readAll();
    lost.publishTitle("film", 2);
    groups.add(new MockControlGroup(directory));
    groups.getLast().table.applyPage(diskCopy, true);
    MockControlGroup.Node rolledBack = groups.getLast().addNode();
    rolledBack.publishTitle("episode", 3);

    assertThat(rolledBack.catalogue.mergeRecords(readRecords(lost), signer)).containsExactly(1);

    assertThat(describeFilm(rolledBack)).isEqualTo(describeFilm(lost));
  }

  @Test
  void anotherClustersRecordsLeaveAReusedNameAlone() throws Exception {
    MockControlGroup.Node production = startCluster();
    CatalogueEntry film = production.publishTitle("film", 1);
    MockControlGroup.Node staging = startCluster();
    staging.publishTitle("film", 2);
    production.catalogue.mergeRecords(readRecords(staging), signer);
    staging.changeState("film", DELETED);
    production.catalogue.mergeRecords(readRecords(staging), signer);

    assertThat(production.catalogue.listRecords()).containsExactly(TitleRecord.fromEntry(film));
  }

  @Test
  void restoreOfTheOriginalIdLeavesTheNameWithTheRenamedFile() throws Exception {
    MockControlGroup.Node lost = startCluster();
    lost.publishTitle("film", 1);
    ControlBackup backup = lost.createBackup();
    MockControlGroup.Node empty = startCluster();
    empty.publishTitle("episode", 2);
    empty.catalogue.mergeRecords(readRecords(lost), signer);

    MockControlGroup.Node restored = restoreIntoNewCluster(backup);
    restored.catalogue.mergeRecords(readRecords(empty), signer);

    assertThat(restored.catalogue.findTitle("film")).isEqualTo(empty.catalogue.findTitle("film"));
    assertThat(restored.readStates("episode")).containsExactly(AVAILABLE);
  }

  @Test
  void anotherClustersReplacedTitleLeavesTheNameAlone() throws Exception {
    MockControlGroup.Node production = startCluster();
    CatalogueEntry film = production.publishTitle("film", 1);
    production.publishTitle("show", 1);
    MockControlGroup.Node staging = startCluster();
    staging.publishTitle("film", 2);
    List<SignedTitleRecord> earlierRecords = readRecords(staging);
    staging.publishTitle("film", 3);

    for (var state : List.of(AVAILABLE, WITHDRAWN, DELETED)) {
      staging.changeState("film", state);
      for (var records : List.of(readRecords(staging), earlierRecords)) {
        production.catalogue.mergeRecords(records, signer);
        production.catalogue.mergeRecords(
            records.stream().map(SignedTitleRecord::withoutHistory).toList(), signer);
      }

      assertThat(production.catalogue.listRecords("film"))
          .containsExactly(TitleRecord.fromEntry(film));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void titleThatAnotherClusterRenumberedIsRejected(boolean isProductionRestored) throws Exception {
    MockControlGroup.Node production = startCluster();
    CatalogueEntry film = production.publishTitle("film", 1);
    if (isProductionRestored) {
      production = restoreIntoNewCluster(production.createBackup());
    }
    MockControlGroup.Node staging = startCluster();
    staging.publishTitle("film", 2);
    staging.changeState("film", DELETED);
    staging.catalogue.mergeRecords(readRecords(production), signer);

    assertThat(production.catalogue.mergeRecords(readRecords(staging), signer))
        .containsExactly(0, 1);

    assertThat(production.catalogue.listRecords()).containsExactly(TitleRecord.fromEntry(film));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void publicationBetweenABackupAndItsRestoreTakesItsNameAndKeepsItsState(boolean isRestoredAgain)
      throws Exception {
    MockControlGroup.Node lost = startCluster();
    lost.publishTitle("film", 1);
    ControlBackup backup = lost.createBackup();
    MockControlGroup.Node empty = startCluster();
    empty.publishTitle("film", 2);
    empty.changeState("film", WITHDRAWN);
    MockControlGroup.Node restored = restoreIntoNewCluster(backup);
    if (isRestoredAgain) {
      restored.publishTitle("show", 1);
      restored = restoreIntoNewCluster(restored.createBackup());
    }

    restored.catalogue.mergeRecords(readRecords(empty), signer);

    assertThat(describeFilm(restored)).containsExactly("1 WITHDRAWN false", "2 WITHDRAWN true");
  }

  @Test
  void publicationsBeforeABackupOrAfterItsRestoreLeaveTheNameAlone() throws Exception {
    MockControlGroup.Node lost = startCluster();
    lost.publishTitle("film", 1);
    MockControlGroup.Node earlier = startCluster();
    earlier.publishTitle("film", 2);
    lost.publishTitle("show", 1);
    MockControlGroup.Node restored = restoreIntoNewCluster(lost.createBackup());
    MockControlGroup.Node later = startCluster();
    later.publishTitle("film", 3);

    restored.catalogue.mergeRecords(readRecords(earlier), signer);
    restored.catalogue.mergeRecords(readRecords(later), signer);

    assertThat(describeFilm(restored)).containsExactly("1 AVAILABLE true");
  }

  @Test
  void publicationBetweenTheLastWriteAndTheBackupLeavesTheNameAlone() throws Exception {
    MockControlGroup.Node production = startCluster();
    production.publishTitle("film", 1);
    MockControlGroup.Node staging = startCluster();
    staging.publishTitle("film", 2);
    MockControlGroup.Node restored = restoreIntoNewCluster(production.createBackup());

    restored.catalogue.mergeRecords(readRecords(staging), signer);

    assertThat(describeFilm(restored)).containsExactly("1 AVAILABLE true");
  }

  @Test
  void withdrawalUnderANewIdOutlastsARollbackButNotAnUndo() throws Exception {
    MockControlGroup.Node original = startCluster();
    original.publishTitle("film", 1);
    MockControlGroup.Node empty = startCluster();
    empty.publishTitle("episode", 2);
    empty.catalogue.mergeRecords(readRecords(original), signer);
    empty.changeState("film", WITHDRAWN);

    original.catalogue.mergeRecords(readRecords(empty), signer);
    assertThat(original.readStates("film")).containsExactly(WITHDRAWN);

    original.changeState("film", AVAILABLE);
    original.catalogue.mergeRecords(readRecords(empty), signer);
    assertThat(original.readStates("film")).containsExactly(AVAILABLE);
  }

  @Test
  void anotherClustersWithdrawalOfItsOwnTitleLeavesTheNameAlone() throws Exception {
    MockControlGroup.Node production = startCluster();
    production.publishTitle("film", 1);
    MockControlGroup.Node staging = startCluster();
    staging.publishTitle("film", 2);
    staging.changeState("film", WITHDRAWN);
    staging.changeState("film", DELETED);
    staging.catalogue.mergeRecords(readRecords(production), signer);
    production.catalogue.mergeRecords(readRecords(staging), signer);
    staging.publishTitle("film", 3);
    staging.changeState("film", WITHDRAWN);

    production.catalogue.mergeRecords(
        readRecords(staging).stream().filter(signed -> signed.record().getId() < 2).toList(),
        signer);

    assertThat(describeFilm(production)).containsExactly("1 AVAILABLE true");
  }

  private MockControlGroup.Node restoreIntoNewCluster(ControlBackup backup) throws Exception {
    MockControlGroup.Node restored = startCluster();
    backup.restoreInto(restored.store, restored.createGuard(), true);
    return restored;
  }

  private MockControlGroup.Node startCluster() throws IOException {
    // Writes to different clusters are ordered by their times in milliseconds.
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
    groups.add(new MockControlGroup(directory));
    return groups.getLast().addNode();
  }

  private List<SignedTitleRecord> readRecords(MockControlGroup.Node node) {
    return node.catalogue.readChanges(0, signer, "", "").records();
  }

  private static List<String> describeFilm(MockControlGroup.Node node) {
    return node.catalogue.listSuccession("film").stream()
        .map(each ->
            each.entry().manifestDigest().charAt(0) + " " + each.state() + " " + each.isCurrent())
        .toList();
  }
}
