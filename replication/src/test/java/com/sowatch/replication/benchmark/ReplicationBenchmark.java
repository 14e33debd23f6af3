package com.sowatch.replication.benchmark;

import static com.sowatch.replication.benchmark.Placement.NODE_COUNT;

import com.sowatch.replication.benchmark.NodeProcess.LeaderStart;
import com.sowatch.replication.benchmark.ThreadTimes.Usage;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/**
 * Runs six node processes on loopback, with some shards and one idle group. CONTRIBUTING.md has the
 * command. Arguments:
 *
 * <ul>
 *   <li>{@code load SHARD_COUNT LOAD...}: CPU by thread, wake-ups and commit latency under each
 *       load, after a warm-up. A load is {@code TICK_MS,MEAN_ENTRY_BYTES}, and with {@code ,spread}
 *       the nodes' ticks are not aligned.
 *   <li>{@code failover SHARD_COUNT FAULT_COUNT}: time to a new leader after SIGKILL and SIGSTOP in
 *       turn, then SIGKILL of all. Fails if a new leader lacks an applied entry.
 * </ul>
 */
final class ReplicationBenchmark {
  private static final int WARM_UP_SECONDS = 30;
  private static final int WINDOW_SECONDS = 10;

  private final int shardCount;
  private final Path directory = Files.createTempDirectory("replication-benchmark");
  private final List<String> ports = new ArrayList<>();
  private final NodeProcess[] nodes = new NodeProcess[NODE_COUNT];
  private final BlockingQueue<LeaderStart> leaderStarts = new LinkedBlockingQueue<>();

  private ReplicationBenchmark(int shardCount) throws IOException {
    this.shardCount = shardCount;
    while (ports.size() < NODE_COUNT) {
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
        case "load" -> benchmark.measureLoads(List.of(arguments).subList(2, arguments.length));
        case "failover" -> benchmark.measureFailover(Integer.parseInt(arguments[2]));
        default -> throw new IllegalArgumentException("expected load or failover");
      }
    } finally {
      benchmark.killAllNodes();
      FileUtils.deleteDirectory(benchmark.directory.toFile());
    }
  }

  private void measureLoads(List<String> loads) throws Exception {
    setLoad("4,2000");
    TimeUnit.SECONDS.sleep(WARM_UP_SECONDS);
    for (String load : loads) {
      balanceLeaders();
      setLoad(load);
      TimeUnit.SECONDS.sleep(2);
      measureLoad(load);
    }
    System.out.println("node 0: " + nodes[0].runCommand("memory"));
  }

  private void setLoad(String load) throws Exception {
    String[] fields = load.split(",", -1);
    long tickMicros = 1000 * Long.parseLong(fields[0]);
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      long phaseMicros = fields.length > 2 ? tickMicros * nodeId / NODE_COUNT : 0;
      nodes[nodeId].runCommand("load " + tickMicros + " " + fields[1] + " " + phaseMicros);
    }
  }

  private void measureLoad(String load) throws Exception {
    List<Long> processIds = Stream.of(nodes).map(NodeProcess::getProcessId).toList();
    for (NodeProcess node : nodes) {
      node.runCommand("latency");
    }
    ThreadTimes before = ThreadTimes.read(processIds);
    TimeUnit.SECONDS.sleep(WINDOW_SECONDS);
    Map<String, Usage> usages = ThreadTimes.read(processIds).subtract(before);
    long entryCount = 0;
    long medianMicros = 0;
    long p99Micros = 0;
    for (NodeProcess node : nodes) {
      long[] latency = node.readNumbers("latency");
      entryCount += latency[0];
      medianMicros = Math.max(medianMicros, latency[1]);
      p99Micros = Math.max(p99Micros, latency[2]);
    }
    usages.keySet().removeIf(name -> name.contains("Compiler"));
    System.out.printf(
        "load %s: %s without the compiler; %d entries/s, p50 %.1f ms, p99 %.1f ms, %d elections%n",
        load,
        formatUsage(usages.values().stream().reduce((sum, each) -> sum.add(each, 1)).orElseThrow()),
        entryCount / WINDOW_SECONDS,
        medianMicros / 1e3,
        p99Micros / 1e3,
        leaderStarts.drainTo(new ArrayList<>()));
    usages.values().stream()
        .filter(usage -> usage.cpuNanos() > WINDOW_SECONDS * 2_000_000L)
        .forEach(usage -> System.out.printf("  %-16s %s%n", usage.name(), formatUsage(usage)));
  }

  private static String formatUsage(Usage usage) {
    return "%.3f cores, %d wake-ups/s"
        .formatted(usage.cpuNanos() / 1e9 / WINDOW_SECONDS, usage.wakeUpCount() / WINDOW_SECONDS);
  }

  private void measureFailover(int faultCount) throws Exception {
    for (int fault = 0; fault < faultCount; fault++) {
      int nodeId = fault % NODE_COUNT;
      String signal = fault % 2 == 0 ? "KILL" : "STOP";
      setLoad("20,20000");
      TimeUnit.SECONDS.sleep(3);
      long[] appliedCounts = readAppliedCounts();
      long startNanos = System.nanoTime();
      nodes[nodeId].sendSignal(signal);
      long ledCount =
          IntStream.rangeClosed(0, shardCount)
              .filter(index -> Placement.getLeaderId(index) == nodeId)
              .count();
      reportElections("SIG" + signal, ledCount, appliedCounts, startNanos);
      if (signal.equals("KILL")) {
        nodes[nodeId].kill();
        startNode(nodeId);
      } else {
        nodes[nodeId].sendSignal("CONT");
      }
      balanceLeaders();
    }
    long[] appliedCounts = readAppliedCounts();
    killAllNodes();
    leaderStarts.clear(); // The last two to die may have held an election.
    long startNanos = System.nanoTime();
    startAllNodes();
    reportElections("restart of all", shardCount + 1, appliedCounts, startNanos);
  }

  private long[] readAppliedCounts() throws Exception {
    long[] counts = new long[shardCount + 1];
    for (NodeProcess node : nodes) {
      long[] pairs = node.readNumbers("counts");
      for (int offset = 0; offset < pairs.length; offset += 2) {
        int index = (int) pairs[offset];
        counts[index] = Math.max(counts[index], pairs[offset + 1]);
      }
    }
    return counts;
  }

  private void reportElections(String fault, long electionCount, long[] minCounts, long startNanos)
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
        new ArrayList<>(List.of("" + nodeId, "" + directory.resolve("" + nodeId), "" + shardCount));
    arguments.addAll(ports);
    nodes[nodeId] = new NodeProcess(arguments, leaderStarts::add);
  }

  private void startAllNodes() throws IOException {
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      startNode(nodeId);
    }
  }

  private void killAllNodes() throws InterruptedException {
    for (NodeProcess node : nodes) {
      node.kill();
    }
  }
}
