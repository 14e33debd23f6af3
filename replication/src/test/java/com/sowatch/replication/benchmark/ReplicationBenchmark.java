package com.sowatch.replication.benchmark;

import com.sowatch.replication.benchmark.NodeProcess.LeaderStart;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.FileUtils;

/**
 * Runs three node processes on loopback. Each group commits 100 entries a second of 5 to 50 KB.
 * docs/replication.md has the command. Arguments:
 *
 * <ul>
 *   <li>{@code load GROUP_COUNT WINDOW_COUNT}: CPU, latency, disk and heap in windows of 10 s. The
 *       first two are warm-up.
 *   <li>{@code failover GROUP_COUNT FAULT_COUNT}: time to a new leader after SIGKILL and SIGSTOP in
 *       turn, then SIGKILL of all three. Fails if a new leader lacks an applied entry.
 * </ul>
 */
final class ReplicationBenchmark {
  private static final int REPLICA_COUNT = 3;
  private static final int WINDOW_SECONDS = 10;

  private final int groupCount;
  private final Path directory = Files.createTempDirectory("replication-benchmark");
  private final List<String> ports = new ArrayList<>();
  private final NodeProcess[] nodes = new NodeProcess[REPLICA_COUNT];
  private final BlockingQueue<LeaderStart> leaderStarts = new LinkedBlockingQueue<>();

  private ReplicationBenchmark(int groupCount) throws IOException {
    this.groupCount = groupCount;
    while (ports.size() < REPLICA_COUNT) {
      try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        ports.add(String.valueOf(socket.getLocalPort()));
      }
    }
  }

  static void main(String[] arguments) throws Exception {
    var benchmark = new ReplicationBenchmark(Integer.parseInt(arguments[1]));
    try {
      benchmark.startAllNodes();
      benchmark.balanceLeaders();
      switch (arguments[0]) {
        case "load" -> benchmark.measureLoad(Integer.parseInt(arguments[2]));
        case "failover" -> benchmark.measureFailover(Integer.parseInt(arguments[2]));
        default -> throw new IllegalArgumentException("expected load or failover");
      }
    } finally {
      benchmark.killAllNodes();
      FileUtils.deleteDirectory(benchmark.directory.toFile());
    }
  }

  private void measureLoad(int windowCount) throws Exception {
    for (int window = 0; window < windowCount; window++) {
      long cpuNanos = 0;
      for (NodeProcess node : nodes) {
        node.runCommand("latency");
        cpuNanos -= node.getCpuTime().toNanos();
      }
      TimeUnit.SECONDS.sleep(WINDOW_SECONDS);
      long entryCount = 0;
      long medianMicros = 0;
      long p99Micros = 0;
      for (NodeProcess node : nodes) {
        long[] latency = node.readNumbers("latency");
        cpuNanos += node.getCpuTime().toNanos();
        entryCount += latency[0];
        medianMicros = Math.max(medianMicros, latency[1]);
        p99Micros = Math.max(p99Micros, latency[2]);
      }
      System.out.printf(
          "%d entries/s, %d us CPU/entry, %.2f cores, p50 %d us, p99 %d us, %d elections;"
              + " node 0: %d MB disk, %s%n",
          entryCount / WINDOW_SECONDS,
          cpuNanos / 1000 / Math.max(entryCount, 1),
          cpuNanos / 1e9 / WINDOW_SECONDS,
          medianMicros,
          p99Micros,
          leaderStarts.drainTo(new ArrayList<>()),
          FileUtils.sizeOfDirectory(directory.resolve("0").toFile()) / 1_000_000,
          nodes[0].runCommand("memory"));
    }
  }

  private void measureFailover(int faultCount) throws Exception {
    for (int fault = 0; fault < faultCount; fault++) {
      int nodeId = fault % REPLICA_COUNT;
      String signal = fault % 2 == 0 ? "KILL" : "STOP";
      TimeUnit.SECONDS.sleep(3);
      long[] appliedCounts = nodes[nodeId].readNumbers("counts");
      long startNanos = System.nanoTime();
      nodes[nodeId].sendSignal(signal);
      reportElections("SIG" + signal, groupCount / REPLICA_COUNT, appliedCounts, startNanos);
      if (signal.equals("KILL")) {
        nodes[nodeId].kill();
        startNode(nodeId);
      } else {
        nodes[nodeId].sendSignal("CONT");
      }
      balanceLeaders();
    }
    long[] appliedCounts = nodes[0].readNumbers("counts");
    killAllNodes();
    leaderStarts.clear(); // The last two to die may have held an election.
    long startNanos = System.nanoTime();
    startAllNodes();
    reportElections("restart of all", groupCount, appliedCounts, startNanos);
  }

  private void reportElections(String fault, int electionCount, long[] minCounts, long startNanos)
      throws InterruptedException {
    Map<Integer, Long> delaysMillis = new HashMap<>();
    while (delaysMillis.size() < electionCount) {
      LeaderStart start =
          Objects.requireNonNull(leaderStarts.poll(1, TimeUnit.MINUTES), "no leader");
      if (start.appliedCount() < minCounts[start.groupIndex()]) {
        throw new AssertionError("entries were lost: " + start);
      }
      delaysMillis.putIfAbsent(start.groupIndex(), (start.timeNanos() - startNanos) / 1_000_000);
    }
    System.out.println(fault + ": ms " + delaysMillis.values().stream().sorted().toList());
  }

  private void balanceLeaders() throws Exception {
    for (int attempt = 0; attempt < 120; attempt++) {
      boolean isBalanced = true;
      for (NodeProcess node : nodes) {
        isBalanced &= Boolean.parseBoolean(node.runCommand("balance"));
      }
      TimeUnit.MILLISECONDS.sleep(500);
      if (isBalanced) {
        leaderStarts.clear();
        return;
      }
    }
    throw new AssertionError("the leaders were not balanced within 60 s");
  }

  private void startNode(int nodeId) throws IOException {
    List<String> arguments =
        new ArrayList<>(List.of("" + nodeId, "" + directory.resolve("" + nodeId), "" + groupCount));
    arguments.addAll(ports);
    nodes[nodeId] = new NodeProcess(arguments, leaderStarts::add);
  }

  private void startAllNodes() throws IOException {
    for (int nodeId = 0; nodeId < REPLICA_COUNT; nodeId++) {
      startNode(nodeId);
    }
  }

  private void killAllNodes() throws InterruptedException {
    for (NodeProcess node : nodes) {
      node.kill();
    }
  }
}
