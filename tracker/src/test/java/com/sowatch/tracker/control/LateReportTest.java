package com.sowatch.tracker.control;

import static com.sowatch.admin.TitleRecord.State.AVAILABLE;
import static com.sowatch.admin.TitleRecord.State.DELETED;
import static com.sowatch.admin.TitleRecord.State.WITHDRAWN;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.DivergedTitle;
import com.sowatch.admin.DivergenceReport;
import com.sowatch.admin.DivergenceSelection;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.protocol.auth.DocumentSigner;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.testing.ExpectedFailure;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reports that come long after a loss, or from before another, or from a drill. */
class LateReportTest extends DivergenceFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withdrawalIsReportedOnlyIfItIsLostHoweverManyWritesFollow(boolean isLost) throws Exception {
    node.publishTitle("film", 1);
    ControlTable.Page backup = group.table.readAll();
    node.changeState("film", WITHDRAWN);
    ControlTable.Page newerBackup = group.table.readAll();
    node.publishTitle("series", 2);
    loseWrites(server, isLost ? backup : newerBackup, true);
    fillWriteIds("film");

    server.pollNode(node);

    assertThat(node.divergence.getSummary().names().contains("film")).isEqualTo(isLost);
    importAll();
    assertThat(node.readStates("film")).containsExactly(isLost ? WITHDRAWN : AVAILABLE);
  }

  @Test
  void importedWriteCountsOnlyForItsOwnTitleHoweverManyWritesFollow() throws Exception {
    node.publishTitle("film", 1);
    node.publishTitle("series", 2);
    ControlTable.Page backup = group.table.readAll();
    node.catalogue.runEdit(edit -> {
      edit.changeState("film", WITHDRAWN);
      edit.changeState("series", WITHDRAWN);
      return true;
    });
    loseWrites(server, backup, true);
    var report = new DivergenceReport(other.id, List.of(server.records.get(0)));
    node.divergence.recordReport(report, signer);
    importAll();
    fillWriteIds("film");
    fillWriteIds("series");

    server.pollNode(node);

    assertThat(node.divergence.getSummary().names()).containsExactly("series");
  }

  @Test
  void importSkipsAReportFromBeforeAColdStartUnlessItIsRepeatedOrSelected() throws Exception {
    node.publishTitle("film", 1);
    ControlTable.Page backup = group.table.readAll();
    node.changeState("film", DELETED);
    loseWrites(other, backup, true);
    node.publishTitle("series", 2);
    loseWrites(server, backup, true);
    String resolutionId = server.pollNode(node).resolutionId();
    other.pollNode(node);
    group.writeValue(ColdStartDetector.START_KEY, "0");

    assertThat(server.pollNode(node).resolutionId()).isNotEqualTo(resolutionId);
    assertThat(importAll()).extracting(DivergedTitle::name).containsExactly("series");
    assertThat(node.readStates("film")).containsExactly(AVAILABLE);
    assertThat(node.divergence.listTitles().getFirst().changes().getFirst())
        .contains("import --follower");
    node.resolveTitles(new DivergenceSelection(Set.of(), other.id), true);
    assertThat(node.readStates("film")).containsExactly(DELETED);
  }

  @Test
  void importedDeletionsAndReplacementsKeepTheirFiles() throws Exception {
    List<String> names = List.of("deleted", "expired", "deleted later");
    for (String name : names) {
      node.publishTitle(name, 1);
    }
    ControlTable.Page backup = group.table.readAll();
    node.changeState("deleted", DELETED);
    node.publishTitle("expired", 2);
    node.publishTitle("deleted later", 2);
    loseWrites(other, backup, true);
    other.pollNode(node);

    importAll();
    node.changeState("deleted later", DELETED);
    node.catalogue.deleteRecords(node.catalogue.listAllReplacedRecords());

    assertThat(server.pollNode(node).records())
        .filteredOn(SignedTitleRecord::keepsFile)
        .allMatch(each -> each.record().state() == DELETED)
        .extracting(each -> each.record().getId())
        .containsExactlyInAnyOrder(0, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportedWithdrawalBindsUntilTheDecisionUnlessItFollowsTheStart(boolean isDrill)
      throws Exception {
    CatalogueEntry film = node.publishTitle("film", 1);
    ControlTable.Page backup = group.table.readAll();
    node.changeState("film", WITHDRAWN);
    long withdrawalMs = node.catalogue.findRecord(0).version();
    loseWrites(server, backup, true);
    group.writeValue(ColdStartDetector.START_KEY, Long.toString(withdrawalMs - (isDrill ? 1 : 0)));
    CatalogueEntry successor = node.publishTitle("film", 2);

    server.pollNode(node);

    Set<CatalogueEntry> expected = isDrill ? Set.of() : Set.of(film, successor);
    assertThat(other.pollNode(node).withdrawnEntries()).isEqualTo(expected);
    assertThat(node.catalogue.getUnavailableIds()).hasSameSizeAs(expected);
    assertThat(node.catalogue.getWithdrawalSequences().isEmpty()).isEqualTo(isDrill);
    assertThat(node.divergence.findReportedWithdrawals().containsKey("film")).isEqualTo(isDrill);
    node.resolveTitles(DivergenceSelection.ALL, false);
    assertThat(other.pollNode(node).withdrawnEntries()).isEmpty();
    assertThat(node.catalogue.getUnavailableIds()).isEmpty();
    assertThat(node.catalogue.getWithdrawalSequences()).isEmpty();
  }

  @Test
  void reportedWithdrawalBindsIfTheClocksHaveBeenSetBackPastIt() throws Exception {
    node.publishTitle("film", 1);
    ControlTable.Page backup = group.table.readAll();
    new Catalogue(node.store, InstantSource.offset(InstantSource.system(), Duration.ofHours(1)))
        .changeState(node.createGuard(), "film", WITHDRAWN);
    loseWrites(server, backup, true);
    group.writeValue(ColdStartDetector.START_KEY, Long.toString(System.currentTimeMillis()));

    server.pollNode(node);

    assertThat(node.catalogue.getUnavailableIds()).containsExactly(0);
  }

  @Test
  @ExpectedFailure("reported-withdrawal")
  void lostWithdrawalBindsIfASlowClockHasPassedItSinceTheStart() throws Exception {
    node.publishTitle("film", 1);
    ControlTable.Page backup = group.table.readAll();
    long startMs = System.currentTimeMillis() - 1;
    node.changeState("film", WITHDRAWN);
    loseWrites(server, backup, true);
    group.writeValue(ColdStartDetector.START_KEY, Long.toString(startMs));

    server.pollNode(node);

    assertThat(node.catalogue.getUnavailableIds()).containsExactly(0);
  }

  @Test
  void withdrawalThatARemovedKeySignedIsListed() throws Exception {
    node.publishTitle("film", 1);
    ControlTable.Page backup = group.table.readAll();
    node.changeState("film", WITHDRAWN);
    loseWrites(server, backup, true);

    node.divergence.recordReport(
        new DivergenceReport(server.id, List.copyOf(server.records.values())),
        new DocumentSigner(KeyRing.generate(), "catalogue"));

    assertThat(node.divergence.getReportState().withdrawnNames()).containsExactly("film");
  }

  @Test
  void nameWithSixteenLostWritesIsImported() throws Exception {
    node.publishTitle("film", 1);
    ControlTable.Page backup = group.table.readAll();
    fillWriteIds("film");
    loseWrites(server, backup, true);
    server.pollNode(node);

    assertThat(importAll().getFirst().conflicts()).isEmpty();
  }

  @Test
  void manyLostWritesInThreeTermsAreImportedUnlessTheyForkedEarlier() throws Exception {
    node.publishTitle("film", 1);
    node.publishTitle("forked", 1);
    ControlTable.Page fork = group.table.readAll();
    for (int count = 0; count < 3; count++) {
      fillWriteIds("film");
      fillWriteIds("forked");
      group.openTerm();
      node.store.confirmCopy();
    }
    loseWrites(server, fork, false);
    node.changeState("forked", WITHDRAWN);
    loseWrites(other, group.table.readAll(), true);
    server.pollNode(node);

    assertThat(importAll())
        .filteredOn(title -> !title.conflicts().isEmpty())
        .extracting(DivergedTitle::name)
        .containsExactly("forked");
    assertThat(node.readStates("forked")).containsExactly(WITHDRAWN);
  }

  @Test
  @ExpectedFailure("runbook-4")
  void nameWithLostWritesInSixteenTermsIsImported() throws Exception {
    node.publishTitle("film", 1);
    ControlTable.Page backup = group.table.readAll();
    for (int count = 0; count < SignedTitleRecord.MAX_WRITE_ID_COUNT; count++) {
      group.openTerm();
      node.changeState("film", AVAILABLE);
    }
    loseWrites(server, backup, true);
    server.pollNode(node);

    assertThat(importAll().getFirst().conflicts()).isEmpty();
  }

  @Test
  void reportedUndoEndsABindingWithdrawal() throws Exception {
    node.publishTitle("film", 1);
    ControlTable.Page backup = group.table.readAll();
    node.changeState("film", WITHDRAWN);
    server.pollNode(node);
    node.changeState("film", AVAILABLE);
    loseWrites(other, backup, true);
    group.writeValue(ColdStartDetector.START_KEY, Long.toString(Long.MAX_VALUE));
    server.pollNode(node);
    assertThat(node.catalogue.getUnavailableIds()).containsExactly(0);

    other.pollNode(node);

    assertThat(node.catalogue.getUnavailableIds()).isEmpty();
  }

  /** Displaces every write id of the title, and leaves it available at a later version. */
  private void fillWriteIds(String name) throws InterruptedException {
    for (int count = 0; count < SignedTitleRecord.MAX_WRITE_ID_COUNT; count++) {
      node.changeState(name, AVAILABLE);
    }
  }
}
