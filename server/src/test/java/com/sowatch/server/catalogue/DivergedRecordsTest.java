package com.sowatch.server.catalogue;

import static com.sowatch.admin.TitleRecord.State.AVAILABLE;
import static com.sowatch.admin.TitleRecord.State.DELETED;
import static com.sowatch.admin.TitleRecord.State.WITHDRAWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRecord;
import com.sowatch.admin.TitleRegistration;
import com.sowatch.protocol.io.Json;
import com.sowatch.server.MockTracker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What a follower reports and enforces when the trackers lack its writes. Each poll restarts it.
 */
@Execution(ExecutionMode.CONCURRENT)
class DivergedRecordsTest {
  @TempDir private Path directory;
  private MockTracker tracker;
  private TitleRecord film;

  @BeforeEach
  void startTracker() throws IOException {
    tracker = new MockTracker();
    film = tracker.addTitle(0, "film");
  }

  @AfterEach
  void stopTracker() {
    tracker.close();
  }

  @ParameterizedTest
  @CsvSource({"WITHDRAWN, 1", "DELETED, 1", "WITHDRAWN, 2", "DELETED, 2"})
  void lostWriteIsReportedAndBindsUntilItIsDiscarded(TitleRecord.State state, int keyId) {
    tracker.changeTitle(0, state, 0);
    TitleRecord lost = tracker.records.get(0);
    pollOnce();
    tracker.replaceHistory(film);
    tracker.keyId = keyId;

    CatalogueFollower follower = pollOnce();
    assertThat(follower.getCopy().getFollowedRecords()).containsExactly(film);
    assertThat(follower.isDiverged()).isTrue();
    assertThat(tracker.listPendingRecords()).containsExactly(lost);
    tracker.isDown = true;
    assertThat(listPlayableNames(pollOnce())).isEmpty();
    tracker.isDown = false;
    assertThat(listPlayableNames(pollOnce())).isEmpty();

    tracker.discardRecords();
    assertThat(listPlayableNames(pollOnce())).containsExactly("film");
    assertThat(pollOnce().isDiverged()).isFalse();
  }

  @Test
  void importBetweenAPollAndItsReportKeepsTheWithdrawal() {
    tracker.changeTitle(0, WITHDRAWN, 0);
    pollOnce();
    tracker.replaceHistory(film);
    pollOnce();
    tracker.reportListener = tracker::importRecords;

    CatalogueFollower follower = pollOnce();

    assertThat(follower.countDivergedRecords()).isZero();
    assertThat(listPlayableNames(follower)).isEmpty();
  }

  @Test
  void followerThatIsOnlyBehindHasNotDiverged() {
    tracker.changeTitle(0, WITHDRAWN, 0);
    pollOnce();
    tracker.changeTitle(0, AVAILABLE, 0);
    tracker.replaceHistory(tracker.records.get(0));

    assertThat(listPlayableNames(pollOnce())).containsExactly("film");
    assertThat(tracker.pendingRecords).isEmpty();
  }

  @Test
  void higherVersionOfAnotherHistoryDoesNotEndAWithdrawal() {
    tracker.changeTitle(0, WITHDRAWN, 0);
    pollOnce();
    tracker.replaceHistory(film);
    tracker.changeTitle(0, AVAILABLE, 1);
    tracker.changeTitle(0, DELETED, 1);
    tracker.addTitle(1, "film");

    assertThat(listPlayableNames(pollOnce())).isEmpty();
    assertThat(tracker.listPendingRecords())
        .extracting(TitleRecord::state)
        .containsExactly(WITHDRAWN);
  }

  @ParameterizedTest
  @CsvSource({"WITHDRAWN", "DELETED"})
  void laterWriteToANameStopsItsLostSuccessor(TitleRecord.State state) {
    tracker.changeTitle(0, AVAILABLE, 1);
    TitleRecord successor = tracker.addTitle(1, "film");
    pollOnce();
    tracker.replaceHistory(film);
    assertThat(pollOnce().getEffectiveRecords().findLatestRecord("film")).isEqualTo(successor);

    tracker.changeTitle(0, state, 0);

    assertThat(listPlayableNames(pollOnce())).isEmpty();
  }

