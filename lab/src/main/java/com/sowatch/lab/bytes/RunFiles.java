package com.sowatch.lab.bytes;

import com.sowatch.lab.check.MeasurementsFormat;
import com.sowatch.lab.cluster.JobGroup;
import com.sowatch.launcher.ChildProcess;
import com.sowatch.launcher.NetworkNamespace;
import com.sowatch.source.runtime.MonotonicClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The directory through which a run's processes exchange messages, each of which is one file. */
record RunFiles(Path directory) {
  static final String JOB = "job";
  static final String SERVICES = "services";
  static final String START = "start";
  static final String RESULT = "result";

  // Each ISP writes these, with its index as a suffix.
  static final String ISP_STARTED = "isp-started-";
  static final String ISP_READY = "isp-ready-";
  static final String ISP_RESULT = "isp-result-";

  private static final Duration MESSAGE_TIMEOUT = Duration.ofMinutes(10);

  /** A collector without long pauses, which would distort transfer times. */
  private static final List<String> JVM_OPTIONS =
      List.of(
          "-Xmx3g",
          "-XX:SoftMaxHeapSize=1g",
          "-XX:+UseZGC",
          "-XX:ActiveProcessorCount=2",
          "-XX:-UsePerfData");

  /** Throws if the awaited message can no longer arrive. */
  interface LivenessCheck {
    void checkAlive() throws IOException;
  }

  /** Returns where the core process mounts a tmpfs, which only the run's processes can see. */
  Path getMemoryDirectory() {
    return directory.resolve("memory");
  }

  void writeMessage(String name, Object message) throws IOException {
    Path draft =
        Files.write(
            directory.resolve(name + ".draft"),
            MeasurementsFormat.MAPPER.writeValueAsBytes(message));
    Files.move(draft, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
  }

  <T> T readMessage(String name, Class<T> type) throws IOException {
    return MeasurementsFormat.MAPPER.readValue(Files.readAllBytes(directory.resolve(name)), type);
  }

  <T> T waitForMessage(String name, Class<T> type, LivenessCheck sender)
      throws IOException, InterruptedException {
    long deadlineMs = MonotonicClock.readMs() + MESSAGE_TIMEOUT.toMillis();
    while (!Files.exists(directory.resolve(name))) {
      sender.checkAlive();
      if (MonotonicClock.readMs() > deadlineMs) {
        throw new IOException(
            "no message %s within %d s".formatted(name, MESSAGE_TIMEOUT.toSeconds()));
      }
      Thread.sleep(20);
    }
    return readMessage(name, type);
  }

  /**
   * Starts {@code mainClass} in new namespaces, with this directory and {@code name} as arguments.
   */
  ChildProcess startProcess(Class<?> mainClass, String name, List<String> unshareCommand)
      throws IOException {
    return NetworkNamespace.startProcess(
        unshareCommand,
        mainClass,
        JVM_OPTIONS,
        List.of(directory.toString(), name),
        directory.resolve(name + ".log"));
  }

  /**
   * Runs a child's work, then waits to be killed. A failure ends the JVM, whatever threads it has.
   */
  static void runUntilKilled(JobGroup.Job work) {
    try {
      work.run();
      Thread.sleep(Long.MAX_VALUE);
    } catch (Exception | Error e) {
      Logger logger = LoggerFactory.getLogger(RunFiles.class);
      logger.error("The run failed", e);
      // The parent shows only the end of the log.
      logger.error("{}", e.toString());
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
