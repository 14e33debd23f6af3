package com.sowatch.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Usually a JVM with this process's class path. It never outlives this process, even after SIGKILL.
 */
public final class ChildProcess implements AutoCloseable {
  private static final List<String> REQUIRED_JVM_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow");

  /**
   * The watchdog's input ends when this process does, however it ends. It is a process of its own
   * because a paused child could not react.
   */
  private static final String WATCHDOG_SCRIPT = "trap '' INT TERM HUP; read _; kill -KILL \"$0\"";

  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);
  private static final int LOG_TAIL_LINE_COUNT = 15;

  private final Process process;
  private final Process watchdog;
  private final Path logFile;
  private volatile Duration cpuTime = Duration.ZERO;

  private ChildProcess(Process process, Process watchdog, Path logFile) {
    this.process = process;
    this.watchdog = watchdog;
    this.logFile = logFile;
    // Afterwards the process id may belong to another process.
    var _ = process.onExit().thenRun(watchdog::destroyForcibly);
  }

  /** Starts {@code mainClassName}, and appends its output to {@code logFile}. */
  public static ChildProcess start(
      String mainClassName, List<String> jvmOptions, List<String> arguments, Path logFile)
      throws IOException {
    return start(List.of(), mainClassName, jvmOptions, arguments, logFile);
  }

  /** Starts the JVM through {@code wrapperCommand}, which must exec its arguments. */
  public static ChildProcess start(
      List<String> wrapperCommand,
      String mainClassName,
      List<String> jvmOptions,
      List<String> arguments,
      Path logFile)
      throws IOException {
    List<String> command = new ArrayList<>(wrapperCommand);
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(REQUIRED_JVM_OPTIONS);
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClassName));
    command.addAll(arguments);
    return startCommand(command, logFile);
  }

  /** Starts any program, and appends its output to {@code logFile}. */
  static ChildProcess startCommand(List<String> command, Path logFile) throws IOException {
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
            .start();
    try {
      return new ChildProcess(process, startShell(WATCHDOG_SCRIPT, process), logFile);
    } catch (IOException e) {
      process.destroyForcibly();
      throw e;
    }
  }

  public long getProcessId() {
    return process.pid();
  }

  public boolean isAlive() {
    return process.isAlive();
  }

  /** Returns the CPU time so far. After an exit, returns the last value that was read. */
  public Duration getCpuTime() {
    process.info().totalCpuDuration().ifPresent(time -> cpuTime = time);
    return cpuTime;
  }

  /** Throws with the end of the log if the process has exited. */
  public void checkAlive() throws IOException {
    if (!process.isAlive()) {
      List<String> lines = new String(Files.readAllBytes(logFile), UTF_8).lines().toList();
      List<String> tail =
          lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size());
      throw new IOException(
          "a process exited with status %d; %s ends with:%n%s"
              .formatted(process.exitValue(), logFile, String.join("\n", tail)));
    }
  }

  /** Returns whether the process has ended with status 0. Throws if it has failed. */
  public boolean hasSucceeded() throws IOException {
    if (process.isAlive()) {
      return false;
    }
    if (process.exitValue() != 0) {
      checkAlive();
    }
    return true;
  }

  /** Sends SIGSTOP. */
  public void pause() throws IOException {
    sendSignal("STOP");
  }

  /** Sends SIGCONT. */
  public void resume() throws IOException {
    sendSignal("CONT");
  }

  /** Makes every later write to a file fail, as on a full disk. Needs util-linux's prlimit. */
  public void failFileWrites() throws IOException {
    if (startShell("prlimit --fsize=0 --pid \"$0\"", process).onExit().join().exitValue() != 0) {
      throw new IOException("prlimit could not limit the file size of process " + process.pid());
    }
  }

  /** Sends SIGTERM and waits for the exit. A process that takes too long is killed. */
  public void stop() throws InterruptedException {
    getCpuTime();
    process.destroy();
    process.waitFor(STOP_TIMEOUT);
    kill();
  }

  /** Sends SIGKILL and waits for the exit. */
  public void kill() {
    getCpuTime();
    process.destroyForcibly().onExit().join();
    watchdog.destroyForcibly();
  }

  /** Kills the process. */
  @Override
  public void close() {
    kill();
  }

  private void sendSignal(String name) throws IOException {
    if (process.isAlive()) {
      startShell("kill -" + name + " \"$0\"", process).onExit().join();
    }
  }

  private static Process startShell(String script, Process target) throws IOException {
    return new ProcessBuilder("sh", "-c", script, Long.toString(target.pid()))
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .start();
  }
}
