package com.sowatch.server.catalogue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.AdminSettings;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.CataloguePoll;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.server.MockTracker;
import com.sowatch.server.content.TitleCopier;
import com.sowatch.source.runtime.CloseStack;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A follower of mock trackers, each with a fixed catalogue. */
class CatalogueFollowerTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final CatalogueEntry ENTRY =
      new CatalogueEntry("film", new Title(0, 5, 5, 1_000), "0".repeat(64));
  private static final TitleRecord AVAILABLE = TitleRecord.fromEntry(ENTRY);
  private static final TitleRecord WITHDRAWN =
      new TitleRecord(ENTRY, TitleRecord.State.WITHDRAWN, 0, 9);

  private final CloseStack resources = new CloseStack();
  @TempDir private Path directory;

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @Test
  void leavesATrackerThatIsCutOffFromTheControlGroup() throws IOException {
    CatalogueFollower follower =
        startFollower(startTracker(false, AVAILABLE), startTracker(true, WITHDRAWN));

    await().atMost(TIMEOUT).until(() -> isUnavailable(follower));
  }

  @Test
  void staleTrackerDoesNotUndoAStoredWithdrawal() throws IOException {
    startFollower(startTracker(true, WITHDRAWN)).close();

    assertThat(isUnavailable(startFollower(startTracker(false, AVAILABLE)))).isTrue();
  }

  @Test
  void newPositionIsConfirmedByTheNextPoll() throws IOException {
    MockTracker tracker = resources.push(new MockTracker());
    tracker.addTitle(0, "film");
    CatalogueFollower follower = startFollower(tracker.settings.urls().getFirst());
    tracker.changeTitle(0, TitleRecord.State.WITHDRAWN, 0);

    await()
        .atMost(TIMEOUT)
        .until(() ->
            tracker.polls.stream()
                .anyMatch(poll -> poll.position() != null && poll.position().sequence() == 1));

    assertThat(isUnavailable(follower)).isTrue();
    assertThat(tracker.polls).extracting(CataloguePoll::followerId).containsOnly("follower");
  }

  @Test
  void failedWriteOfTheCopyIsRepeated() throws IOException {
    Files.delete(directory);
    try (CatalogueFollower follower = startFollower(startTracker(true, AVAILABLE))) {
      follower.requestPoll(TIMEOUT);
      Files.createDirectory(directory);
    }

    assertThat(CatalogueFile.readRecords(directory.resolve("copy"), "production"))
        .extracting(SignedTitleRecord::record)
        .containsExactly(AVAILABLE);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> CatalogueFile.readRecords(directory.resolve("copy"), "drill"))
        .withMessageContaining("is of cluster_id production");
  }

  @Test
  void damagedCopyIsReplaced() throws IOException {
    startFollower(startTracker(true, AVAILABLE)).close();
    Path file = directory.resolve("copy");
    byte[] bytes = Files.readAllBytes(file);

    for (byte[] damaged :
        List.of(new byte[0], new byte[99], Arrays.copyOf(bytes, bytes.length / 2))) {
      Files.write(file, damaged);
      try (CatalogueFollower follower = startFollower(startTracker(true, WITHDRAWN))) {
        assertThat(follower.getEffectiveRecords().listRecords()).containsExactly(WITHDRAWN);
      }
    }
    assertThat(directory.toFile().list())
        .filteredOn(name -> name.endsWith(".quarantined"))
        .hasSize(3);
  }

  @Test
  void synchronizerRetriesTheFailedDeletionOfAnUnreportedTitle() throws IOException {
    // A directory that is not empty cannot be deleted.
    Path partialFile = Files.createDirectory(directory.resolve("0.partial"));
    Path child = Files.createFile(partialFile.resolve("child"));
    URI url = startTracker(true, new TitleRecord(ENTRY, TitleRecord.State.DELETED, 0, 9));
    runSynchronizer(startFollower(url), createClient(url));

    Files.delete(child);

    await().atMost(TIMEOUT).until(() -> Files.notExists(partialFile));
  }

  @Test
  void storedDeletionRemovesNoFileUntilATrackerConfirmsIt() throws IOException {
    MockTracker tracker = resources.push(new MockTracker());
    URI url = tracker.settings.urls().getFirst();
    tracker.addTitle(0, "film");
    tracker.changeTitle(0, TitleRecord.State.DELETED, 0);
    startFollower(url).close();
    tracker.isDown = true;
    Path partialFile = Files.createFile(directory.resolve("0.partial"));

    runSynchronizer(startFollower(url), tracker.client);
    assertThat(partialFile).exists();

    tracker.isDown = false;
    await().atMost(TIMEOUT).until(() -> Files.notExists(partialFile));
  }

  /** Starts a synchronizer, and waits for three complete rounds. */
  private void runSynchronizer(CatalogueFollower follower, AdminClient client) throws IOException {
    var roundCount = new AtomicInteger();
    var settings =
        new TitleSynchronizer.Settings(
            Pattern.compile(".*"),
            1,
            InetAddress.getLoopbackAddress(),
            KeyRing.generate()::deriveAccessKeys,
            _ -> {
              roundCount.incrementAndGet();
              return null;
            },
            _ -> true,
            OriginDownload.Settings.load(List.of(), null));
    resources.push(new TitleSynchronizer(follower, client, new TitleCopier(directory), settings));
    await().atMost(TIMEOUT).until(() -> roundCount.get() > 6);
  }

  private AdminClient createClient(URI... urls) throws IOException {
    return resources.push(new AdminClient(new AdminSettings(List.of(urls), null), () -> ""));
  }

  private CatalogueFollower startFollower(URI... urls) throws IOException {
    var follower =
        resources.push(
            new CatalogueFollower(createClient(urls), "follower", directory.resolve("copy")));
    follower.startPolling(TIMEOUT);
    return follower;
  }

  private static boolean isUnavailable(CatalogueFollower follower) {
    return follower.getEffectiveRecords().listRecords().stream()
        .anyMatch(record -> !record.isAvailable());
  }

  private URI startTracker(boolean isCurrent, TitleRecord... records) throws IOException {
    MockTracker tracker = resources.push(new MockTracker());
    tracker.isCurrent = isCurrent;
    tracker.replaceHistory(records);
    return tracker.settings.urls().getFirst();
  }
}
