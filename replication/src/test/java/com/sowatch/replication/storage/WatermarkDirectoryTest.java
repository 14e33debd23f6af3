package com.sowatch.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WatermarkDirectoryTest {
  @Test
  void filesOfAMissingDataDirectoryAreDeletedOnlyOnceUnused(@TempDir Path root) throws IOException {
    Path dataDirectory = Files.createDirectory(root.resolve("data")).toRealPath();
    try (var _ = WatermarkDirectory.open(dataDirectory)) {
      Files.delete(dataDirectory);
      WatermarkDirectory.open(root.toRealPath()).close();
      assertThat(WatermarkDirectory.getPath(dataDirectory)).exists();
    }

    WatermarkDirectory.open(root.toRealPath()).close();

    assertThat(WatermarkDirectory.getPath(dataDirectory)).doesNotExist();
  }
}
