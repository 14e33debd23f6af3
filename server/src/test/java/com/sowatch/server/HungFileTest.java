package com.sowatch.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.server.catalogue.CatalogueFollower;
import com.sowatch.server.catalogue.OriginDownload;
import com.sowatch.server.catalogue.TitleSynchronizer;
import com.sowatch.server.content.ContentDirectory;
import com.sowatch.server.content.TitleCopier;
import com.sowatch.source.http.TitleRead;
import java.io.Closeable;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HungFileTest {
  @Test
  void blockedReadsOfOneTitleLeaveThreadsForOthers() {
    var nowMs = new AtomicLong();
    var disk = new Semaphore(0);
    var otherRead = new CompletableFuture<Boolean>();
    try (var pool = new TitleReadPool(nowMs::get)) {
      for (int index = 0; index < 100; index++) {
        pool.execute(new TitleRead(0, disk::acquireUninterruptibly));
      }
      pool.execute(new TitleRead(1, () -> otherRead.complete(true)));
      await().atMost(MockTracker.TIMEOUT).until(() -> disk.getQueueLength() == 16);

      nowMs.set(4_000);
      pool.replaceBlockedThreads();

      assertThat(otherRead).succeedsWithin(MockTracker.TIMEOUT);
      assertThatThrownBy(() -> pool.execute(new TitleRead(0, () -> {})))
          .isInstanceOf(RejectedExecutionException.class);
      disk.release(100);
      await()
          .atMost(MockTracker.TIMEOUT)
          .until(() -> {
            pool.replaceBlockedThreads();
            return !pool.isBlocked(0);
          });
    }
  }

  @Test
  void blockedVerificationsDelayLaterOnesOnlyBriefly() {
    var nowMs = new AtomicLong();
    var disk = new Semaphore(0);
    try (var verifier = new TitleReadPool(1, nowMs::get)) {
      for (int index = 0; index < 6; index++) {
        int expectedCount = index + 1;
        verifier.execute(disk::acquireUninterruptibly);
        await().atMost(MockTracker.TIMEOUT).until(() -> disk.getQueueLength() == expectedCount);
        nowMs.addAndGet(4_000);
        verifier.replaceBlockedThreads();
      }
      disk.release(6);
    }
  }

  @Test
  void hungSuccessorDelaysNoOtherConfirmation(@TempDir Path directory) throws Exception {
    byte[] piece = new byte[5];
    Manifest manifest = Manifest.fromHashes(5, 5, Manifest.hashBytes(ByteBuffer.wrap(piece)));
    try (var tracker = new MockTracker();
        var catalogue = new CatalogueFollower(tracker.client, "follower", null)) {
      for (int titleId : List.of(0, 2)) {
        tracker.addTitle(titleId, "film-" + titleId);
        tracker.changeTitle(titleId, TitleRecord.State.AVAILABLE, 1);
        tracker.addTitle(titleId + 1, "film-" + titleId);
        new TitleCopier(directory).copyTitle(titleId + 1, manifest, _ -> piece);
      }
      catalogue.startPolling(MockTracker.TIMEOUT);
      var content = new ContentDirectory(directory, Runnable::run);
      content.scanFiles();
      Files.delete(directory.resolve("1.title"));
      var verifier = new SuccessorVerifier(content, catalogue, tracker.client);
      var round =
          new FutureTask<>(() -> {
            verifier.confirmSuccessors();
            return true;
          });

      try (var _ = createPipe(directory.resolve("1.title"))) {
        Thread.ofPlatform().daemon().start(round);

        assertThat(round).succeedsWithin(MockTracker.TIMEOUT);
        assertThat(tracker.confirmedEntries).containsExactly(tracker.records.get(3).entry());
      }
    }
  }

  @Test
  void hungDeletionDelaysNoOther(@TempDir Path directory) throws Exception {
    try (var tracker = new MockTracker();
        var catalogue = new CatalogueFollower(tracker.client, "follower", null);
        var _ = createPipe(directory.resolve("0.partial-lock"))) {
      for (int titleId : List.of(0, 1)) {
        tracker.addTitle(titleId, "film-" + titleId);
        tracker.changeTitle(titleId, TitleRecord.State.DELETED, 0);
        Files.createFile(directory.resolve(titleId + ".partial"));
      }
      catalogue.startPolling(MockTracker.TIMEOUT);
      var settings =
          new TitleSynchronizer.Settings(
              Pattern.compile(""),
              1,
              InetAddress.getLoopbackAddress(),
              KeyRing.generate()::deriveAccessKeys,
              _ -> null,
              _ -> true,
              OriginDownload.Settings.load(List.of(), null));

      try (var _ =
          new TitleSynchronizer(catalogue, tracker.client, new TitleCopier(directory), settings)) {
        await()
            .atMost(MockTracker.TIMEOUT)
            .until(() -> Files.notExists(directory.resolve("1.partial")));
        assertThat(directory.resolve("0.partial")).exists();
      }
    }
  }

  /** Opening a named pipe blocks. Closing the result releases those calls, and deletes it. */
  private static Closeable createPipe(Path path) throws Exception {
    assertThat(new ProcessBuilder("mkfifo", path.toString()).start().waitFor()).isZero();
    return () -> {
      try (var _ = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
        Files.delete(path);
      }
    };
  }

  @Test
  void scanKeepsNoCarrierOfVirtualThreads(@TempDir Path directory) throws Exception {
    byte[] piece = new byte[5];
    Manifest manifest = Manifest.fromHashes(5, 5, Manifest.hashBytes(ByteBuffer.wrap(piece)));
    new TitleCopier(directory).copyTitle(0, manifest, _ -> piece);
    var scanThread = new CompletableFuture<Thread>();
    var content =
        new ContentDirectory(
            directory,
            Runnable::run,
            _ -> {
              scanThread.complete(Thread.currentThread());
              return null;
            });

    try (var scanner = new ContentScanner(content)) {
      scanner.scanFiles();
    }

    assertThat(scanThread.resultNow()).isNotSameAs(Thread.currentThread());
    assertThat(scanThread.resultNow().isVirtual()).isFalse();
  }
}
