package com.sowatch.launcher;

import com.sowatch.configuration.ConfigLoader;
import com.sowatch.tracker.TrackerConfig;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One tracker of a {@link LocalCluster}, across its restarts. */
public final class LocalTracker {
  private final TrackerConfig config;
  private final Path configFile;
  private final List<String> jvmOptions;
  private List<String> wrapperCommand = List.of();
  private @Nullable ChildProcess process;
  private Duration earlierCpuTime = Duration.ZERO;

  LocalTracker(Path configFile, List<String> jvmOptions) throws IOException {
    this.configFile = configFile;
    config = ConfigLoader.loadConfig(configFile, TrackerConfig.ROLE, TrackerConfig.class);
    this.jvmOptions = jvmOptions;
  }

  public TrackerConfig getConfig() {
    return config;
  }

  public URI getAdminUrl() {
    return config.admin().createClientSettings().urls().getFirst();
  }

  /** Returns the base URL for exchanges as JSON. */
  public URI getExchangeUrl() {
    return URI.create("http://" + Objects.requireNonNull(config.exchange()).address());
  }

  public Path getLogFile() {
    return configFile.resolveSibling("tracker.log");
  }

  /** Starts the process, which must not be running, without waiting for it to be ready. */
  public synchronized void start() throws IOException {
    checkStopped();

    process =
        ChildProcess.start(
            wrapperCommand,
            TrackerProcess.class.getName(),
            jvmOptions,
            List.of(configFile.toString()),
            getLogFile());
  }

  /** Confines the running process, and those of later starts. */
  public synchronized void confineToCpus(CpuSet cpuSet) throws IOException {
    cpuSet.confineProcess(getProcess().getProcessId());
    wrapperCommand = cpuSet.createWrapperCommand();
  }

  /** Returns whether the tracker was started, and not killed or stopped through this object. */
  public synchronized boolean isStarted() {
    return process != null;
  }

  /** Returns the process of a started tracker. */
  public synchronized ChildProcess getProcess() {
    if (process == null) {
      throw new IllegalStateException("tracker " + config.nodeId() + " is not running");
    }
    return process;
  }

  /** Sends SIGKILL, if the tracker runs, and waits for the exit. */
  public synchronized void kill() {
    if (process != null) {
      process.kill();
      earlierCpuTime = getCpuTime();
      process = null;
    }
  }

  /** Sends SIGTERM, on which the tracker hands over its leaderships, and waits for the exit. */
  public void stop() throws InterruptedException {
    getProcess().stop();
    kill();
  }

  public void pause() throws IOException {
    getProcess().pause();
  }

  public void resume() throws IOException {
    getProcess().resume();
  }

  /** Returns the CPU time of all of this tracker's processes so far. */
  public synchronized Duration getCpuTime() {
    return process == null ? earlierCpuTime : earlierCpuTime.plus(process.getCpuTime());
  }

  /** Deletes the data of a stopped tracker. */
  public synchronized void emptyDisk() throws IOException {
    checkStopped();
    Directories.deleteTree(config.dataDirectory());
  }

  /** Copies the data of a stopped or paused tracker, for {@link #restoreDisk}. */
  public synchronized void saveDisk() throws IOException {
    Directories.copyTree(config.dataDirectory(), configFile.resolveSibling("saved-data"));
  }

  /** Replaces the data of a stopped tracker by the last saved copy. */
  public synchronized void restoreDisk() throws IOException {
    checkStopped();
    Directories.copyTree(configFile.resolveSibling("saved-data"), config.dataDirectory());
  }

  /**
   * Changes a byte in about a third of the files of a stopped tracker. It spares the identity: a
   * tracker refuses to start on data that is not recognizably its own.
   */
  public synchronized void corruptDisk(RandomGenerator random) throws IOException {
    checkStopped();
    // A tracker with an empty disk may have been killed before it created the directory.
    for (Path path : Directories.listTree(Files.createDirectories(config.dataDirectory()))) {
      if (Files.isRegularFile(path)
          && Files.size(path) > 0
          && !path.endsWith("identity")
          && random.nextInt(3) == 0) {
        // Log-uniform, because a preallocated file is mostly unused.
        invertByte(path, (long) Math.pow((double) Files.size(path), random.nextDouble()) - 1);
      }
    }
  }

  private static void invertByte(Path path, long offset) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(offset);
      int value = file.read();
      file.seek(offset);
      file.write(~value);
    }
  }

  private void checkStopped() {
    if (process != null) {
      throw new IllegalStateException("tracker " + config.nodeId() + " is running");
    }
  }
}
