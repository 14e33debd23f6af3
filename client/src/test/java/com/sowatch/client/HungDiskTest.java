package com.sowatch.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.client.storage.StateDirectory;
import com.sowatch.source.runtime.IoThreads;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The opening of a named pipe blocks and ignores interrupts, as on a hung disk. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HungDiskTest extends ViewerFixture {
  @ParameterizedTest
  @ValueSource(strings = {"0", "manifest"})
  void cachedFileThatHangsIsFetchedAgain(String name) throws Exception {
    cacheTitle();
    Viewer viewer = startViewer();
    replaceWithPipe(name);

    assertThat(readTitle(viewer)).isEqualTo(content);
  }

  @Test
  void startNamesTheDiskAndUnlocksTheDirectory() throws Exception {
    cacheTitle();
    replaceWithPipe("0");
    ViewerBuilder builder = createBuilder();
    builder.diskTimeoutMs = 500;

    assertThatThrownBy(builder::start).hasMessageContainingAll("the disk of", "has not answered");

    awaitUnlock();
  }

  @Test
  void closeReturnsAndKeepsTheLockUntilTheWritesEnd() throws Exception {
    startServer(Behavior.HONEST);
    IoThreads threads = resources.push(new IoThreads(1, 1));
    ViewerBuilder builder = createBuilder().setThreads(threads);
    Viewer viewer = builder.start();
    var diskRelease = new CompletableFuture<Boolean>();
    resources.<AutoCloseable>push(() -> diskRelease.complete(true));
    threads.getDiskExecutor().execute(diskRelease::join);
    viewer.openTitle("title");
    builder.diskTimeoutMs = 100;

    viewer.close();

    assertThatThrownBy(() -> StateDirectory.open(stateDirectory)).hasMessageContaining("in use");
    diskRelease.complete(true);
    awaitUnlock();
  }

  @Test
  void callOutlastsItsTimeoutWhileItProgresses() throws IOException {
    var progressCount = new AtomicInteger();
    var result = new CompletableFuture<Boolean>();

    boolean isComplete =
        new DiskCalls(stateDirectory, 1)
            .runCall(
                result::get,
                () -> {
                  if (progressCount.get() == 10) {
                    result.complete(true);
                  }
                  return progressCount.incrementAndGet();
                });

    assertThat(isComplete).isTrue();
  }

  private void awaitUnlock() {
    await().ignoreExceptions().untilAsserted(() -> StateDirectory.open(stateDirectory).close());
  }

  private void cacheTitle() throws IOException {
    startServer(Behavior.HONEST);
    assertThat(countFetchedPiecesAfterRestart()).isOne();
  }

  private void replaceWithPipe(String name) throws Exception {
    Path file;
    try (Stream<Path> titles = Files.list(stateDirectory.resolve("cache"))) {
      file = titles.filter(Files::isDirectory).findFirst().orElseThrow().resolve(name);
    }
    Files.delete(file);
    assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor()).isZero();
    Path link = Files.createLink(stateDirectory.resolve(".pipe"), file);
    resources.<AutoCloseable>push(() -> {
      // Opening the other end releases the blocked readers.
      var writer = new RandomAccessFile(link.toFile(), "rw");
      Files.deleteIfExists(file);
      writer.close();
    });
  }
}