  @Test
  void withdrawalThatTheLostHistoryHasEndedSparesTheNamesNextTitle() {
    tracker.changeTitle(0, WITHDRAWN, 0);
    TitleRecord withdrawn = tracker.records.get(0);
    tracker.changeTitle(0, DELETED, 0);
    tracker.records.put(1, new TitleRecord(createEntry(1, "film"), AVAILABLE, 0, 5));
    pollOnce();
    tracker.replaceHistory(withdrawn);
    assertThat(listPlayableNames(pollOnce())).containsExactly("film");

    tracker.changeTitle(0, WITHDRAWN, 0);

    assertThat(listPlayableNames(pollOnce())).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0", "2"})
  void nameGivesTheTitleThatWasPublishedAfterTheLoss(int titleId) {
    tracker.changeTitle(0, AVAILABLE, 1);
    tracker.records.put(1, new TitleRecord(createEntry(1, "film"), AVAILABLE, 0, 5));
    pollOnce();
    tracker.replaceHistory();
    tracker.addTitle(titleId, "film");
    tracker.changeTitle(titleId, AVAILABLE, 0);

    assertThat(pollOnce().getEffectiveRecords().findLatestRecord("film").getId())
        .isEqualTo(titleId);
  }

  @Test
  void withdrawalOfADivergedNameOutlastsASecondLoss() {
    TitleRecord film = pollOnce().getEffectiveRecords().findLatestRecord("film");
    tracker.replaceHistory();
    assertThat(listPlayableNames(pollOnce())).containsExactly("film");
    var withdrawal = new TitleRecord(film.entry(), TitleRecord.State.WITHDRAWN, 0, 5);
    tracker.records.put(film.getId(), withdrawal);
    assertThat(listPlayableNames(pollOnce())).isEmpty();

    tracker.replaceHistory(film);

    assertThat(listPlayableNames(pollOnce())).isEmpty();
    assertThat(tracker.listPendingRecords()).contains(withdrawal);
  }

  @Test
  void titleOutsideTheCatalogueIsRefusedWithoutItsRecord() {
    TitleRecord lost = tracker.addTitle(7, "film");
    tracker.records.remove(7);
    tracker.withdrawnEntries.add(lost.entry());

    EffectiveRecords records = pollOnce().getEffectiveRecords();

    assertThat(records.findFileRecord(7, lost.entry().manifestDigest()).isAvailable()).isFalse();
    assertThat(records.findLatestRecord("film").getId()).isZero();
  }

  @Test
  void bothTitlesOfAReusedIdPlayAndAreReportedAfterEachLoss() {
    pollOnce();
    tracker.replaceHistory();
    TitleRecord episode = tracker.addTitle(0, "episode");
    assertThat(listPlayableNames(pollOnce())).containsExactlyInAnyOrder("film", "episode");

    for (int lossCount = 0; lossCount < 2; lossCount++) {
      tracker.replaceHistory();
      assertThat(listPlayableNames(pollOnce())).containsExactlyInAnyOrder("film", "episode");
      assertThat(tracker.listPendingRecords()).containsExactlyInAnyOrder(film, episode);
    }

    tracker.replaceHistory(film);
    pollOnce();
    assertThat(tracker.listPendingRecords()).containsExactly(episode);
  }

  @Test
  void withdrawalUnderAReusedIdStopsOnlyItsOwnContent() {
    tracker.changeTitle(0, WITHDRAWN, 0);
    pollOnce();
    var registration = new TitleRegistration("episode", "1".repeat(64), 5, 5, 1_000);
    tracker.replaceHistory(TitleRecord.fromEntry(registration.createEntry(0)));

    EffectiveRecords records = pollOnce().getEffectiveRecords();

    assertThat(records.findFileRecord(0, film.entry().manifestDigest()).isAvailable()).isFalse();
    assertThat(records.findFileRecord(0, registration.manifestDigest()).isAvailable()).isTrue();
  }

  @Test
  void recordsDivergeOnlyInTheirOwnCluster() {
    tracker.clusterId = "drill";
    tracker.changeTitle(0, DELETED, 0);
    TitleRecord deletion = tracker.records.get(0);
    pollOnce();

    tracker.clusterId = "production";
    tracker.replaceHistory(film);
    assertThat(pollOnce().getEffectiveRecords().listRecords()).containsExactly(film);
    assertThat(tracker.pendingRecords).isEmpty();

    tracker.clusterId = "drill";
    tracker.replaceHistory(film);
    pollOnce();
    assertThat(tracker.listPendingRecords()).containsExactly(deletion);
  }

  @Test
  void staleTrackerDisplacesNoRecord() {
    pollOnce();
    tracker.replaceHistory();
    tracker.addTitle(0, "episode");
    tracker.isCurrent = false;

    assertThat(pollOnce().getEffectiveRecords().listRecords()).containsExactly(film);
    assertThat(tracker.pendingRecords).isEmpty();
  }

  @Test
  void largeReportDelaysNoWithdrawal() {
    IntStream.range(1, 5_000).forEach(titleId -> tracker.addTitle(titleId, "film " + titleId));
    pollOnce();
    tracker.replaceHistory(film);
    List<Integer> pollCounts = new CopyOnWriteArrayList<>();
    tracker.reportListener = () -> pollCounts.add(tracker.polls.size());

    try (CatalogueFollower _ = startFollower()) {
      await().atMost(MockTracker.TIMEOUT).until(() -> tracker.pendingRecords.size() == 4_999);
    }

    assertThat(pollCounts.getLast()).isGreaterThan(pollCounts.getFirst());
  }

  @Test
  void reportThatARollbackHasLostIsRepeated() {
    pollOnce();
    tracker.replaceHistory();
    try (CatalogueFollower follower = startFollower()) {
      tracker.pendingRecords.clear();
      follower.requestPoll(MockTracker.TIMEOUT);
    }

    assertThat(tracker.listPendingRecords()).containsExactly(film);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "20000, false"})
  void recordsGetNewSignaturesWithTheFirstPollAfterAKeyRotation(int titleCount, boolean isSpread) {
    IntStream.range(1, titleCount).forEach(titleId -> tracker.addTitle(titleId, "film " + titleId));
    try (CatalogueFollower follower = startFollower()) {
      if (!isSpread) {
        follower.disableResigningSpread();
      }
      tracker.keyId = 2;
      follower.requestPoll(MockTracker.TIMEOUT);

      assertThat(follower.getCopy().getContent().records())
          .extracting(SignedTitleRecord::signature)
          .containsOnly("2");
    }
  }

