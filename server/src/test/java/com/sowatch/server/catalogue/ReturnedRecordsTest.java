package com.sowatch.server.catalogue;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleHistory;
import com.sowatch.admin.TitleRecord;
import com.sowatch.server.MockTracker;
import com.sowatch.source.runtime.CloseStack;
import com.sowatch.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a follower returns to a catalogue that has lost records. */
@Execution(ExecutionMode.CONCURRENT)
class ReturnedRecordsTest {
  private final CloseStack resources = new CloseStack();
  @TempDir private Path directory;
  private MockTracker tracker;
  private TitleRecord film;

  @BeforeEach
  void startTracker() throws IOException {
    tracker = resources.push(new MockTracker());
    film = tracker.addTitle(0, "film");
  }

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @Test
  void deletionReturnsOnlyToItsOwnCluster() {
    tracker.clusterId = "drill";
    tracker.changeTitle(0, TitleRecord.State.DELETED, 0);
    pollOnce();

    tracker.clusterId = "production";
    tracker.records.put(0, film);
    assertThat(pollOnce().listRecords()).containsExactly(film);
    assertThat(tracker.records.values()).containsExactly(film);

    tracker.clusterId = "drill";
    pollOnce();
    assertThat(tracker.records.get(0).state()).isEqualTo(TitleRecord.State.DELETED);
  }

  @Test
  void recordsOfARestoredClusterReturnToAnEarlierEpochOnlyAfterItsRestore() {
    tracker.epoch = 500_000;
    tracker.changeTitle(0, TitleRecord.State.DELETED, 0);
    TitleRecord successor = tracker.addTitle(1, "film");
    pollOnce();

    tracker.epoch = 0;
    tracker.records.clear();
    tracker.records.put(0, film);
    assertThat(pollOnce().listRecords()).containsExactly(film);
    tracker.epoch = 1;
    pollOnce();
    assertThat(tracker.records.values()).containsExactly(film);

    tracker.epoch = 500_000;
    pollOnce();
    assertThat(tracker.records.get(0).state()).isEqualTo(TitleRecord.State.DELETED);
    assertThat(tracker.records.get(1)).isEqualTo(successor);
  }

  @Test
  void restoreWithASlightlyLowerEpochGetsEveryRecord() {
    tracker.epoch = 500_001;
    tracker.changeTitle(0, TitleRecord.State.DELETED, 0);
    pollOnce();

    tracker.epoch = 500_000;
    tracker.records.put(0, film);
    pollOnce();

    assertThat(tracker.records.get(0).state()).isEqualTo(TitleRecord.State.DELETED);
  }

  @Test
  void withdrawalsAndNewNamesReturnToAnEarlierEpochAndADeletionStillBinds() {
    tracker.epoch = 500_000;
    TitleRecord deleted = tracker.addTitle(1, "deleted");
    TitleRecord late = tracker.addTitle(2, "late");
    tracker.changeTitle(0, TitleRecord.State.WITHDRAWN, 0);
    tracker.changeTitle(1, TitleRecord.State.DELETED, 0);
    pollOnce();

    tracker.epoch = 0;
    tracker.records.clear();
    tracker.records.putAll(Map.of(0, film, 1, deleted));

    assertThat(pollOnce().isUnavailable(1)).isTrue();
    assertThat(tracker.records.get(0).isAvailable()).isFalse();
    assertThat(tracker.records.values()).contains(deleted, late);
  }

  @Test
  @ExpectedFailure("history-8")
  void drillsDeletionDoesNotReachAProductionClusterThatWasRestoredLater() {
    tracker.epoch = 500_000;
    tracker.changeTitle(0, TitleRecord.State.DELETED, 0);
    pollOnce();

    tracker.epoch = 500_100;
    tracker.records.put(0, film);
    pollOnce();

    assertThat(tracker.records.values()).containsExactly(film);
  }

  @Test
  void recordsOfARestoredClusterReturnToAnEmptyOneAtOnce() {
    tracker.epoch = 500_000;
    pollOnce();

    tracker.epoch = 0;
    tracker.records.clear();
    pollOnce();

    assertThat(tracker.records.values()).containsExactly(film);
  }

  @Test
  void reusedIdIsLeftToTheBackup() {
    pollOnce();
    TitleRecord episode = tracker.addTitle(0, "episode");
    assertThat(pollOnce().listRecords()).containsExactly(episode);

    tracker.records.clear();
    pollOnce();
    assertThat(tracker.records).isEmpty();

    tracker.records.put(0, film);
    assertThat(pollOnce().listRecords()).containsExactly(film);
  }

