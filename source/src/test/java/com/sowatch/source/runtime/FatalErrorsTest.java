package com.sowatch.source.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FatalErrorsTest {
  @ParameterizedTest
  @ValueSource(strings = {"thread", "agent"})
  void errorInTheBackgroundEndsTheProcess(String origin) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                FailingService.class.getName(),
                origin)
            .redirectErrorStream(true)
            .start();
    try {
      assertThat(process.waitFor(60, SECONDS)).as("the process has ended").isTrue();
      assertThat(process.exitValue())
          .as(new String(process.getInputStream().readAllBytes(), UTF_8))
          .isEqualTo(3);
    } finally {
      process.destroyForcibly();
    }
  }

  /** Throws an error in a plain thread, or in an agent's timer, while the main thread waits. */
  static final class FailingService {
    public static void main(String[] arguments) throws InterruptedException {
      Thread mainThread = Thread.currentThread();
      var threads = new IoThreads(1, 1);
      var driver = new AgentDriver(threads.getEventLoops().next(), _ -> throwError());
      Thread.startVirtualThread(() -> {
        await()
            .dontCatchUncaughtExceptions()
            .until(() -> mainThread.getState() == Thread.State.WAITING);
        if (arguments[0].equals("thread")) {
          throwError();
        }
        driver.postEvent(_ -> {});
      });
      Shutdown.runUntilSignal(threads);
    }

    private static long throwError() {
      throw new OutOfMemoryError("injected");
    }
  }
}
