package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class RestoreStagingTest {
  @Test
  @Timeout(120)
  void restoreKeepsABackupInTheDataDirectory(@TempDir Path directory) throws Exception {
    try (var single = new SingleTracker(directory, false)) {
      Path backup = Files.createDirectory(directory.resolve("data/restore")).resolve("backup.zip");
      single.runner.runCommand("backup", backup);

      single.runner.runCommand("restore", backup, "--yes");

      assertThat(backup).exists();
    }
  }
}