  @Test
  void earlierReleasesFileDivergesOnlyWhereTheTrackersLackItsWrites() throws IOException {
    TitleRecord unchanged = tracker.addTitle(1, "unchanged");
    TitleRecord outdated = tracker.addTitle(2, "outdated");
    tracker.changeTitle(2, WITHDRAWN, 0);
    var newer = new TitleRecord(film.entry(), WITHDRAWN, 0, 9);
    TitleRecord inactive =
        TitleRecord.fromEntry(
            new TitleRegistration("inactive", "1".repeat(64), 5, 5, 1_000).createEntry(1));
    Map<String, Object> content =
        Map.of(
            "revision",
            7,
            "key_id",
            1,
            "cluster_id",
            "production",
            "records",
            Stream.of(newer, unchanged, outdated).map(DivergedRecordsTest::encodeRecord).toList(),
            "inactive_records",
            List.of(
                Map.of("signed", encodeRecord(inactive), "has_removed_key", true),
                Map.of(
                    "cluster_id", "drill", "signed", encodeRecord(unchanged.withState(DELETED)))));
    try (var output = new GZIPOutputStream(Files.newOutputStream(directory.resolve("copy")))) {
      Json.MAPPER.writeValue(
          output, Map.of("format", "sowatch-catalogue-copy/1", "content", content));
    }

    assertThat(listPlayableNames(pollOnce())).containsExactlyInAnyOrder("unchanged", "inactive");
    assertThat(tracker.listPendingRecords()).containsExactlyInAnyOrder(newer, inactive);
  }

  private static Map<String, Object> encodeRecord(TitleRecord record) {
    return Map.of(
        "record",
        record,
        "signature",
        "1",
        "history",
        Map.of("publication_ms", 1, "values", Map.of(), "signature", ""));
  }

  private static CatalogueEntry createEntry(int titleId, String name) {
    return new TitleRegistration(name, "1".repeat(64), 5, 5, 1_000).createEntry(titleId);
  }

  private static List<String> listPlayableNames(CatalogueFollower follower) {
    return follower.getEffectiveRecords().listRecords().stream()
        .filter(TitleRecord::isAvailable)
        .map(record -> record.entry().name())
        .toList();
  }

  private CatalogueFollower startFollower() {
    var follower = new CatalogueFollower(tracker.client, "follower", directory.resolve("copy"));
    follower.startPolling(MockTracker.TIMEOUT);
    return follower;
  }

  private CatalogueFollower pollOnce() {
    try (CatalogueFollower follower = startFollower()) {
      return follower;
    }
  }
}
