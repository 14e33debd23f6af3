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

  @Test
  void startOfAnotherProcessNeverDisablesWatermarks(@TempDir Path root) throws Exception {
    Path dataDirectory = root.toRealPath();
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                RepeatedStarts.class.getName(),
                Files.createDirectory(dataDirectory.resolve("other")).toString())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      assertThat(process.getInputStream().read()).isNotNegative();
      for (int term = 1; term <= 1_000; term++) {
        try (var directory = WatermarkDirectory.open(dataDirectory)) {
          Watermark watermark = directory.openWatermark("group", 1);
          Watermark.Content content = watermark.getInitialContent();
          assertThat(content == null ? 0 : content.term()).isEqualTo(term - 1);
          watermark.raiseTerm(term);
          watermark.setIncarnations(new byte[Integer.BYTES]);
          watermark.close();
        }
      }
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  /** Runs until it is killed or its parent has exited. */
  static final class RepeatedStarts {
    private RepeatedStarts() {}

    static void main(String[] arguments) {
      ProcessHandle parent = ProcessHandle.current().parent().orElseThrow();
      WatermarkDirectory.open(Path.of(arguments[0])).close();
      System.out.println("started");
      while (parent.isAlive()) {
        WatermarkDirectory.open(Path.of(arguments[0])).close();
      }
    }
  }
}
