package com.sowatch.cli.tracker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InterruptedRejoinTest {
  private static final String SEALED_TABLE =
      """
      {"format": "sowatch-control-table/1",
       "table": {"entries": [{"key": "control/seal", "value": "first-founding", "revision": 1}],
                 "end_revision": 1, "table_revision": 1}}
      """;

  @Test
  void founderThatRestartsBeforeItHasRejoinedFoundsNoCluster(@TempDir Path directory)
      throws Exception {
    try (var single = new SingleTracker(directory, false)) {
      single.stopTracker();
      Path dataDirectory = directory.resolve("data");
      Path controlGroupDirectory = dataDirectory.resolve("replication/groups/control");
      assertThat(controlGroupDirectory).exists();
      try (var output =
          new GZIPOutputStream(Files.newOutputStream(dataDirectory.resolve("control-table.gz")))) {
        output.write(SEALED_TABLE.getBytes(UTF_8));
      }
      Files.createDirectory(dataDirectory.resolve("discarded.tmp"));

      single.startTracker();

      assertThat(controlGroupDirectory).doesNotExist();
    }
  }
}
