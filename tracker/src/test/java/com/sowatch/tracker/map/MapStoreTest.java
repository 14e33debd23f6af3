package com.sowatch.tracker.map;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MapStoreTest {
  @TempDir Path directory;

  private static VersionInfo createInfo(long version) {
    return new VersionInfo(version, version, version - 1, version, 0, "test");
  }

  private static MapFile writeFile(MapStore store, VersionInfo info, boolean isSnapshot)
      throws IOException {
    Path path = store.createTemporaryFile();
    try (OutputStream output = Files.newOutputStream(path)) {
      MapFile.writeVersion(info, isSnapshot ? null : MapContent.EMPTY, MapContent.EMPTY, output);
    }
    return new MapFile(path, info, isSnapshot);
  }

  @Test
  void historyStartsAtTheOldestOfFourSnapshots() throws IOException {
    MapStore store = new MapStore(directory);
    for (long version = 1; version <= 11; version++) {
      store.commitFile(writeFile(store, createInfo(version), false));
      if (version % 2 == 0) {
        store.commitFile(writeFile(store, createInfo(version), true));
      }
    }

    MapStore reopened = new MapStore(directory);

    assertThat(reopened.listVersions())
        .extracting(VersionInfo::version)
        .containsExactly(4L, 5L, 6L, 7L, 8L, 9L, 10L, 11L);
    assertThat(reopened.recoverLatestVersion().info()).isEqualTo(createInfo(11));
    assertThat(directory.toFile().list()).hasSize(11);
  }

  @Test
  void descriptionOfAFollowedVersionKeepsOnlyTheOriginOfItsUrl() {
    var info = new VersionInfo(1, 1, 0, 1, 0, "follow a from https://a.example/d?token=secret");

    assertThat(info.description()).isEqualTo("follow a from https://a.example");
  }

  @Test
  void stagedFileIsKeptButNotRecoveredAsCommitted() throws IOException {
    MapStore store = new MapStore(directory);
    store.stageFile(writeFile(store, createInfo(1), false));
    writeFile(store, createInfo(2), false);

    MapStore reopened = new MapStore(directory);

    assertThat(reopened.recoverLatestVersion().getVersion()).isZero();
    assertThat(reopened.findStagedFile("1-1")).isNotNull();
    assertThat(directory.toFile().list()).containsExactly("1-1.staged");
  }

  @Test
  void interruptDoesNotAbortACommit() throws IOException {
    MapStore store = new MapStore(directory);
    MapFile file = writeFile(store, createInfo(1), false);

    Thread.currentThread().interrupt();
    try {
      store.commitFile(file);
    } finally {
      Thread.interrupted();
    }

    assertThat(store.listVersions()).containsExactly(createInfo(1));
  }

  @Test
  void longChainOfDeltasIsCompacted() throws IOException {
    MapStore store = new MapStore(directory);
    for (long version = 1; version <= 257; version++) {
      store.commitFile(writeFile(store, createInfo(version), false));
    }

    store.compactHistory(store.recoverLatestVersion());

    assertThat(store.findChain(257)).singleElement().matches(MapFile::isSnapshot);
    assertThat(store.listVersions()).hasSize(257);
  }
}
