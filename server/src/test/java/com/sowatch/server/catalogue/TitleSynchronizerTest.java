package com.sowatch.server.catalogue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.server.MockTracker;
import com.sowatch.server.content.ContentDirectory;
import com.sowatch.server.content.TitleCopier;
import com.sowatch.source.runtime.CloseStack;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class TitleSynchronizerTest {
  private final CloseStack resources = new CloseStack();

  /** The planning thread, and each thread that has started a copy or found a partial file. */
  private final Set<Thread> activeThreads = ConcurrentHashMap.newKeySet();

  @TempDir private Path directory;
  private MockTracker tracker;

  @BeforeEach
  void startTracker() throws IOException {
    tracker = resources.push(new MockTracker());
  }

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @Test
  void unreadableFileDelaysNoOtherRenumberedTitle() throws Exception {
    // Its first bytes give EIO.
    Files.createSymbolicLink(directory.resolve("0.title.1.quarantined"), Path.of("/proc/self/mem"));
    for (int originalId = 1; originalId < 50; originalId++) {
      writeFile(originalId, "film " + originalId);
      addTitle(originalId, "other " + originalId);
      addTitle(100 + originalId, "film " + originalId);
    }

    startSynchronizer(startFollower(), _ -> false);

    for (int titleId = 101; titleId < 150; titleId++) {
      waitUntilFileExists(resolveFile(titleId));
    }
  }

  @Test
  void hungFileOfARenumberedTitleDelaysNoDeletion() throws Exception {
    writeFile(0, "film");
    addTitle(0, "other");
    addTitle(100, "film");
    Path deletedFile = writeFile(1, "deleted");
    addTitle(1, "deleted");
    tracker.changeTitle(1, TitleRecord.State.DELETED, 0);
    // Opening a named pipe for writing blocks until it has a reader.
    Path pipe = directory.resolve("100.partial-lock");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();

    startSynchronizer(startFollower(), _ -> false);

    try {
      await().atMost(MockTracker.TIMEOUT).until(() -> Files.notExists(deletedFile));
      assertThat(resolveFile(100)).doesNotExist();
    } finally {
      try (var _ = new RandomAccessFile(pipe.toFile(), "rw")) {
        Files.delete(pipe);
      }
    }
    waitUntilFileExists(resolveFile(100));
  }

  @Test
  void noFileChangesUntilTheOperatorDecides() throws Exception {
    Path lostFile = writeFile(0, "lost");
    addTitle(0, "lost");
    Path deletedFile = writeFile(1, "deleted");
    addTitle(1, "deleted");
    CatalogueFollower follower = startFollower();
    tracker.changeTitle(1, TitleRecord.State.DELETED, 0);
    tracker.replaceHistory(tracker.records.get(1));
    addTitle(0, "other");
    addTitle(2, "missing");
    follower.requestPoll(MockTracker.TIMEOUT);

    runRounds(follower);
    assertThat(directory.toFile().list()).containsExactlyInAnyOrder("0.title", "1.title");

    tracker.discardRecords();
    String prefix = createManifest("lost").getDigest().substring(0, 8);
    waitUntilFileExists(directory.resolve("0.title." + prefix + ".discarded"));
    await().atMost(MockTracker.TIMEOUT).until(() -> Files.notExists(deletedFile));
    assertThat(lostFile).doesNotExist();

    addTitle(3, "lost");
    waitUntilFileExists(resolveFile(3));
  }

  @Test
  void renumberedTitleGetsItsFileWhileAnotherTitleHasDiverged() throws Exception {
    writeFile(0, "film");
    addTitle(0, "film");
    addTitle(1, "lost");
    TitleRecord original = tracker.records.get(0);
    CatalogueFollower follower = startFollower();
    tracker.replaceHistory();
    tracker.resolvedRecords.add(original);
    addTitle(0, "other");
    addTitle(100, "film");

    startSynchronizer(follower, _ -> false);

    waitUntilFileExists(resolveFile(100));
    assertThat(follower.isDiverged()).isTrue();
  }

  @Test
  void anotherFollowersDivergenceDelaysADeletion() throws Exception {
    Path file = writeFile(0, "film");
    addTitle(0, "film");
    tracker.pendingRecords.add(new SignedTitleRecord(tracker.records.get(0), "1", List.of()));
    tracker.changeTitle(0, TitleRecord.State.DELETED, 0);

    runRounds(startFollower());

    assertThat(file).exists();
  }

  @Test
  void drillsDeletionDestroysNoFileOfProduction() throws Exception {
    addTitle(0, "film");
    TitleRecord film = tracker.records.get(0);
    tracker.changeTitle(0, TitleRecord.State.DELETED, 0);
    CatalogueFollower follower = startFollower();
    tracker.replaceHistory(film);
    Path file = writeFile(0, "film");

    runRounds(follower);
    assertThat(tracker.pendingRecords).hasSize(1);
    tracker.discardRecords();
    follower.requestPoll(MockTracker.TIMEOUT);
    runRounds(follower);

    assertThat(file).exists();
  }

  @Test
  void importedDeletionOnlyRenamesTheFile() throws Exception {
    Path file = writeFile(0, "film");
    addTitle(0, "film");
    tracker.keptFileIds.add(0);
    tracker.changeTitle(0, TitleRecord.State.DELETED, 0);

    startSynchronizer(startFollower(), _ -> false);

    await().atMost(MockTracker.TIMEOUT).until(() -> Files.notExists(file));
    String prefix = createManifest("film").getDigest().substring(0, 8);
    assertThat(directory.resolve("0.title." + prefix + ".discarded")).exists();
  }

  @Test
  void anotherClustersFileKeepsItsId() throws Exception {
    Path file = writeFile(0, "film");
    addTitle(0, "film");
    CatalogueFollower follower = startFollower();
    tracker.clusterId = "staging";
    tracker.replaceHistory();
    addTitle(0, "other");
    addTitle(1, "film");
    follower.requestPoll(MockTracker.TIMEOUT);

    runRounds(follower);

    assertThat(file).exists();
  }

  @Test
  void retainedFileOutlastsItsExpiryAndReturnsWithItsContent() throws Exception {
    Path file = Files.move(writeFile(0, "film"), directory.resolve("0.title.1.deleted"));
    addTitle(0, "film");
    tracker.changeTitle(0, TitleRecord.State.DELETED, 0);

    runRounds(startFollower());
    assertThat(file).exists();

    addTitle(1, "film");
    waitUntilFileExists(resolveFile(1));
  }

  @Test
  void discardedFileOutlastsAReplacedTitleWithItsContent() throws Exception {
    Path file = Files.move(writeFile(2, "film"), directory.resolve("2.title.1.discarded"));
    addTitle(0, "film");
    tracker.changeTitle(0, TitleRecord.State.AVAILABLE, 1);
    CatalogueFollower follower = startFollower();
    startSynchronizer(follower, _ -> false);
    waitUntilFileExists(resolveFile(0));

    tracker.changeTitle(0, TitleRecord.State.DELETED, 1);
    follower.requestPoll(MockTracker.TIMEOUT);

    await().atMost(MockTracker.TIMEOUT).until(() -> Files.notExists(resolveFile(0)));
    assertThat(file).exists();
  }

  @Test
  void noCopyStartsForAFileThatIsNotScanned() throws IOException {
    addTitle(0, "film");
    tracker.unreportedIds.add(0);
    var roundCount = new AtomicInteger();
    var unscannedThreadCount = new AtomicInteger(-1);

    startSynchronizer(
        startFollower(),
        _ -> {
          if (roundCount.incrementAndGet() == 3) {
            unscannedThreadCount.set(activeThreads.size());
          }
          return roundCount.get() >= 3;
        });

    await().atMost(MockTracker.TIMEOUT).until(() -> activeThreads.size() > 1);
    assertThat(unscannedThreadCount).hasValue(1);
  }

  /** A title's content is its name. */
  private static Manifest createManifest(String name) {
    byte[] content = name.getBytes(StandardCharsets.UTF_8);
    return Manifest.fromHashes(content.length, 100, Manifest.hashBytes(ByteBuffer.wrap(content)));
  }

  private void addTitle(int titleId, String name) {
    var entry =
        new CatalogueEntry(
            name, new Title(titleId, name.length(), 100, 1_000), createManifest(name).getDigest());
    tracker.records.put(titleId, TitleRecord.fromEntry(entry));
  }

  private Path writeFile(int titleId, String name) throws IOException, InterruptedException {
    new TitleCopier(directory)
        .copyTitle(titleId, createManifest(name), _ -> name.getBytes(StandardCharsets.UTF_8));
    return resolveFile(titleId);
  }

  /** Starts a synchronizer that copies nothing, and waits for four of its rounds. */
  private void runRounds(CatalogueFollower follower) throws IOException {
    var roundCount = new AtomicInteger();
    addTitle(99, "round counter");
    startSynchronizer(
        follower,
        titleId -> {
          roundCount.addAndGet(titleId == 99 ? 1 : 0);
          return false;
        });
    await().atMost(MockTracker.TIMEOUT).until(() -> roundCount.get() > 4);
  }

  private Path resolveFile(int titleId) {
    return directory.resolve(titleId + ".title");
  }

  private void waitUntilFileExists(Path file) {
    await().pollDelay(Duration.ZERO).atMost(MockTracker.TIMEOUT).until(() -> Files.exists(file));
  }

  private CatalogueFollower startFollower() {
    var follower = resources.push(new CatalogueFollower(tracker.client, "follower", null));
    follower.startPolling(MockTracker.TIMEOUT);
    return follower;
  }

  private void startSynchronizer(CatalogueFollower follower, IntPredicate isScanned)
      throws IOException {
    var content = new ContentDirectory(directory, Runnable::run);
    content.scanFiles();
    var settings =
        new TitleSynchronizer.Settings(
            Pattern.compile(".*"),
            2,
            InetAddress.getLoopbackAddress(),
            KeyRing.generate()::deriveAccessKeys,
            titleId -> {
              activeThreads.add(Thread.currentThread());
              return content.findVersion(titleId);
            },
            isScanned,
            OriginDownload.Settings.load(List.of(), null));
    resources.push(
        new TitleSynchronizer(follower, tracker.client, new TitleCopier(directory), settings));
  }
}