  @ParameterizedTest
  @CsvSource({"1, episode", "2, film"})
  void reusedIdThatTheBackupLacksReturnsAfterTheRestore(int episodeKeyId, String expectedName) {
    var clockMs = new AtomicLong();
    try (var follower = new CatalogueFollower(tracker.client, null, clockMs::get)) {
      follower.startPolling(MockTracker.TIMEOUT);
      tracker.keyId = episodeKeyId;
      tracker.addTitle(0, "episode");
      follower.requestPoll(MockTracker.TIMEOUT);

      tracker.keyId = 1;
      tracker.records.clear();
      tracker.epoch = 1;
      follower.requestPoll(MockTracker.TIMEOUT);
      assertThat(tracker.records).isEmpty();

      clockMs.addAndGet(30_000);
      follower.requestPoll(MockTracker.TIMEOUT);
      assertThat(tracker.records.get(0).entry().name()).isEqualTo(expectedName);
    }
  }

  @Test
  void returnSkipsWhatOthersHaveReturnedAndLearnsOfWithdrawals() {
    IntStream.range(1, 1_200).forEach(titleId -> tracker.addTitle(titleId, "film " + titleId));
    pollOnce();
    tracker.changeTitle(1_199, TitleRecord.State.WITHDRAWN, 0);
    Map<Integer, TitleRecord> records = Map.copyOf(tracker.records);
    tracker.records.clear();
    tracker.returnListener = () -> tracker.records.putAll(records);

    assertThat(pollOnce().isUnavailable(1_199)).isTrue();
    assertThat(tracker.returnedRecords.size()).isEqualTo(SignedTitleRecord.MAX_BATCH_SIZE);
  }

  @Test
  void titleThatKeptAReusedIdReturnsAfterASecondLoss() {
    var clockMs = new AtomicLong();
    tracker.publicationMs = 1L;
    try (var follower = new CatalogueFollower(tracker.client, null, clockMs::get)) {
      follower.startPolling(MockTracker.TIMEOUT);
      TitleRecord episode = tracker.addTitle(0, "episode");
      TitleRecord renumbered = tracker.addTitle(1, "film");
      tracker.historiesById.put(
          1, new TitleHistory(1, Map.of(TitleHistory.ORIGINAL_ID_FIELD, "0"), ""));
      follower.requestPoll(MockTracker.TIMEOUT);

      // Each loss leaves the whole time for a restore.
      for (int lossCount = 0; lossCount < 2; lossCount++) {
        clockMs.addAndGet(600_000);
        tracker.records.clear();
        follower.requestPoll(MockTracker.TIMEOUT);
        clockMs.addAndGet(299_000);
        follower.requestPoll(MockTracker.TIMEOUT);
        assertThat(tracker.records.values()).containsExactly(renumbered);

        clockMs.addAndGet(1_000);
        follower.requestPoll(MockTracker.TIMEOUT);
        assertThat(tracker.records.values()).containsExactly(episode, renumbered);
        follower.requestPoll(MockTracker.TIMEOUT);
      }
    }
  }

  @Test
  void anotherClustersNewIdIsWithheldWithTheOriginalOne() {
    tracker.publicationMs = 1L;
    tracker.addTitle(0, "clip");
    tracker.addTitle(1, "film");
    tracker.historiesById.put(
        1, new TitleHistory(1, Map.of(TitleHistory.ORIGINAL_ID_FIELD, "0"), ""));
    tracker.keyId = 2;
    pollOnce();
    // The mock rejects the record of id 1 by its key, and a tracker by its history.
    tracker.keyId = 1;
    tracker.records.clear();
    tracker.records.put(0, film);
    pollOnce();

    tracker.records.clear();
    tracker.returnedRecords.clear();
    pollOnce();

    assertThat(tracker.returnedRecords).isEmpty();
  }

  @Test
  void staleTrackerDisplacesNoRecord() {
    pollOnce();
    tracker.addTitle(0, "episode");
    tracker.isCurrent = false;

    assertThat(pollOnce().listRecords()).containsExactly(film);
  }

