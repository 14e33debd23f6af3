package com.sowatch.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** Keeps other processes from taking the CPU time that a test with fixed deadlines needs. */
public final class CpuPriority {
  private static final Path THREAD_LINK = Path.of("/proc/thread-self");

  private CpuPriority() {}

  /**
   * Runs {@code task} on a thread with a nice value of -10, which its threads and processes
   * inherit. Without Linux or CAP_SYS_NICE, it has the normal priority.
   */
  public static <T> T runWithHighPriority(Callable<T> task)
      throws ExecutionException, InterruptedException {
    var future =
        new FutureTask<>(() -> {
          raiseThreadPriority();
          return task.call();
        });
    Thread.ofPlatform().start(future);
    try {
      return future.get();
    } finally {
      future.cancel(true);
    }
  }

  private static void raiseThreadPriority() throws IOException, InterruptedException {
    if (Files.exists(THREAD_LINK)) {
      String threadId = Files.readSymbolicLink(THREAD_LINK).getFileName().toString();
      new ProcessBuilder("renice", "-n", "-10", "-p", threadId).start().waitFor();
    }
  }
}
