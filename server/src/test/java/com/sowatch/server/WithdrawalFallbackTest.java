package com.sowatch.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.sowatch.admin.TitleRecord;
import com.sowatch.admin.TitleRegistration;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.TitleState;
import com.sowatch.protocol.TitleStateLog;
import com.sowatch.protocol.TitleStatePage;
import com.sowatch.protocol.TitleStateQuery;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.server.catalogue.CatalogueFollower;
import com.sowatch.server.catalogue.RevocationFollower;
import com.sowatch.server.content.ContentDirectory;
import com.sowatch.server.content.TitleCopier;
import com.sowatch.source.runtime.CloseStack;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WithdrawalFallbackTest {
  private static final TrackerDirectory TRACKERS =
      new TrackerDirectory(
          1, List.of(List.of(Endpoint.fromAddress(InetAddress.getLoopbackAddress(), 1))));

  private final CloseStack resources = new CloseStack();
  @TempDir private Path directory;

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @Test
  void shardsAreAskedWhileOnlyAStaleTrackerAnswers() throws IOException {
    WithdrawalFallback fallback = startFallback(false);
    fallback.setDirectory(TRACKERS);
    assertThat(fallback.checkTitle(0)).isFalse();

    runStep(fallback, createLog(1, 1, false), false);

    assertThat(fallback.checkTitle(0)).isTrue();
  }

  @Test
  void withdrawalSurvivesARestartUntilTheCatalogueIsCurrent() throws IOException {
    WithdrawalFallback first = startFallback(false);
    first.setDirectory(TRACKERS);
    runStep(first, createLog(1, 1, false), false);
    await().atMost(MockTracker.TIMEOUT).until(() -> startFallback(false).checkTitle(0));

    startFallback(true).runStep((_, _) -> {});
    await().atMost(MockTracker.TIMEOUT).until(() -> !startFallback(false).checkTitle(0));
  }

  @Test
  void everyTitleOfALargeServerIsCheckedWithinAMinute() throws IOException {
    WithdrawalFallback fallback = startFallback(false);
    fallback.setDirectory(TRACKERS);
    int titleCount = 4_001;
    TitleStateLog log = createLog(titleCount, 1, false);

    for (int step = 0; step < 60_000 / WithdrawalFallback.STEP_INTERVAL.toMillis(); step++) {
      boolean isStale = step % 2 == 0;
      runStep(fallback, isStale ? createLog(0, 1, false) : log, isStale);
    }

    assertThat(IntStream.range(0, titleCount).filter(fallback::checkTitle)).hasSize(titleCount);
  }

  @Test
  void pagesOfABacklogHaveTheLatestWithdrawalAndEveryChange() {
    var withdrawal = new TitleState(900, 1, false);
    var log =
        new TitleStateLog(
            IntStream.range(0, 1_000)
                .mapToObj(id -> new TitleStateLog.Entry(9 + id, new TitleState(id, 1, id != 900)))
                .toList());
    TitleStatePage page = log.readPage(new TitleStateQuery(TitleStateQuery.LATEST_ID, 0, 0), false);
    assertThat(page.states()).contains(withdrawal).hasSize(TitleStatePage.MAX_STATE_COUNT);

    var states = new HashSet<>(page.states());
    while (!page.isLast()) {
      page = log.readPage(page.nextQuery(), false);
      states.addAll(page.states());
    }
    assertThat(states).hasSize(1_000);
  }

  @Test
  void withdrawalOvertakesTheChangesOfAWholeLibrary() throws IOException {
    WithdrawalFallback fallback = startFallback(false);
    fallback.setDirectory(TRACKERS);
    int withdrawnId = 40_000;
    var log =
        new TitleStateLog(
            IntStream.range(0, 80_000)
                .mapToObj(
                    id -> new TitleStateLog.Entry(9 + id, new TitleState(id, 1, id != withdrawnId)))
                .toList());

    for (int step = 0; step < 2_000 / WithdrawalFallback.STEP_INTERVAL.toMillis(); step++) {
      runStep(fallback, log, false);
    }

    assertThat(fallback.checkTitle(withdrawnId)).isTrue();
  }

  @Test
  void staleTrackerDoesNotReverseAnUndo() throws IOException {
    WithdrawalFallback fallback = startFallback(false);
    fallback.setDirectory(TRACKERS);

    runStep(fallback, createLog(1, 2, true), false);
    runStep(fallback, createLog(1, 1, false), true);

    assertThat(fallback.checkTitle(0)).isFalse();
  }

  @Test
  void onlyALaterVersionUndoesAWithdrawalFromTheCatalogue() throws IOException {
    WithdrawalFallback fallback = startFallback(false);
    fallback.setDirectory(TRACKERS);

    runStep(fallback, createLog(2, 1, true), false);
    assertThat(fallback.checkTitle(1)).isTrue();

    runStep(fallback, createLog(2, 2, true), false);
    assertThat(fallback.checkTitle(1)).isFalse();
  }

  @Test
  void noVersionUndoesADivergedWithdrawal() throws IOException {
    MockTracker tracker = resources.push(new MockTracker());
    TitleRecord film = tracker.addTitle(0, "film");
    tracker.changeTitle(0, TitleRecord.State.WITHDRAWN, 0);
    var catalogue = resources.push(new CatalogueFollower(tracker.client, "follower", null));
    catalogue.startPolling(MockTracker.TIMEOUT);
    WithdrawalFallback fallback = createFallback(tracker, catalogue);
    assertThat(fallback.readStatus(0).version()).hasValue(1);
    tracker.replaceHistory(film);
    catalogue.requestPoll(MockTracker.TIMEOUT);

    fallback.recordPage(createLog(1, 9, true).readPage(new TitleStateQuery(0, 0, 0), false));

    assertThat(fallback.checkTitle(0)).isTrue();
    assertThat(fallback.readStatus(0).version()).isEmpty();
  }

  @Test
  void titleIsReportedAfterAnUndoThatTheCatalogueLacks() throws Exception {
    byte[] piece = new byte[5];
    Manifest manifest = Manifest.fromHashes(5, 5, Manifest.hashBytes(ByteBuffer.wrap(piece)));
    new TitleCopier(directory).copyTitle(0, manifest, _ -> piece);
    var content = new ContentDirectory(directory, Runnable::run);
    content.scanFiles();
    MockTracker tracker = resources.push(new MockTracker());
    var entry = new TitleRegistration("film", manifest.getDigest(), 5, 5, 1_000).createEntry(0);
    tracker.records.put(0, new TitleRecord(entry, TitleRecord.State.WITHDRAWN, 0, 1));
    var catalogue = resources.push(new CatalogueFollower(tracker.client, "follower", null));
    catalogue.startPolling(MockTracker.TIMEOUT);

    assertThat(new TitleReport(content, catalogue).selectTitleIds(_ -> false).get(0)).isTrue();
  }

  @Test
  void blockedWriteDelaysNoWithdrawal() throws Exception {
    WithdrawalFallback fallback = startFallback(false);
    fallback.setDirectory(TRACKERS);
    Path pipe = directory.resolve("withdrawals.gz.tmp");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    try {
      assertTimeoutPreemptively(
          MockTracker.TIMEOUT,
          () -> {
            runStep(fallback, createLog(1, 1, false), false);
            runStep(fallback, createLog(2, 2, false), false);
          });
      assertThat(fallback.checkTitle(1)).isTrue();
    } finally {
      try (var _ = new RandomAccessFile(pipe.toFile(), "rw")) {
        Files.delete(pipe);
        fallback.close();
      }
    }
  }

  private static TitleStateLog createLog(int titleCount, long version, boolean isAvailable) {
    return new TitleStateLog(
        IntStream.range(0, titleCount)
            .mapToObj(titleId ->
                new TitleStateLog.Entry(version, new TitleState(titleId, version, isAvailable)))
            .toList());
  }

  private static void runStep(WithdrawalFallback fallback, TitleStateLog log, boolean isStale)
      throws IOException {
    fallback.runStep((_, query) -> fallback.recordPage(log.readPage(query, isStale)));
  }

  private WithdrawalFallback startFallback(boolean isTrackerCurrent) throws IOException {
    MockTracker tracker = resources.push(new MockTracker());
    tracker.addTitle(0, "film");
    tracker.addTitle(1, "withdrawn");
    tracker.changeTitle(1, TitleRecord.State.WITHDRAWN, 0);
    tracker.isCurrent = isTrackerCurrent;
    var catalogue = resources.push(new CatalogueFollower(tracker.client, "follower", null));
    catalogue.startPolling(MockTracker.TIMEOUT);
    return createFallback(tracker, catalogue);
  }

  private WithdrawalFallback createFallback(MockTracker tracker, CatalogueFollower catalogue) {
    return resources.push(
        new WithdrawalFallback(
            catalogue,
            resources.push(RevocationFollower.start(tracker.client, null)),
            titleId -> catalogue.getEffectiveRecords().findRecord(titleId),
            tracker.client,
            KeyRing.generate()::deriveAccessKeys,
            directory.resolve("withdrawals.gz")));
  }
}