  @Test
  void rejectedRecordReturnsOnceTheTrackersHaveItsKey() {
    pollOnce();
    tracker.records.clear();
    tracker.keyId = 2;
    pollOnce();

    tracker.keyId = 1;
    pollOnce();

    assertThat(tracker.records.values()).containsExactly(film);
  }

  @Test
  void smallCatalogueGetsNewSignaturesWithTheFirstPollAfterAKeyRotation() {
    pollOnce();
    tracker.keyId = 2;
    pollOnce();

    tracker.records.clear();
    pollOnce();

    assertThat(tracker.records.values()).containsExactly(film);
  }

  @Test
  void accountServiceGetsNewSignaturesForALargeCatalogueAtOnce() {
    IntStream.range(1, 20_000).forEach(titleId -> tracker.addTitle(titleId, "film " + titleId));
    try (var follower = new CatalogueFollower(tracker.client, null)) {
      follower.disableResigningSpread();
      follower.startPolling(MockTracker.TIMEOUT);
      tracker.keyId = 2;
      follower.requestPoll(MockTracker.TIMEOUT);

      tracker.records.remove(0);
      follower.requestPoll(MockTracker.TIMEOUT);
    }

    assertThat(tracker.records.get(0)).isEqualTo(film);
  }

  @ParameterizedTest
  @CsvSource({"WITHDRAWN", "DELETED"})
  void withdrawalUnderARemovedKeyBindsUntilALaterDecision(TitleRecord.State state) {
    tracker.changeTitle(0, state, 0);
    pollOnce();
    tracker.records.put(0, film);
    tracker.keyId = 2;

    assertThat(pollOnce().isUnavailable(0)).isTrue();
    assertThat(pollOnce().isUnavailable(0)).isTrue();

    tracker.changeTitle(0, TitleRecord.State.WITHDRAWN, 0);
    tracker.changeTitle(0, TitleRecord.State.AVAILABLE, 0);
    assertThat(pollOnce().isUnavailable(0)).isFalse();
    tracker.keyId = 1;
    pollOnce();
    assertThat(tracker.records.get(0).isAvailable()).isTrue();
  }

  @Test
  void withdrawalOfATitleThatExpiredAfterTheLossIsReturned() {
    tracker.changeTitle(0, TitleRecord.State.WITHDRAWN, 0);
    TitleRecord withdrawal = tracker.records.get(0);
    pollOnce();

    tracker.changeTitle(0, TitleRecord.State.DELETED, 1);
    pollOnce();

    assertThat(tracker.returnedRecords).containsExactly(withdrawal);
  }

  @Test
  void lostPublicationOfAnUnchangedRecordIsReturned() {
    tracker.publicationMs = 2L;
    pollOnce();
    tracker.publicationMs = 1L;

    pollOnce();
    pollOnce();

    assertThat(tracker.returnedPublicationsMs).containsExactly(2L);
  }

  @Test
  void drillsPublicationOfAReplacedTitleIsHeld() {
    tracker.epoch = 500_000;
    tracker.publicationMs = 2L;
    pollOnce();
    tracker.epoch = 0;
    tracker.publicationMs = 1L;
    tracker.changeTitle(0, TitleRecord.State.AVAILABLE, 1);

    pollOnce();
    assertThat(tracker.returnedRecords).isEmpty();

    tracker.epoch = 500_000;
    pollOnce();
    assertThat(tracker.returnedPublicationsMs).containsExactly(2L);
  }

  @Test
  void trackerOfAnEarlierReleaseGetsRecordsWithoutTheirHistory() {
    tracker.publicationMs = 1L;
    pollOnce();
    tracker.publicationMs = null;
    tracker.records.clear();

    pollOnce();

    assertThat(tracker.records.values()).containsExactly(film);
  }

  @Test
  void failedWriteOfTheCopyIsRepeated() throws IOException {
    Files.delete(directory);
    try (var follower = new CatalogueFollower(tracker.client, directory.resolve("copy"))) {
      follower.startPolling(MockTracker.TIMEOUT);
      follower.requestPoll(MockTracker.TIMEOUT);
      Files.createDirectory(directory);
    }
    tracker.isDown = true;

    assertThat(pollOnce().listRecords()).containsExactly(film);
  }

  /** Runs a follower from its stored copy for one poll. */
  private CatalogueFollower pollOnce() {
    try (var follower = new CatalogueFollower(tracker.client, directory.resolve("copy"))) {
      follower.startPolling(MockTracker.TIMEOUT);
      return follower;
    }
  }
}
