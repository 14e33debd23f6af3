package com.sowatch.tracker.control;

import static com.sowatch.admin.TitleRecord.State.AVAILABLE;
import static com.sowatch.admin.TitleRecord.State.DELETED;
import static com.sowatch.admin.TitleRecord.State.WITHDRAWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.auth.DocumentSigner;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores, and the records that followers return afterwards. */
class ControlBackupTest {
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

  @ParameterizedTest
  @EnumSource(names = {"WITHDRAWN", "DELETED"})
  void returnedReplacementDoesNotReverseALaterDecision(TitleRecord.State state) throws Exception {
    node.publishTitle("film", 1);
    ControlBackup backup = node.createBackup();
    TitleRecord lost = TitleRecord.fromEntry(node.publishTitle("film", 2));
    loseGroup();
    restoreBackup(backup);
    node.changeState("film", state);
    restoreBackup(backup);

    node.returnRecord(lost);

    assertThat(node.readStates("film")).containsExactly(state, WITHDRAWN);
  }

  @Test
  void returnedUndoDoesNotReverseALaterWithdrawalThatChangedNothing() throws Exception {
    node.publishTitle("film", 1);
    node.changeState("film", WITHDRAWN);
    ControlBackup backup = node.createBackup();
    node.changeState("film", AVAILABLE);
    TitleRecord lost = node.catalogue.findRecord(0);
    loseGroup();
    restoreBackup(backup);
    await().until(() -> System.currentTimeMillis() > lost.version());
    node.changeState("film", WITHDRAWN);

    node.returnRecord(lost);

    assertThat(node.readStates("film")).containsExactly(WITHDRAWN);
    assertThat(node.catalogue.findRecord(0).isNewerThan(lost)).isTrue();
  }

  @Test
  void returnedTitleWithAHigherIdDoesNotReplaceALaterOne() throws Exception {
    restoreBackup(node.createBackup());
    node.publishTitle("film", 1);
    node.changeState("film", DELETED);
    CatalogueEntry later = node.publishTitle("film", 2);

    node.returnRecord(createRecord("film", later.title().id() + 1_000));

    assertThat(node.catalogue.findTitle("film")).isEqualTo(later);
    assertThat(node.readStates("film")).containsExactly(DELETED, AVAILABLE, WITHDRAWN);
  }

  @Test
  void successorThatARollbackLostRegainsItsName() throws Exception {
    restoreBackup(node.createBackup());
    CatalogueEntry first = node.publishTitle("film", 1);
    TitleRecord successor = createRecord("film", first.title().id() + 1);

    node.returnRecord(successor);
    node.returnRecord(
        new TitleRecord(first, AVAILABLE, Long.MAX_VALUE, System.currentTimeMillis() + 1));

    assertThat(node.catalogue.findTitle("film")).isEqualTo(successor.entry());
  }

