package com.sowatch.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ChildProcessTest {
  /** Starts and pauses a child of its own, writes that child's id to a file, and sleeps. */
  static final class Parent {
    public static void main(String[] arguments) throws Exception {
      if (arguments.length > 0) {
        Path file = Path.of(arguments[0]);
        var child =
            ChildProcess.start(
                Parent.class.getName(), List.of(), List.of(), file.resolveSibling("child.log"));
        child.pause();
        Files.move(Files.writeString(file.resolveSibling("tmp"), "" + child.getProcessId()), file);
      }
      Thread.sleep(Duration.ofMinutes(2));
    }
  }

  @Test
  @Timeout(60)
  void pausedChildDiesWhenItsParentIsKilled(@TempDir Path directory) throws Exception {
    Path idFile = directory.resolve("child.pid");
    ProcessHandle child;
    try (var parent =
        ChildProcess.start(
            Parent.class.getName(),
            List.of(),
            List.of(idFile.toString()),
            directory.resolve("parent.log"))) {
      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> {
            parent.checkAlive();
            return Files.exists(idFile);
          });
      child = ProcessHandle.of(Long.parseLong(Files.readString(idFile))).orElseThrow();
      assertThat(child.info().command()).isPresent();
    }

    // An orphan that nothing reaps stays a zombie, which has no command.
    await().atMost(Duration.ofMinutes(2)).until(() -> !child.info().command().isPresent());
  }
}
