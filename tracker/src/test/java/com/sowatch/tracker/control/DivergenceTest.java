package com.sowatch.tracker.control;

import static com.sowatch.admin.TitleRecord.State.AVAILABLE;
import static com.sowatch.admin.TitleRecord.State.DELETED;
import static com.sowatch.admin.TitleRecord.State.WITHDRAWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.DivergedTitle;
import com.sowatch.admin.DivergenceReport;
import com.sowatch.admin.DivergenceSelection;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRecord;
import com.sowatch.testing.ExpectedFailure;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that the trackers have lost and followers report, and the operator's decisions. */
class DivergenceTest extends DivergenceFixture {
  private static final String WITHDRAWAL_NOTE = "the name is then withdrawn";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostWritesWaitForAnImportThatAdoptsThemWhole(boolean isRestore) throws Exception {
    for (String name : List.of("withdrawn", "undone", "replaced", "deleted", "reused")) {
      node.publishTitle(name, 1);
    }
    node.changeState("undone", WITHDRAWN);
    ControlTable.Page backup = group.table.readAll();
    List<TitleRecord> saved = node.catalogue.listRecords();
    node.publishTitle("new", 2);
    node.changeState("withdrawn", WITHDRAWN);
    node.changeState("undone", AVAILABLE);
    node.publishTitle("replaced", 2);
    node.publishTitle("replaced", 3);
    node.changeState("deleted", DELETED);
    node.changeState("reused", DELETED);
    node.publishTitle("reused", 2);
    List<TitleRecord> expected = node.catalogue.listRecords();
    loseWrites(server, backup, isRestore);

    server.pollNode(node);

    assertThat(node.divergence.getSummary().names())
        .containsExactly("deleted", "new", "replaced", "reused", "undone", "withdrawn");
    assertThat(node.catalogue.listRecords()).isEqualTo(saved);
    assertThat(importAll()).hasSize(6).allMatch(title -> title.conflicts().isEmpty());
    assertThat(node.catalogue.listRecords()).isEqualTo(expected);
    assertThat(server.pollNode(node).isDiverged()).isFalse();
    assertThat(server.divergedRecords).isEmpty();
    assertThat(node.publishTitle("next", 1).title().id()).isGreaterThan(60_000);
  }

