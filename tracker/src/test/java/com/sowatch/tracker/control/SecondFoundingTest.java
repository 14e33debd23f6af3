package com.sowatch.tracker.control;

import static com.sowatch.admin.TitleRecord.State.DELETED;
import static com.sowatch.admin.TitleRecord.State.WITHDRAWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleRecord;
import com.sowatch.core.ShardPolicy;
import com.sowatch.protocol.Json;
import com.sowatch.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SecondFoundingTest extends ModelCluster {
  @TempDir Path directory;
  private MockControlGroup firstGroup;
  private MockControlGroup secondGroup;
  private MockControlGroup.Node first;
  private MockControlGroup.Node second;

  @BeforeEach
  void startGroups() throws Exception {
    firstGroup = new MockControlGroup(directory);
    secondGroup = new MockControlGroup(directory);
    foundCluster(3, 1);
    secondGroup.writeValue(ControlPlane.LAYOUT_KEY, Json.toText(layout));
    foundCluster(5, 1);
    firstGroup.writeValue(ControlPlane.LAYOUT_KEY, Json.toText(layout));
    first = firstGroup.addNode();
    second = secondGroup.addNode();
    second.returnRecord(TitleRecord.fromEntry(first.publishTitle("film", 1)));
  }

  @AfterEach
  void stopGroups() throws IOException {
    firstGroup.close();
    secondGroup.close();
  }

  @Test
  void repeatedMergeKeepsIdsAndStatesOfBothFoundings() throws Exception {
    first.changeState("film", WITHDRAWN);
    second.publishTitle("series", 2);
    second.changeState("series", DELETED);
    second.publishTitle("series", 3);
    second.publishTitle("series", 4);
    second.changeState("series", WITHDRAWN);

    new ControlBackup(secondGroup.table).restoreTitles(first.store);
    mergeTitles();

    assertThat(first.readStates("film")).containsExactly(WITHDRAWN);
    assertThat(first.catalogue.listRecords("series"))
        .hasSize(3)
        .isEqualTo(second.catalogue.listRecords("series"));
    assertThat(first.catalogue.findTitle("series")).isEqualTo(second.catalogue.findTitle("series"));
    int replacedId = second.catalogue.listReplacedRecords("series").getFirst().getId();
    assertThat(first.catalogue.findRetentionSeconds(replacedId)).isEqualTo(86_400);
    assertThat(first.publishTitle("later", 5).title().id())
        .isGreaterThan(second.catalogue.listRecords("series").getLast().getId());
  }

  @Test
  void laterWriteToEachLeverWins() throws Exception {
    setExcludedIds(first, 7, Set.of(7L));
    setExcludedIds(first, 8, Set.of(7L, 8L));
    setExcludedIds(second, 7, Set.of());
    setExcludedIds(second, 9, Set.of(9L));
    setExcludedIds(second, 10, Set.of(9L, 10L));
    setExcludedIds(first, 10, Set.of(7L, 8L));
    second.catalogue.updatePolicy(
        second.createGuard(), "copy_budget_percent", policy -> policy.withCopyBudgetPercent(25));

    mergeTitles();

    ShardPolicy policy = PolicyMirror.parsePolicy(first.store.getValue(ControlPlane.POLICY_KEY));
    assertThat(policy.excludedSourceIds()).containsExactlyInAnyOrder(8L, 9L);
    assertThat(policy.copyBudgetPercent()).isEqualTo(25);

    setExcludedIds(first, 9, Set.of(8L));
    long revision = firstGroup.table.getRevision();
    mergeTitles();
    assertThat(firstGroup.table.getRevision()).isEqualTo(revision);
  }

  @Test
  @ExpectedFailure("control-1")
  void mergeKeepsTitleIdOfFoundersWithoutZones() throws Exception {
    try (var group = new MockControlGroup(directory)) {
      group.writeValue(
          ControlPlane.LAYOUT_KEY, secondGroup.table.getEntry(ControlPlane.LAYOUT_KEY).value());
      MockControlGroup.Node founder = group.addNode();
      FoundingMerger.reserveRandomIds(founder.store, layout.getMembers().subList(0, 3));
      CatalogueEntry entry = founder.publishTitle("series", 2);

      assertThatNoException()
          .isThrownBy(() -> new SecondFounding(group.table).mergeTable(first.store, layout));

      assertThat(first.catalogue.findTitle("series")).isEqualTo(entry);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "AVAILABLE, WITHDRAWN, , WITHDRAWN",
    "WITHDRAWN, AVAILABLE, , AVAILABLE",
    "AVAILABLE, WITHDRAWN, AVAILABLE, AVAILABLE",
    "AVAILABLE, AVAILABLE, WITHDRAWN, WITHDRAWN",
    "WITHDRAWN, DELETED, , DELETED",
    "DELETED, AVAILABLE, , DELETED"
  })
  void decisionsOfBothFoundingsApplyInOrder(
      TitleRecord.State firstState,
      TitleRecord.State secondState,
      TitleRecord.@Nullable State lastState,
      TitleRecord.State expected)
      throws Exception {
    awaitClockTick();
    first.changeState("film", firstState);
    awaitClockTick();
    second.changeState("film", secondState);
    awaitClockTick();
    if (lastState != null) {
      first.changeState("film", lastState);
    }

    mergeTitles();

    assertThat(first.readStates("film")).containsExactly(expected);
  }

  @Test
  void replacementInheritsWithdrawalOfFirstFounding() throws Exception {
    first.changeState("film", WITHDRAWN);
    awaitClockTick();
    CatalogueEntry replacement = second.publishTitle("film", 2);

    mergeTitles();

    assertThat(first.catalogue.findTitle("film")).isEqualTo(replacement);
    assertThat(first.readStates("film")).containsExactly(WITHDRAWN, WITHDRAWN);
  }

  @Test
  void disagreementOnNameIsRefused() throws Exception {
    first.publishTitle("series", 2);
    second.publishTitle("series", 3);

    assertMergeIsRefused("they disagree on title \"series\"");
  }

  @Test
  void registrationDuringMergeDoesNotAbortIt() throws Exception {
    second.publishTitle("series", 2);
    CatalogueEntry other = second.publishTitle("other", 3);
    new SecondFounding(secondGroup.table).startMerge(first.store, layout);
    awaitClockTick();
    CatalogueEntry later = first.publishTitle("series", 4);

    mergeTitles();

    assertThat(first.catalogue.findTitle("other")).isEqualTo(other);
    assertThat(first.catalogue.findTitle("series")).isEqualTo(later);
  }

  @Test
  void unknownWriteIsRefused() throws Exception {
    WriteGuard guard = second.createGuard();
    second.store.runTransaction(draft -> draft.claimSubject(guard, "future"));

    assertMergeIsRefused("it has a write to future");
  }

  @Test
  void restoredClusterIsRefused() {
    secondGroup.forceRecovery();

    assertMergeIsRefused("restored or recovered");
  }

  @Test
  void foundingWithTheSameMembersIsRefused() {
    foundCluster(3, 1);

    assertMergeIsRefused("its members are [0, 1, 2]");
  }

  private void mergeTitles() throws InterruptedException {
    new SecondFounding(secondGroup.table).mergeTable(first.store, layout);
  }

  private static void setExcludedIds(MockControlGroup.Node node, long changedId, Set<Long> ids)
      throws InterruptedException {
    awaitClockTick();
    node.catalogue.updatePolicy(
        node.createGuard(),
        "excluded_source_ids/" + changedId,
        _ -> new ShardPolicy(2, ids, Set.of(), Set.of(), Set.of()));
  }

  private static void awaitClockTick() throws InterruptedException {
    Thread.sleep(5);
  }

  private void assertMergeIsRefused(String cause) {
    long revision = firstGroup.table.getRevision();
    assertThatThrownBy(this::mergeTitles).hasMessageContaining(cause);
    assertThat(firstGroup.table.getRevision()).isEqualTo(revision);
  }
}
