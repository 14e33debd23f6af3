package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.auth.DocumentSigner;
import com.sowatch.protocol.auth.KeyRing;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConcurrentReturnsTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Test
  void recordsThatAnotherFollowerHasReturnedNeedNoTransaction(@TempDir Path directory)
      throws Exception {
    var signer = new DocumentSigner(KeyRing.generate(), "catalogue");
    try (var lost = new MockControlGroup(directory);
        var empty = new MockControlGroup(directory)) {
      MockControlGroup.Node source = lost.addNode();
      source.publishTitle("film", 1);
      List<SignedTitleRecord> records = source.catalogue.readChanges(0, signer, "", "").records();
      MockControlGroup.Node node = empty.addNode();
      node.catalogue.mergeRecords(records, signer);
      node.isPartitioned = true;

      assertThat(node.catalogue.mergeRecords(records, signer)).isEmpty();
    }
  }

  @Test
  void withdrawalWaitsForAtMostOneReturnedBatch(@TempDir Path directory) throws Exception {
    var signer = new DocumentSigner(KeyRing.generate(), "catalogue");
    try (var lost = new MockControlGroup(directory);
        var empty = new MockControlGroup(directory)) {
      MockControlGroup.Node source = lost.addNode();
      for (int index = 0; index < 5; index++) {
        source.publishTitle("film-" + index, index);
      }
      MockControlGroup.Node node = empty.addNode();
      var firstCommit = new CountDownLatch(1);
      var release = new CompletableFuture<Boolean>();
      node.loseNextResponse(() -> {
        firstCommit.countDown();
        return release.get();
      });
      List<Future<?>> writes = new ArrayList<>();
      for (SignedTitleRecord record : source.catalogue.readChanges(0, signer, "", "").records()) {
        writes.add(startBlockedWrite(() -> node.catalogue.mergeRecords(List.of(record), signer)));
        firstCommit.await();
      }
      WriteGuard guard = node.createGuard();
      writes.add(
          startBlockedWrite(() -> {
            node.catalogue.changeState(guard, "film-0", TitleRecord.State.WITHDRAWN);
            return true;
          }));

      release.complete(true);

      assertThat(writes).allSatisfy(write -> assertThat(write).succeedsWithin(TIMEOUT));
      node.store.confirmCopy();
      assertThat(
              node.catalogue.readChanges(0, signer, "", "").records().getFirst().record().state())
          .isEqualTo(TitleRecord.State.WITHDRAWN);
    }
  }

  private static Future<?> startBlockedWrite(Callable<?> write) {
    var task = new FutureTask<>(write);
    Thread thread = Thread.ofPlatform().daemon().start(task);
    await()
        .atMost(TIMEOUT)
        .until(() ->
            thread.getState() == Thread.State.WAITING
                || thread.getState() == Thread.State.TIMED_WAITING);
    return task;
  }
}
