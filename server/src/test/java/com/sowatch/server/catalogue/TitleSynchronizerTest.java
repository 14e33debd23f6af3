package com.sowatch.server.catalogue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleHistory;
import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.server.MockTracker;
import com.sowatch.server.content.TitleCopier;
import com.sowatch.source.runtime.CloseStack;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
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
  private static final byte[] CONTENT = {1, 2, 3};
  private static final Manifest MANIFEST =
      Manifest.fromHashes(3, 3, Manifest.hashBytes(ByteBuffer.wrap(CONTENT)));

  private final CloseStack resources = new CloseStack();

  /** The planning thread, and each thread that has started a copy or found a partial file. */
  private final Set<Thread> activeThreads = ConcurrentHashMap.newKeySet();

  @TempDir private Path directory;
  private MockTracker tracker;

  @BeforeEach
  void startTracker() throws IOException {
    tracker = resources.push(new MockTracker());
    tracker.publicationMs = 1L;
  }

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @Test
  void unreadableFileDelaysNoOtherRenumberedTitle() throws Exception {
    // Its first bytes give EIO.
    Files.createSymbolicLink(resolveFile(0), Path.of("/proc/self/mem"));
    addRenumberedTitle(100, 0);
    for (int originalId = 1; originalId < 50; originalId++) {
      writeFile(originalId);
      addRenumberedTitle(100 + originalId, originalId);
    }

    startSynchronizer(startFollower(), _ -> false);

    for (int titleId = 101; titleId < 150; titleId++) {
      waitUntilFileExists(titleId);
    }
  }

  @Test
  void hungFileOfARenumberedTitleDelaysNoDeletion() throws Exception {
    writeFile(0);
    addRenumberedTitle(100, 0);
    Path deletedFile = writeFile(1);
    addTitle(1, "deleted");
    tracker.changeTitle(1, TitleRecord.State.DELETED, 0);
    // Opening a named pipe for writing blocks until it has a reader.
    Path pipe = directory.resolve("0.partial-lock");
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
    waitUntilFileExists(100);
  }

  @Test
  void deletionCoversTheFilesOfBothIds() throws Exception {
    Path originalFile = writeFile(0);
    Path newFile = writeFile(100);
    addRenumberedTitle(100, 0);
    tracker.changeTitle(100, TitleRecord.State.DELETED, 0);

    startSynchronizer(startFollower(), _ -> false);

    await()
        .atMost(MockTracker.TIMEOUT)
        .until(() -> Files.notExists(originalFile) && Files.notExists(newFile));
  }

  @Test
  void fileGetsItsOriginalIdBackIfTheCatalogueRejectsTheNewOne() throws Exception {
    writeFile(100);
    addRenumberedTitle(100, 0);
    CatalogueFollower follower = startFollower();
    addTitle(0, "film 100");
    tracker.addTitle(100, "other");
    tracker.historiesById.clear();

    startSynchronizer(follower, _ -> false);

    waitUntilFileExists(0);
  }

  @Test
  void fileFollowsASecondRenumbering() throws Exception {
    writeFile(100);
    addRenumberedTitle(100, 0);
    CatalogueFollower follower = startFollower();
    addTitle(200, "film 100");
    tracker.addTitle(100, "other");
    tracker.historiesById.put(200, tracker.historiesById.remove(100));

    startSynchronizer(follower, _ -> false);

    waitUntilFileExists(200);
  }

  @Test
  void noCopyStartsForAFileThatIsNotScanned() {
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

  private void addTitle(int titleId, String name) {
    var entry = new CatalogueEntry(name, new Title(titleId, 3, 3, 1_000), MANIFEST.getDigest());
    tracker.records.put(titleId, TitleRecord.fromEntry(entry));
  }

  private void addRenumberedTitle(int titleId, int originalId) {
    addTitle(titleId, "film " + titleId);
    tracker.historiesById.put(
        titleId,
        new TitleHistory(
            1, Map.of(TitleHistory.ORIGINAL_ID_FIELD, Integer.toString(originalId)), ""));
  }

  private Path writeFile(int titleId) throws IOException, InterruptedException {
    new TitleCopier(directory).copyTitle(titleId, MANIFEST, _ -> CONTENT);
    return resolveFile(titleId);
  }

  private Path resolveFile(int titleId) {
    return directory.resolve(titleId + ".title");
  }

  private void waitUntilFileExists(int titleId) {
    await()
        .pollDelay(Duration.ZERO)
        .atMost(MockTracker.TIMEOUT)
        .until(() -> Files.exists(resolveFile(titleId)));
  }

  private CatalogueFollower startFollower() {
    var follower = resources.push(new CatalogueFollower(tracker.client, null));
    follower.startPolling(MockTracker.TIMEOUT);
    return follower;
  }

  private void startSynchronizer(CatalogueFollower follower, IntPredicate isScanned) {
    var settings =
        new TitleSynchronizer.Settings(
            Pattern.compile(".*"),
            2,
            InetAddress.getLoopbackAddress(),
            KeyRing.generate()::deriveAccessKeys,
            _ -> {
              activeThreads.add(Thread.currentThread());
              return null;
            },
            isScanned);
    resources.push(
        new TitleSynchronizer(follower, tracker.client, new TitleCopier(directory), settings));
  }
}