  @Test
  @ExpectedFailure("K8")
  void restoreWithASlowClockRaisesTheRoutingVersion() throws Exception {
    var backup = new ControlTable();
    long lostVersion = startRouting(backup, Instant.now());
    loseGroup();

    assertThat(startRouting(backup, Instant.now().minusSeconds(3_600))).isGreaterThan(lostVersion);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreSoonAfterARecoveryRaisesTheRoutingVersion(boolean isForced) throws Exception {
    var backup = new ControlTable();
    long restoredVersion = startRouting(backup, Instant.now());
    if (isForced) {
      group.table.applyTransaction(TermOpening.createTransaction(group.table, 2, "recovery"));
    } else {
      new Setting<>(node.store, ControlPlane.LAYOUT_KEY, Object.class, null)
          .updateInNewEpoch(layout -> layout);
    }
    long lostVersion = readRoutingVersion();
    loseGroup();

    assertThat(lostVersion).isGreaterThan(restoredVersion + 1_000_000);
    assertThat(startRouting(backup, Instant.now().plusSeconds(5))).isGreaterThan(lostVersion);
  }

  private long startRouting(ControlTable backup, Instant time) throws InterruptedException {
    node.store.runTransaction(draft -> {
      RoutingVersion.writeRestoredVersion(draft, node.store.getCopy(), backup, time.toEpochMilli());
      return true;
    });
    return readRoutingVersion();
  }

  @Test
  void replacementAfterARestoreInheritsAReturnedWithdrawal() throws Exception {
    CatalogueEntry first = node.publishTitle("film", 1);
    restoreBackup(node.createBackup());
    node.publishTitle("film", 2);

    node.returnRecord(new TitleRecord(first, WITHDRAWN, 0, 1_000));

    assertThat(node.readStates("film")).containsExactly(WITHDRAWN, WITHDRAWN);
  }

  @Test
  void unchangedPublicationDoesNotLetAReplacementEraseAWithdrawal() throws Exception {
    CatalogueEntry first = node.publishTitle("film", 1);
    restoreBackup(node.createBackup());
    node.publishTitle("film", 1);
    node.publishTitle("film", 2);

    node.returnRecord(new TitleRecord(first, WITHDRAWN, 0, 1_000));

    assertThat(node.readStates("film")).containsExactly(WITHDRAWN, WITHDRAWN);
  }

  @Test
  void returnedWithdrawalReachesEveryReplacement() throws Exception {
    CatalogueEntry first = node.publishTitle("film", 1);
    restoreBackup(node.createBackup());
    node.publishTitle("film", 2);
    node.publishTitle("film", 3);

    node.returnRecord(new TitleRecord(first, WITHDRAWN, 0, 1_000));

    assertThat(node.readStates("film")).containsExactly(WITHDRAWN, WITHDRAWN, WITHDRAWN);
  }

  @Test
  void returnedReplacementDoesNotDisplaceATitleThatWasPublishedAgain() throws Exception {
    CatalogueEntry first = node.publishTitle("film", 1);
    restoreBackup(node.createBackup());
    node.publishTitle("film", 1);

    node.returnRecord(createRecord("film", 1));
    node.returnRecord(new TitleRecord(first, AVAILABLE, Long.MAX_VALUE, 1_000));

    assertThat(node.catalogue.findTitle("film")).isEqualTo(first);
  }

  @Test
  void returnedDeletionDoesNotDeleteATitleThatWasPublishedAgain() throws Exception {
    CatalogueEntry first = node.publishTitle("film", 1);
    restoreBackup(node.createBackup());
    node.publishTitle("film", 1);

    node.returnRecord(new TitleRecord(first, DELETED, 0, 1_000));

    assertThat(node.catalogue.findTitle("film")).isNotNull();
  }

  @ParameterizedTest
  @CsvSource({"DELETED, true", "DELETED, false", "WITHDRAWN, true", "WITHDRAWN, false"})
  void publicationSupersedesOnlyTheDeletionOfARemovedKey(
      TitleRecord.State state, boolean isReturnedFirst) throws Exception {
    var lost =
        new TitleRecord(node.publishTitle("film", 1), state, 0, System.currentTimeMillis() + 1);
    await().until(() -> System.currentTimeMillis() > lost.version());
    ControlBackup backup = node.createBackup();
    loseGroup();
    restoreBackup(backup);
    List<SignedTitleRecord> returned = List.of(new SignedTitleRecord(lost, ""));
    var signer = new DocumentSigner(KeyRing.generate(), "catalogue");

    if (isReturnedFirst) {
      assertThat(node.catalogue.mergeRecords(returned, signer)).containsExactly(0);
      assertThat(node.catalogue.findRecord(0).version()).isZero();
      node.publishTitle("film", 1);
    } else {
      node.publishTitle("film", 1);
      assertThat(node.catalogue.mergeRecords(returned, signer)).containsExactly(0);
    }

    assertThat(node.catalogue.findRecord(0).version() > lost.version()).isEqualTo(state == DELETED);
  }

  @Test
  void returnedReplacementKeepsItsRetention() throws Exception {
    node.publishTitle("film", 1);
    ControlBackup backup = node.createBackup();
    node.catalogue.registerTitles(
        node.createGuard(),
        List.of(MockControlGroup.createRegistration("film", 2)),
        Duration.ofHours(100));
    List<TitleRecord> lost = node.catalogue.listRecords("film");
    loseGroup();
    restoreBackup(backup);

    for (TitleRecord record : lost.reversed()) {
      node.returnRecord(record);
    }

    assertThat(node.catalogue.listRecords("film")).isEqualTo(lost);
  }

  @Test
  void returnedWithdrawalKeepsTheRetentionOfALaterReplacement() throws Exception {
    CatalogueEntry first = node.publishTitle("film", 1);
    restoreBackup(node.createBackup());
    node.catalogue.registerTitles(
        node.createGuard(), List.of(MockControlGroup.createRegistration("film", 2)), Duration.ZERO);
    long expectedSecond = node.catalogue.findRecord(0).deletionEpochSecond();

    node.returnRecord(new TitleRecord(first, WITHDRAWN, 0, 1_000));

    assertThat(node.catalogue.findRecord(0).deletionEpochSecond()).isEqualTo(expectedSecond);
    assertThat(node.catalogue.findRetentionSeconds(0)).isZero();
  }

  @Test
  void lostTitlePrecedesTheOneThatItYieldedTo() throws Exception {
    node.publishTitle("film", 1);
    ControlBackup backup = node.createBackup();
    TitleRecord lost = node.catalogue.findRecord(node.publishTitle("film", 2).title().id());
    loseGroup();
    restoreBackup(backup);
    CatalogueEntry first = node.publishTitle("film", 1);
    node.returnRecord(lost);

    CatalogueEntry third = node.publishTitle("film", 3);

    assertThat(node.catalogue.listSuccession("film"))
        .extracting(TitleRecord::entry)
        .containsExactly(lost.entry(), first, third);
  }

  @Test
  void returnedSuccessorIsKnownToHaveBeenServed() throws Exception {
    node.publishTitle("film", 1);
    ControlBackup backup = node.createBackup();
    node.publishTitle("film", 2);
    long revision = node.store.readLatestRevision();
    group.writeValue(Catalogue.SERVED_PREFIX + 1, "5");
    node.store.confirmCopy();
    var signer = new DocumentSigner(KeyRing.generate(), "catalogue");
    List<SignedTitleRecord> lost = node.catalogue.readChanges(revision, signer, "", "").records();
    loseGroup();
    restoreBackup(backup);

    node.catalogue.mergeRecords(lost, signer);

    assertThat(node.store.getValue(Catalogue.SERVED_PREFIX + 1)).isEqualTo("5");
  }

  @Test
  void restoreKeepsTheRetentionOfAReplacedTitle() throws Exception {
    node.publishTitle("film", 1);
    node.publishTitle("film", 2);
    ControlBackup backup = node.createBackup();
    loseGroup();

    restoreBackup(backup);

    assertThat(node.catalogue.findRetentionSeconds(0)).isEqualTo(86_400);
  }

  @Test
  void undoDoesNotReviveALostTitleOfADeletedName() throws Exception {
    node.publishTitle("film", 1);
    restoreBackup(node.createBackup());
    node.changeState("film", DELETED);
    node.returnRecord(createRecord("film", 1));
    node.publishTitle("film", 3);

    node.changeState("film", AVAILABLE);

    assertThat(node.readStates("film")).containsExactly(DELETED, WITHDRAWN, AVAILABLE);
  }

  @Test
  void laterWithdrawalKeepsTheRetentionOfALostReplacement() throws Exception {
    CatalogueEntry first = node.publishTitle("film", 1);
    restoreBackup(node.createBackup());
    long deletionSecond = Instant.now().plus(Duration.ofDays(30)).getEpochSecond();
    long replacementMs = System.currentTimeMillis() + 1;
    await().until(() -> System.currentTimeMillis() > replacementMs);
    node.changeState("film", WITHDRAWN);

    node.returnRecord(new TitleRecord(first, AVAILABLE, deletionSecond, 10));
    node.returnRecord(
        new TitleRecord(createRecord("film", 1).entry(), AVAILABLE, 0, replacementMs));

    assertThat(node.catalogue.findRecord(0).deletionEpochSecond())
        .isGreaterThanOrEqualTo(deletionSecond);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacementBetweenTwoLossesInheritsAnEarlierLostWithdrawal(boolean isDecisionFirst)
      throws Exception {
    loseDecisionAndPublication(WITHDRAWN, 2, isDecisionFirst);

    assertThat(node.readStates("film")).containsExactly(WITHDRAWN, WITHDRAWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void publicationBetweenTwoLossesOutlastsAnEarlierLostDeletion(boolean isDecisionFirst)
      throws Exception {
    loseDecisionAndPublication(DELETED, 1, isDecisionFirst);

    assertThat(node.readStates("film")).containsExactly(AVAILABLE);
  }

  @Test
  void restoredPublicationRevivesATitleWhoseEarlierDeletionWasReturned() throws Exception {
    var lost = new TitleRecord(node.publishTitle("film", 1), DELETED, 0, 1_000);
    ControlBackup backup = node.createBackup();
    loseGroup();
    node.returnRecord(lost);

    restoreBackup(backup);

    assertThat(node.readStates("film")).containsExactly(AVAILABLE);
  }

  private void loseDecisionAndPublication(
      TitleRecord.State state, int digit, boolean isDecisionFirst) throws Exception {
    node.publishTitle("film", 1);
    ControlBackup backup = node.createBackup();
    node.changeState("film", state);
    var signer = new DocumentSigner(KeyRing.generate(), "catalogue");
    List<SignedTitleRecord> firstLost = node.catalogue.readChanges(0, signer, "", "").records();
    loseGroup();
    restoreBackup(backup);
    await().until(() -> System.currentTimeMillis() > firstLost.getFirst().record().version());
    node.publishTitle("film", digit);
    List<SignedTitleRecord> secondLost = node.catalogue.readChanges(0, signer, "", "").records();
    loseGroup();
    restoreBackup(backup);
    node.catalogue.mergeRecords(isDecisionFirst ? firstLost : secondLost.reversed(), signer);
    node.catalogue.mergeRecords(isDecisionFirst ? secondLost.reversed() : firstLost, signer);
  }

  @Test
  void successorInheritsTheReturnedWithdrawalOfAnExpiredTitle() throws Exception {
    CatalogueEntry first = node.publishTitle("film", 1);
    restoreBackup(node.createBackup());
    node.publishTitle("film", 2);
    node.catalogue.deleteRecords(node.catalogue.listReplacedRecords("film"));

    node.returnRecord(new TitleRecord(first, WITHDRAWN, 0, 1_000));

    assertThat(node.readStates("film")).containsExactly(DELETED, WITHDRAWN);
  }

  @Test
  void restoreDividesANameWithManyTitlesAmongTransactions() throws Exception {
    for (int count = 0; count < 3; count++) {
      node.catalogue.registerTitles(
          node.createGuard(),
          IntStream.range(0, 500)
              .mapToObj(index -> MockControlGroup.createRegistration("film", index % 2))
              .toList(),
          Duration.ofDays(1));
    }
    List<TitleRecord> expected = node.catalogue.listRecords("film");
    ControlBackup backup = node.createBackup();
    loseGroup();

    restoreBackup(backup);

    assertThat(node.catalogue.listRecords("film")).hasSize(1_500).isEqualTo(expected);
    assertThat(node.maxRequestBytes).hasValueLessThan(500_000);
  }

  @Test
  void deletionFromBeforeARecoveryDoesNotStopItsLostSuccessor() throws Exception {
    node.publishTitle("film", 1);
    node.changeState("film", DELETED);
    group.forceRecovery();

    node.returnRecord(createRecord("film", 1));

    assertThat(node.readStates("film")).containsExactly(DELETED, AVAILABLE);
  }

  @Test
  void idsSkipABlockOnceAReturnedRecordShowsALoss() throws Exception {
    node.returnRecord(createRecord("film", 3));

    assertThat(node.publishTitle("series", 1).title().id()).isGreaterThan(60_000);
  }

  @Test
  @ExpectedFailure("K7")
  void emptyTrackersDoNotReuseAnIdThatNoFollowerReturns() throws Exception {
    int lostId = node.publishTitle("film", 2).title().id();
    loseGroup();

    assertThat(node.publishTitle("episode", 3).title().id()).isNotEqualTo(lostId);
  }

  @Test
  void registrationsWaitAfterAFoundingARestartAndANewEpoch() {
    long startNs = Duration.ofSeconds(100).toNanos();
    long retryHoldNs = RegistrationHold.RETRY_HOLD.toNanos();
    long pollHoldNs = RegistrationHold.POLL_HOLD.toNanos();
    assertThat(new RegistrationHold(true, 0).getRemainingNs(0)).isEqualTo(pollHoldNs);
    for (boolean isRestart : List.of(false, true)) {
      var hold = new RegistrationHold(isRestart, 0);
      hold.observeEpoch(0, startNs);
      assertThat(hold.getRemainingNs(startNs)).isEqualTo(retryHoldNs);
      hold.observeEpoch(0, 2 * startNs);
      assertThat(hold.getRemainingNs(2 * startNs)).isNegative();
      hold.observeEpoch(1, 3 * startNs);
      assertThat(hold.getRemainingNs(3 * startNs)).isEqualTo(pollHoldNs);
    }
  }

  @Test
  void registrationDuringARestoreTakesNoIdOfTheBackup() throws Exception {
    group.forceRecovery();
    CatalogueEntry film = node.publishTitle("film", 1);
    ControlBackup backup = node.createBackup();
    loseGroup();
    MockControlGroup.Node other = group.addNode();
    node.loseNextResponse(() -> other.publishTitle("episode", 2));

    restoreBackup(backup);

    assertThat(node.catalogue.findTitle("film")).isEqualTo(film);
    assertThat(node.catalogue.findTitle("episode").title().id())
        .isGreaterThan(film.title().id() + 50_000);
  }

  @Test
  void lateRestoreDoesNotReplaceALaterPolicy() throws Exception {
    ControlBackup backup = node.createBackup();
    WriteGuard abandoned = node.createGuard();
    setCopyBudget(25);

    GuardedWriteTest.assertConflict(() -> backup.restoreInto(node.store, abandoned, true), true);
    assertThat(readCopyBudget()).isEqualTo(25);
  }

  @Test
  void repeatedRestoreDoesNotReplaceALaterPolicy() throws Exception {
    ControlBackup backup = node.createBackup();
    WriteGuard guard = node.createGuard();
    backup.restoreInto(node.store, guard, false);
    setCopyBudget(25);

    backup.restoreInto(node.store, guard, false);

    assertThat(readCopyBudget()).isEqualTo(25);
  }

  @Test
  void conflictInALaterStepOfARestoreIsNotRetryable() throws Exception {
    WriteGuard laterGuard = node.createBackup().restoreInto(node.store, node.createGuard(), false);
    node.publishTitle("film", 1);

    GuardedWriteTest.assertConflict(() -> node.publishTitle(laterGuard, "film", 2), false);
  }

  @Test
  void trackerWithoutTheMapAsksBeforeReplacingIt() throws Exception {
    ControlBackup backup = node.createBackup();
    group.writeValue("maps/head", "1");

    assertThatThrownBy(() -> backup.restoreInto(node.store, node.createGuard(), false))
        .hasMessageContaining("replaces this cluster's maps");
  }

  @Test
  void returnedWithdrawalNeedsNoConfirmation() throws Exception {
    node.publishTitle("film", 1);
    ControlBackup backup = node.createBackup();
    node.changeState("film", WITHDRAWN);

    backup.restoreInto(node.store, node.createGuard(), false);

    assertThat(node.readStates("film")).containsExactly(WITHDRAWN);
  }

  @Test
  void restoreRaisesTheRoutingVersionAboveThoseOfTheSameHour() throws Exception {
    ControlBackup backup = node.createBackup();
    restoreBackup(backup);
    long firstVersion = readRoutingVersion();
    group.writeValue(ControlPlane.LAYOUT_KEY, "{}");
    long lostVersion = readRoutingVersion();
    loseGroup();
    long lossMs = System.currentTimeMillis();
    await().until(() -> System.currentTimeMillis() > lossMs);

    restoreBackup(backup);

    assertThat(lostVersion).isGreaterThan(firstVersion);
    assertThat(readRoutingVersion()).isGreaterThan(lostVersion).isLessThan(1L << 53);
  }

  private long readRoutingVersion() {
    return RoutingVersion.fromLayoutRevision(
        group.table, group.table.getEntry(ControlPlane.LAYOUT_KEY).revision());
  }

  private void setCopyBudget(int percent) throws InterruptedException {
    node.catalogue.updatePolicy(
        node.createGuard(), "budget", policy -> policy.withCopyBudgetPercent(percent));
  }

  private int readCopyBudget() {
    return PolicyMirror.parsePolicy(group.table.getEntry(ControlPlane.POLICY_KEY).value())
        .copyBudgetPercent();
  }

  private static TitleRecord createRecord(String name, int titleId) {
    return TitleRecord.fromEntry(MockControlGroup.createRegistration(name, 9).createEntry(titleId));
  }

  private void restoreBackup(ControlBackup backup) throws InterruptedException {
    backup.restoreInto(node.store, node.createGuard(), true);
  }

  private void loseGroup() throws IOException {
    stopGroup();
    startGroup();
  }
}
