package com.sowatch.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  @TempDir Path directory;

  @Test
  void dataWithoutAnIntactIdentityIsNeitherUsedNorDeleted() throws IOException {
    DataDirectory.open(directory, "main", 1).close();
    Files.writeString(
        Files.createDirectory(directory.resolve("groups/shard-0")).resolve("log"), "entry");
    Files.write(directory.resolve("identity"), new byte[8]);
    Files.write(directory.resolve("identity.copy"), new byte[0]);

    try (var opened = DataDirectory.open(directory, "main", 1)) {
      assertThat(opened.listGroupIds()).isEmpty();
    }

    assertThat(directory)
        .isDirectoryRecursivelyContaining("glob:**/unidentified-*/groups/shard-0/log");
    assertRefused("staging", 1, "is for \"format 1, cluster main, node 1\"");
  }

  @Test
  void directoryIsLockedWhileOpen() throws IOException {
    try (var _ = DataDirectory.open(directory, "main", 1)) {
      assertRefused("main", 1, "in use");
    }
    DataDirectory.open(directory, "main", 1).close();
  }

  @Test
  void directoryIsBoundToClusterNodeAndFormat() throws IOException {
    DataDirectory.open(directory, "main", 1).close();

    assertRefused("staging", 1, "is for \"format 1, cluster main, node 1\"");
    assertRefused("main", 2, "expected \"format 1, cluster main, node 2\"");
    Files.writeString(directory.resolve("identity"), "format 2, cluster main, node 1\n");
    assertRefused("main", 1, "format 2");
    Files.delete(directory.resolve("identity"));
    assertRefused("main", 1, "no identity file");
  }

  @Test
  void damagedIdentityIsRepaired() throws IOException {
    DataDirectory.open(directory, "main", 1).close();
    Files.writeString(directory.resolve("identity"), "format 1, cluster maio, node 1\n");

    DataDirectory.open(directory, "main", 1).close();

    assertRefused("maio", 1, "is for \"format 1, cluster main, node 1\"");
  }

  private void assertRefused(String clusterId, int nodeId, String message) {
    assertThatIOException()
        .isThrownBy(() -> DataDirectory.open(directory, clusterId, nodeId))
        .withMessageContaining(message);
  }
}
