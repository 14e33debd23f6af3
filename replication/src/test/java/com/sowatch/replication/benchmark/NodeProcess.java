package com.sowatch.replication.benchmark;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A child JVM that runs {@link BenchmarkNode} with this JVM's options. */
final class NodeProcess {
  /** A leader has started: its first entry is committed and everything before it applied. */
  record LeaderStart(int groupIndex, long appliedCount, long timeNanos) {}

  private final Process process;
  private final BlockingQueue<String> replies = new LinkedBlockingQueue<>();

  NodeProcess(List<String> arguments, Consumer<LeaderStart> listener) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.add(BenchmarkNode.class.getName());
    command.addAll(arguments);
    process = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    Thread.ofPlatform()
        .daemon()
        .start(() -> process.inputReader().lines().forEach(line -> handleLine(line, listener)));
  }

  String runCommand(String command) throws IOException, InterruptedException {
    process.outputWriter().append(command).append('\n').flush();
    return Objects.requireNonNull(replies.poll(1, TimeUnit.MINUTES), "no reply to " + command);
  }

  long[] readNumbers(String command) throws IOException, InterruptedException {
    return parseNumbers(runCommand(command));
  }

  long getProcessId() {
    return process.pid();
  }

  void sendSignal(String name) throws IOException, InterruptedException {
    new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()).start().waitFor();
  }

  void kill() throws InterruptedException {
    process.toHandle().destroyForcibly();
    process.waitFor();
  }

  private void handleLine(String line, Consumer<LeaderStart> listener) {
    String[] parts = line.split(" ", 2);
    if (parts[0].equals("reply")) {
      replies.add(parts[1]);
    } else if (parts[0].equals("leader")) {
      long[] numbers = parseNumbers(parts[1]);
      listener.accept(new LeaderStart((int) numbers[0], numbers[1], System.nanoTime()));
    }
  }

  private static long[] parseNumbers(String text) {
    return Arrays.stream(text.split(" ")).mapToLong(Long::parseLong).toArray();
  }
}
