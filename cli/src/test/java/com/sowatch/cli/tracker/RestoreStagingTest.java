package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.tracker.map.MapClient;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestoreStagingTest {
  @Test
  @Timeout(120)
  void restoreKeepsABackupInTheDataDirectory(@TempDir Path directory) throws Exception {
    try (var single = new SingleTracker(directory, false)) {
      Path backup = Files.createDirectory(directory.resolve("data/restore")).resolve("backup.zip");
      single.runner.runCommand("backup", backup);

      // The backup is staged before the refusal.
      assertThat(single.runner.tryCommand("cluster", "init", "--from", backup).errors())
          .contains("already initialized");

      assertThat(backup).exists();
    }
  }

  /** A tracker that dies between a version's commit and its activation leaves it staged. */
  @ParameterizedTest
  @CsvSource({"1, 1", "2, 2", "2, 1"})
  @Timeout(120)
  void restoreTakesAStagedMapOnlyIfTheTableNamesIt(
      int stagedVersion, int committedVersion, @TempDir Path directory) throws Exception {
    try (var single = new SingleTracker(directory, false)) {
      var maps = new MapClient(single.client);
      Path copy = Files.createDirectories(directory.resolve("copy/maps")).getParent();
      for (int version = 1; version <= stagedVersion; version++) {
        MapWriteTest.pushMaps(maps, 50 + version, false);
        String name =
            version < stagedVersion
                ? version + ".delta"
                : "%d-%x.staged".formatted(version, maps.getActiveVersion().id());
        Files.copy(
            directory.resolve("data/maps/" + version + ".delta"), copy.resolve("maps/" + name));
        if (version == committedVersion) {
          single.runner.runCommand("backup", directory.resolve("backup.zip"));
        }
      }
      try (var archive = FileSystems.newFileSystem(directory.resolve("backup.zip"))) {
        Files.copy(archive.getPath("control-table.gz"), copy.resolve("control-table.gz"));
      }

      assertThat(single.restoreBackup(copy))
          .contains("map version " + committedVersion + " is published")
          .doesNotContain("copied before");
    }
  }
}
