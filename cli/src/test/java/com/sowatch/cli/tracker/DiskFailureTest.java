package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import com.sowatch.tracker.map.MapClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskFailureTest {
  @Test
  void trackerWhoseProbeFailsIsNotReadyAndRefusesMaps(@TempDir Path directory) throws Exception {
    try (var single = new SingleTracker(directory, false)) {
      single.stopTracker();
      Path probeFile = directory.resolve("data/disk-probe");
      Files.deleteIfExists(probeFile);
      Files.createDirectories(probeFile.resolve("entry"));
      single.startTracker();

      await()
          .atMost(Duration.ofSeconds(60))
          .ignoreExceptions()
          .until(
              () -> single.client.getStatus().nodes().getFirst().health().contains("cannot write"));
      assertThatIOException()
          .isThrownBy(() -> MapWriteTest.pushMaps(new MapClient(single.client), 50, false))
          .withMessageContaining("cannot write to data_directory");
      Path backup = directory.resolve("backup.zip");
      single.runner.runCommand("backup", backup);
      assertThat(
              single.runner.tryCommand("cluster", "init", "--timeout=0", "--from", backup).errors())
          .contains("cannot write to data_directory");
    }
  }
}
