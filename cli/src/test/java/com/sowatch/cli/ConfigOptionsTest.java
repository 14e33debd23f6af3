package com.sowatch.cli;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfigOptionsTest {
  @Test
  void errorDuringStartEndsProcess(@TempDir Path directory) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                FailingRole.class.getName(),
                Files.writeString(directory.resolve("role.yaml"), "node_id: 1").toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("output").toFile())
            .start();
    try {
      assertThat(process.waitFor(30, SECONDS)).as("the process has ended").isTrue();
      assertThat(process.exitValue())
          .as(Files.readString(directory.resolve("output")))
          .isEqualTo(3);
    } finally {
      process.destroyForcibly();
    }
  }

  /** Starts a thread that never ends, as a tracker's replicas do, and then fails. */
  public static final class FailingRole {
    /** The smallest configuration. */
    public record Config(int nodeId) {}

    public static void main(String[] arguments) throws Exception {
      var options = new ConfigOptions();
      options.file = Path.of(arguments[0]);
      options.runRole(
          "role",
          Config.class,
          _ -> {
            Thread.ofPlatform().start(new Semaphore(0)::acquireUninterruptibly);
            throw new UnsatisfiedLinkError("injected");
          });
    }
  }
}
