package com.sowatch.cli.tracker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.launcher.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens a data directory that version 0.1 wrote. A change of format must keep this passing. */
@Timeout(120)
class StoredDataTest {
  private static final Path STORED_DIRECTORY = Path.of("src/test/resources/stored-data-0.1");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "control-table.gz", "replication"})
  void servesTheStoredStateWithout(String lostName) throws Exception {
    Directories.copyTree(STORED_DIRECTORY, directory.resolve("data"));
    Directories.deleteTree(directory.resolve("data").resolve(lostName));

    try (var single = SingleTracker.startUnfounded(directory)) {
      single.waitUntilReady();
      // The directory may be an old copy, so the ids that a later one can have are skipped.
      int firstId = registerTitle(single, "new");
      assertThat(firstId).isBetween(1_024, 2_048);
      assertThat(registerTitle(single, "next")).isEqualTo(firstId + 1);
      assertThat(single.client.getTitle("stored").title().id()).isZero();
      assertThat(single.runner.runCommand("policy", "show")).contains("server_price: 3.5");
      assertThat(single.client.getStatus().nodes().getFirst().mapVersion()).isOne();
    }
  }

  @Test
  void refusesAnUnknownFormatByName() throws IOException {
    Path file = Files.createDirectory(directory.resolve("data")).resolve("control-table.gz");
    try (var output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write("{\"format\": \"sowatch-control-table/3\"}".getBytes(UTF_8));
    }

    assertThatThrownBy(() -> new SingleTracker(directory, false))
        .hasMessageContaining(file + ": format \"sowatch-control-table/3\" is unknown");
  }

  private static int registerTitle(SingleTracker single, String name) throws IOException {
    return single.client.registerTitle(ControlFailureTest.createRegistration(name)).title().id();
  }
}