  @Test
  void divergenceRefusesEveryWriteButAWithdrawal() throws Exception {
    node.publishTitle("film", 1);
    node.publishTitle("film", 2);
    ControlTable.Page backup = group.table.readAll();
    node.publishTitle("series", 1);
    loseWrites(server, backup, true);
    server.pollNode(node);

    assertThatThrownBy(() -> node.publishTitle("other", 1))
        .hasMessageContainingAll("diverged", "server-1", "catalogue import", "catalogue discard");
    assertThatThrownBy(() -> node.changeState("film", DELETED)).hasMessageContaining("diverged");
    node.changeState("film", WITHDRAWN);
    assertThatThrownBy(() -> node.changeState("film", AVAILABLE)).hasMessageContaining("diverged");
    node.catalogue.deleteRecords(node.catalogue.listAllReplacedRecords());

    assertThat(node.readStates("film")).containsExactly(WITHDRAWN, WITHDRAWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withdrawalOfATitleThatOnlyAFollowerHasOutlastsTheImport(boolean isLostAgain)
      throws Exception {
    ControlTable.Page backup = group.table.readAll();
    int titleId = node.publishTitle("film", 1).title().id();
    ControlTable.Page newerBackup = group.table.readAll();
    loseWrites(server, backup, true);
    server.pollNode(node);
    assertThat(node.catalogue.findDivergedRecord("film", titleId).state()).isEqualTo(AVAILABLE);

    assertThat(node.catalogue.changeState(node.createGuard(), "film", WITHDRAWN)).isTrue();

    assertThat(node.catalogue.getUnavailableIds()).containsExactly(titleId);
    assertThat(node.catalogue.getWithdrawalSequences()).containsOnlyKeys("film");
    if (isLostAgain) {
      loseWrites(server, newerBackup, true);
      server.pollNode(node);
    }
    importAll();
    assertThat(node.readStates("film")).containsExactly(WITHDRAWN);
    node.changeState("film", AVAILABLE);
    assertThat(node.catalogue.getUnavailableIds()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followersThatReturnAfterADecisionRaiseOnlyTheirOwnLaterWrites(boolean isImport)
      throws Exception {
    ControlTable.Page backup = group.table.readAll();
    var ahead = new ModelFollower("server-3", signer);
    node.publishTitle("film", 1);
    other.pollNode(node);
    node.changeState("film", WITHDRAWN);
    server.pollNode(node);
    node.publishTitle("series", 1);
    loseWrites(ahead, backup, true);
    server.pollNode(node);
    node.resolveTitles(DivergenceSelection.ALL, isImport);

    for (ModelFollower follower : List.of(server, other, ahead)) {
      follower.pollNode(node);
    }

    assertThat(node.divergence.getSummary().names()).containsExactly("series");
    assertThat(other.divergedRecords).isEmpty();
    assertThat(node.readStates("film")).isEqualTo(isImport ? List.of(WITHDRAWN) : List.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followerThatWasAheadOfAnImportExtendsIt(boolean isServed) throws Exception {
    ControlTable.Page backup = group.table.readAll();
    node.publishTitle("film", 1);
    other.pollNode(node);
    CatalogueEntry successor = node.publishTitle("film", 2);
    server.pollNode(node);
    if (isServed) {
      node.catalogue.markServed(List.of(TitleRecord.fromEntry(successor)));
    }
    loseWrites(server, backup, true);
    other.pollNode(node);
    importAll();
    server.pollNode(node);

    assertThat(importAll().getFirst().conflicts()).isEmpty();
    assertThat(node.catalogue.findTitle("film")).isEqualTo(successor);
    assertThat(node.catalogue.isServed(successor.title().id())).isEqualTo(isServed);
  }

  @ParameterizedTest
  @ValueSource(strings = {"film", "episode"})
  void lostTitleWhoseIdIsReusedIsReportedAndNotRenumbered(String laterName) throws Exception {
    ControlTable.Page empty = group.table.readAll();
    node.publishTitle("film", 1);
    node.changeState("film", WITHDRAWN);
    loseWrites(server, empty, false);
    CatalogueEntry later = node.publishTitle(laterName, 2);
    assertThat(later.title().id()).isZero();
    server.pollNode(node);

    DivergedTitle title = importAll().getFirst();

    assertThat(title.conflicts().getFirst()).contains("have given id 0");
    assertThat(title.commands().getFirst()).endsWith("--name=film 0.title.11111111.discarded");
    assertThat(title.commands().contains("sowatch policy withdraw-title film"))
        .isEqualTo(!laterName.equals("film"));
    assertThat(node.catalogue.listRecords()).extracting(TitleRecord::entry).containsExactly(later);
    assertThat(node.readStates("film")).doesNotContain(AVAILABLE);
    assertThat(node.catalogue.findDivergedRecord("film", 0).state()).isEqualTo(WITHDRAWN);
  }

  @Test
  void rollbackThatLostMoreIdsThanTheGapIsReported() throws Exception {
    List<SignedTitleRecord> lost = loseMoreIdsThanTheGap();
    CatalogueEntry episode = node.publishTitle("episode", 3);
    for (int start = 0; start < lost.size(); start += 500) {
      var batch = lost.subList(start, Math.min(lost.size(), start + 500));
      node.divergence.recordReport(new DivergenceReport("server-1", batch), signer);
    }

    assertThat(importAll())
        .hasSize(2_100)
        .filteredOn(each -> !each.conflicts().isEmpty())
        .hasSize(1);
    assertThat(node.catalogue.listRecords()).hasSize(2_101);
    assertThat(node.catalogue.findTitle("episode")).isEqualTo(episode);
  }

  @ExpectedFailure("reused-id-holdings")
  @Test
  void rollbackThatLostMoreIdsThanTheGapReusesNone() throws Exception {
    int maxLostId =
        loseMoreIdsThanTheGap().stream()
            .mapToInt(each -> each.record().getId())
            .max()
            .orElseThrow();

    assertThat(node.publishTitle("episode", 3).title().id()).isGreaterThan(maxLostId);
  }

  /** Returns the records from before the rollback. */
  private List<SignedTitleRecord> loseMoreIdsThanTheGap() throws Exception {
    node.publishTitle("series", 1);
    ControlTable.Page copy = group.table.readAll();
    node.catalogue.registerTitles(
        node.createGuard(),
        IntStream.range(0, 2_100)
            .mapToObj(index -> MockControlGroup.createRegistration("film " + index, 2))
            .toList(),
        null);
    List<SignedTitleRecord> lost = node.readSnapshot(signer);
    loseWrites(server, copy, false);
    group.writeValue(TitleIdGaps.COLD_START_KEY, "");
    return lost;
  }

  @Test
  void replacedTitleWhoseIdIsReusedIsReportedWithItsSuccessor() throws Exception {
    ControlTable.Page empty = group.table.readAll();
    node.publishTitle("film", 1);
    node.publishTitle("film", 2);
    loseWrites(server, empty, false);
    node.publishTitle("episode", 3);
    server.pollNode(node);

    DivergedTitle title = importAll().getFirst();

    assertThat(title.changes()).hasSize(2);
    assertThat(title.commands())
        .containsExactly("sowatch publish --name=film 1.title.22222222.discarded");
  }

  @Test
  void titleThatKeptAReusedIdIsReportedAtOnceAfterASecondLoss() throws Exception {
    ControlTable.Page empty = group.table.readAll();
    node.publishTitle("film", 1);
    loseWrites(server, empty, false);
    node.publishTitle("episode", 2);
    loseWrites(server, empty, false);

    server.pollNode(node);

    assertThat(node.divergence.getSummary().names()).containsExactly("episode", "film");
    assertThat(importAll()).extracting(title -> title.conflicts().size()).containsExactly(0, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacementBetweenTwoLossesGetsTheEarlierLostWithdrawal(boolean isDecisionFirst)
      throws Exception {
    List<DivergedTitle> titles = loseDecisionAndPublication(WITHDRAWN, 2, isDecisionFirst);

    assertThat(node.readStates("film")).isNotEmpty().containsOnly(WITHDRAWN);
    assertThat(titles.getLast().conflicts().getFirst()).endsWith(WITHDRAWAL_NOTE);
    if (isDecisionFirst) {
      assertThat(titles.getLast().commands().getFirst()).contains("--replace", "22222222");
    }
  }

  @Test
  void publicationBetweenTwoLossesIsNotDeletedByAnEarlierLostDeletion() throws Exception {
    List<DivergedTitle> titles = loseDecisionAndPublication(DELETED, 2, false);

    assertThat(node.readStates("film")).containsExactly(WITHDRAWN, AVAILABLE);
    assertThat(titles.getLast().commands()).containsExactly("sowatch policy withdraw-title film");
  }

  @Test
  void differentHistoriesOfOneNameAreNotOrderedByTheirClocks() throws Exception {
    node.publishTitle("film", 1);
    ControlTable.Page backup = group.table.readAll();
    node.changeState("film", DELETED);
    loseWrites(server, backup, true);
    node.publishTitle("film", 2);
    loseWrites(other, backup, true);
    server.pollNode(node);
    other.pollNode(node);

    DivergedTitle title = importAll().getFirst();

    assertThat(title.followerIds()).containsExactly("server-1", "server-2");
    assertThat(title.commands()).singleElement().asString().contains("publish --replace");
    assertThat(node.readStates("film")).containsExactly(WITHDRAWN);
  }

  @Test
  void lostDeletionOnlyWithdrawsATitleThatWasPublishedAgain() throws Exception {
    node.publishTitle("film", 1);
    ControlTable.Page backup = group.table.readAll();
    node.changeState("film", DELETED);
    loseWrites(server, backup, true);
    node.publishTitle("film", 1);
    server.pollNode(node);

    assertThat(importAll().getFirst().conflicts().getFirst()).endsWith(WITHDRAWAL_NOTE);
    assertThat(node.readStates("film")).containsExactly(WITHDRAWN);
  }

  @Test
  void lostUndoDoesNotReverseALaterWithdrawalThatChangedNothing() throws Exception {
    node.publishTitle("film", 1);
    node.changeState("film", WITHDRAWN);
    ControlTable.Page backup = group.table.readAll();
    node.changeState("film", AVAILABLE);
    loseWrites(server, backup, true);
    node.changeState("film", WITHDRAWN);
    server.pollNode(node);

    assertThat(importAll().getFirst().conflicts().getFirst()).endsWith(WITHDRAWAL_NOTE);
    assertThat(node.readStates("film")).containsExactly(WITHDRAWN);
  }

  @ParameterizedTest
  @EnumSource(names = {"WITHDRAWN", "DELETED"})
  void lostReplacementDoesNotReverseALaterDecision(TitleRecord.State state) throws Exception {
    node.publishTitle("film", 1);
    ControlTable.Page backup = group.table.readAll();
    node.publishTitle("film", 2);
    loseWrites(server, backup, true);
    node.changeState("film", state);
    server.pollNode(node);

    assertThat(importAll().getFirst().commands().getFirst()).contains("1.title.22222222");
    assertThat(node.readStates("film")).containsExactly(state);
  }

  @Test
  void lostTitleDoesNotReviveANameThatWasPublishedAndDeletedSince() throws Exception {
    ControlTable.Page empty = group.table.readAll();
    node.publishTitle("film", 1);
    loseWrites(server, empty, true);
    node.publishTitle("film", 2);
    node.changeState("film", DELETED);
    server.pollNode(node);

    assertThat(importAll().getFirst().conflicts()).isNotEmpty();
    assertThat(node.readStates("film")).containsExactly(DELETED);
  }

  @Test
  void successorGetsTheLostWithdrawalOfATitleThatHasExpired() throws Exception {
    node.publishTitle("film", 1);
    ControlTable.Page backup = group.table.readAll();
    node.changeState("film", WITHDRAWN);
    loseWrites(server, backup, true);
    node.publishTitle("film", 2);
    node.catalogue.deleteRecords(node.catalogue.listAllReplacedRecords());
    server.pollNode(node);

    importAll();

    assertThat(node.readStates("film")).containsExactly(DELETED, WITHDRAWN);
  }

  @Test
  void expiryThatBothHistoriesHaveIsNoDivergence() throws Exception {
    node.publishTitle("film", 1);
    node.publishTitle("film", 2);
    ControlTable.Page backup = group.table.readAll();
    node.catalogue.deleteRecords(node.catalogue.listAllReplacedRecords());
    loseWrites(server, backup, true);
    node.catalogue.deleteRecords(node.catalogue.listAllReplacedRecords());

    assertThat(server.pollNode(node).isSnapshot()).isTrue();
    assertThat(server.divergedRecords).isEmpty();
  }

  @Test
  void drillsWritesAreDiscardedAndProductionsAreImported() throws Exception {
    node.publishTitle("film", 1);
    ControlTable.Page backup = group.table.readAll();
    node.changeState("film", DELETED);
    long drillVersion = node.catalogue.findRecord(0).version();
    loseWrites(other, backup, true);
    node.publishTitle("series", 2);
    loseWrites(server, backup, true);
    server.pollNode(node);
    other.pollNode(node);
    assertThat(node.catalogue.getUnavailableIds()).isEmpty();

    assertThat(node.resolveTitles(new DivergenceSelection(Set.of(), other.id), false))
        .extracting(DivergedTitle::name)
        .containsExactly("film");
    importAll();

    assertThat(node.readStates("film")).containsExactly(AVAILABLE);
    assertThat(node.readStates("series")).containsExactly(AVAILABLE);
    assertThat(node.catalogue.findRecord(0).version()).isGreaterThan(drillVersion);
    assertThat(other.pollNode(node).isDiverged()).isFalse();
    assertThat(other.divergedRecords).isEmpty();
  }

  @Test
  void withdrawalOfALostNameOutlastsADiscardAndStopsTitlesThatAreReportedLater() throws Exception {
    ControlTable.Page backup = group.table.readAll();
    node.publishTitle("film", 1);
    server.pollNode(node);
    CatalogueEntry successor = node.publishTitle("film", 2);
    loseWrites(other, backup, true);
    server.pollNode(node);
    node.changeState("film", WITHDRAWN);
    node.resolveTitles(DivergenceSelection.ALL, false);

    other.pollNode(node);

    assertThat(server.pollNode(node).withdrawnEntries()).containsExactly(successor);
    assertThat(node.catalogue.getUnavailableIds()).containsExactlyInAnyOrder(0, 1);
    importAll();
    assertThat(node.readStates("film")).containsOnly(WITHDRAWN);
  }

  @Test
  void titleThatIsNotAdoptedGetsNoLists() throws Exception {
    node.publishTitle("film", 1);
    ControlTable.Page backup = group.table.readAll();
    node.publishTitle("film", 2);
    loseWrites(server, backup, true);
    server.pollNode(node);
    assertThat(node.catalogue.getUnavailableIds()).isEmpty();

    node.resolveTitles(DivergenceSelection.ALL, false);

    assertThat(node.catalogue.getUnavailableIds()).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void deletionThatItsHistoryHasFollowedByAPublicationStopsNothing(int digit) throws Exception {
    ControlTable.Page backup = group.table.readAll();
    node.publishTitle("film", digit);
    node.changeState("film", DELETED);
    node.publishTitle("film", 1);
    loseWrites(server, backup, true);
    node.publishTitle("film", 1);
    server.pollNode(node);

    assertThat(importAll().getFirst().commands()).isEmpty();
    assertThat(node.readStates("film")).containsExactly(AVAILABLE);
  }

  @Test
  void lostWithdrawalIsNamedAndThenBindsAnEquivalentName() throws Exception {
    String composed = "caf\u00e9";
    ControlTable.Page backup = group.table.readAll();
    node.publishTitle("cafe\u0301", 1);
    node.changeState("cafe\u0301", WITHDRAWN);
    loseWrites(server, backup, true);
    node.publishTitle(composed, 1);
    server.pollNode(node);
    assertThat(node.divergence.findReportedWithdrawals().get(composed)).containsExactly(server.id);

    assertThat(importAll().getFirst().enforcingCommand()).contains("withdraw-title", composed);
    assertThat(node.catalogue.listRecords())
        .extracting(TitleRecord::state)
        .containsExactly(WITHDRAWN);
  }

  @Test
  void restoreKeepsOnlyTheReportsThatFollowersRepeat() throws Exception {
    node.publishTitle("film", 1);
    ControlTable.Page backup = group.table.readAll();
    node.changeState("film", DELETED);
    loseWrites(other, backup, true);
    node.publishTitle("series", 2);
    loseWrites(server, backup, true);
    server.pollNode(node);
    other.pollNode(node);
    ControlTable.Page divergedBackup = group.table.readAll();
    node.resolveTitles(new DivergenceSelection(Set.of(), other.id), false);
    loseWrites(other, divergedBackup, true);
    server.pollNode(node);

    assertThat(importAll()).extracting(DivergedTitle::name).containsExactly("series");
    assertThat(node.readStates("film")).containsExactly(AVAILABLE);
  }

  @Test
  void repeatedDeletionAndAPublicationOfAnotherLostHistoryConflict() throws Exception {
    ControlTable.Page empty = group.table.readAll();
    node.publishTitle("film", 1);
    node.changeState("film", DELETED);
    ControlTable.Page backup = group.table.readAll();
    node.publishTitle("film", 2);
    loseWrites(server, backup, true);
    node.changeState("film", DELETED);
    loseWrites(server, empty, false);
    server.pollNode(node);

    assertThat(importAll().getFirst().commands())
        .containsExactly("sowatch publish --name=film 1.title.22222222.discarded");
    assertThat(node.readStates("film")).isEmpty();
  }

  @Test
  void lostDeletionStopsTheTitleThatItsHistoryHadReplaced() throws Exception {
    node.publishTitle("film", 1);
    ControlTable.Page backup = group.table.readAll();
    node.publishTitle("film", 2);
    node.changeState("film", DELETED);
    loseWrites(server, backup, true);
    node.publishTitle("film", 1);
    server.pollNode(node);
    assertThat(node.divergence.findReportedWithdrawals().keySet()).containsExactly("film");

    importAll();

    assertThat(node.readStates("film")).containsExactly(WITHDRAWN);
  }

  @Test
  void titleWithManyPublicationsStillFollowsTheDeletionOfItsName() throws Exception {
    node.publishTitle("film", 1);
    node.changeState("film", DELETED);
    ControlTable.Page backup = group.table.readAll();
    for (int count = 0; count <= SignedTitleRecord.MAX_WRITE_ID_COUNT; count++) {
      node.publishTitle("film", 2);
    }
    loseWrites(server, backup, true);
    server.pollNode(node);
    assertThat(node.catalogue.getUnavailableIds()).containsExactly(0);

    importAll();

    assertThat(node.readStates("film")).containsExactly(DELETED, AVAILABLE);
  }

  @Test
  void lateDiscardDoesNotDropALaterReport() throws Exception {
    ControlTable.Page backup = group.table.readAll();
    node.publishTitle("film", 1);
    loseWrites(server, backup, true);
    WriteGuard abandoned = node.createGuard();
    server.pollNode(node);

    GuardedWriteTest.assertConflict(
        () -> node.divergence.resolveTitles(abandoned, DivergenceSelection.ALL, false), true);
    assertThat(node.divergence.getSummary().names()).containsExactly("film");
  }

  @Test
  void importWhoseResponseIsLostStillReturnsItsConflicts() throws Exception {
    ControlTable.Page empty = group.table.readAll();
    node.publishTitle("it's new", 1);
    loseWrites(server, empty, false);
    node.publishTitle("episode", 2);
    server.pollNode(node);
    node.loseNextResponse(() -> true);

    assertThat(importAll().getFirst().commands())
        .containsExactly("sowatch publish --name='it'\\''s new' 0.title.11111111.discarded");
  }

  /** Loses a decision, then a publication, and imports each follower's report by itself. */
  private List<DivergedTitle> loseDecisionAndPublication(
      TitleRecord.State state, int digit, boolean isDecisionFirst) throws Exception {
    node.publishTitle("film", 1);
    ControlTable.Page backup = group.table.readAll();
    node.changeState("film", state);
    loseWrites(server, backup, true);
    node.publishTitle("film", digit);
    loseWrites(other, backup, true);
    (isDecisionFirst ? server : other).pollNode(node);
    importAll();
    (isDecisionFirst ? other : server).pollNode(node);
    return importAll();
  }
}
