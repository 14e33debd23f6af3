package com.sowatch.tracker.control;

import static com.sowatch.admin.TitleRecord.State.DELETED;
import static com.sowatch.admin.TitleRecord.State.WITHDRAWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.Json;
import com.sowatch.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

    mergeTitles();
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
  @ExpectedFailure("control-1")
  void mergeKeepsPolicyOfSecondFounding() throws Exception {
    second.catalogue.updatePolicy(
        second.createGuard(), "copy-budget", policy -> policy.withCopyBudgetPercent(25));

    assertThatNoException().isThrownBy(this::mergeTitles);

    assertThat(
            PolicyMirror.parsePolicy(first.store.getValue(ControlPlane.POLICY_KEY))
                .copyBudgetPercent())
        .isEqualTo(25);
  }

  @Test
  @ExpectedFailure("control-1")
  void mergeKeepsTitleOfFoundersWithoutCommonZone() throws Exception {
    try (var group = new MockControlGroup(directory)) {
      group.writeValue(
          ControlPlane.LAYOUT_KEY, secondGroup.table.getEntry(ControlPlane.LAYOUT_KEY).value());
      MockControlGroup.Node founder = group.addNode();
      FoundingMerger.reserveRandomIds(founder.store, layout.getMembers().subList(0, 3));
      CatalogueEntry entry = founder.publishTitle("series", 2);

      assertThatNoException()
          .isThrownBy(() -> new SecondFounding(group.table).mergeTitles(first.store, layout));

      assertThat(first.catalogue.findTitle("series")).isEqualTo(entry);
    }
  }

  @Test
  void disagreementOnNameIsRefused() throws Exception {
    second.changeState("film", WITHDRAWN);

    assertMergeIsRefused("they disagree on title \"film\"");
  }

  @Test
  void sharedIdIsRefused() throws Exception {
    int titleId = first.publishTitle("series", 2).title().id();
    second.returnRecord(
        TitleRecord.fromEntry(
            MockControlGroup.createRegistration("other", 3).createEntry(titleId)));

    assertMergeIsRefused("both use title id " + titleId);
  }

  @Test
  void undoThatChangedNothingIsRefused() throws Exception {
    second.catalogue.updatePolicy(second.createGuard(), "sources/7", policy -> policy);

    assertMergeIsRefused("it has a write to policy/");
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
    new SecondFounding(secondGroup.table).mergeTitles(first.store, layout);
  }

  private void assertMergeIsRefused(String cause) {
    long revision = firstGroup.table.getRevision();
    assertThatThrownBy(this::mergeTitles).hasMessageContaining(cause);
    assertThat(firstGroup.table.getRevision()).isEqualTo(revision);
  }
}
