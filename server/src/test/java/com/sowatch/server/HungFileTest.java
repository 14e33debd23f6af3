package com.sowatch.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.protocol.content.Manifest;
import com.sowatch.server.content.ContentDirectory;
import com.sowatch.server.content.TitleCopier;
import com.sowatch.source.http.TitleRead;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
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
