package com.sowatch.lab.sim;

import com.sowatch.core.table.ShardTable;
import com.sowatch.lab.baseline.Policy;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.ScenarioLoader;
import com.sowatch.lab.workload.World;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The program behind {@code tools/benchmark-shard}, which has its usage. */
public final class ShardBenchmark {
  private static final int SEED = 1;
  private static final int TAKEOVER_COUNT = 4;

  private ShardBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    Scenario scenario = ScenarioLoader.loadScenario(Path.of(arguments[1]));
    switch (arguments[0]) {
      case "record" -> recordTrace(scenario, Path.of(arguments[2]));
      case "replay" -> replayTrace(scenario, Path.of(arguments[2]), Integer.parseInt(arguments[3]));
      case "digest" ->
          printDigests(scenario, Long.parseLong(arguments[2]), Long.parseLong(arguments[3]));
      default ->
          throw new IllegalArgumentException(
              "the command is " + arguments[0] + "; expected record, replay or digest");
    }
  }

  private static void printDigests(Scenario scenario, long firstSeed, long lastSeed) {
    LongStream.rangeClosed(firstSeed, lastSeed)
        .parallel()
        .mapToObj(seed -> seed + " " + computeDigest(FaultSchedule.addFaults(scenario, seed), seed))
        .forEachOrdered(System.out::println);
  }

  private static Object computeDigest(Scenario scenario, long seed) {
    Map<String, Object> extras =
        Simulation.run(World.createWorld(scenario, seed), Policy.SOWATCH, 0.5, 1, _ -> {}).extras();
    var diagnostics = (Map<?, ?>) Objects.requireNonNull(extras.get("diagnostics"));
    return Objects.requireNonNull(diagnostics.get(ShardDigest.REPORT_KEY));
  }

  private static void recordTrace(Scenario scenario, Path file) throws IOException {
    if (scenario.trackers().splitHotTitles() || !scenario.timeline().isEmpty()) {
      throw new IllegalArgumentException(
          "a trace needs a scenario with split_hot_titles: false, and without a timeline");
    }
    try (var output =
        FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      var recorder = new ShardRecorder(output);
      Simulation.recordFirstShard(World.createWorld(scenario, SEED), recorder);
      recorder.flush();
    }
  }

  /** The copies take turns, so that together they can exceed a large last-level cache. */
  private static void replayTrace(Scenario scenario, Path file, int copyCount) throws IOException {
    ByteBuffer trace;
    try (var input = FileChannel.open(file)) {
      trace = input.map(FileChannel.MapMode.READ_ONLY, 0, input.size());
    }
    List<ShardReplay> replays =
        Stream.generate(() -> new ShardReplay(trace.duplicate(), World.createWorld(scenario, SEED)))
            .limit(copyCount)
            .toList();
    ShardReplay first = replays.getFirst();
    var warmUpCost = new ShardReplay.Cost();
    var cost = new ShardReplay.Cost();
    for (boolean hasMore = true; hasMore; ) {
      boolean isScored = first.getElapsedMs() >= scenario.getWarmUpMs();
      for (ShardReplay replay : replays) {
        hasMore = replay.replayBatch(isScored ? cost : warmUpCost);
      }
    }
    System.out.printf("digest %016x%n", first.digest.getValue());
    printCost(cost, copyCount * (scenario.getEndMs() - scenario.getWarmUpMs()) / 1e3);
    try {
      printState(first);
    } finally {
      Reference.reachabilityFence(replays);
    }
  }

  private static void printCost(ShardReplay.Cost cost, double seconds) {
    double count = (double) cost.exchangeCount;
    printValue("exchanges_per_second", count / seconds);
    printValue("list_percent", 100 * cost.listCount / count);
    printValue("exchange_ns", cost.exchangeNs / count);
    printValue("tick_ns_per_exchange", cost.tickNs / count);
    printValue("apply_ns_per_exchange", cost.applyNs / count);
    printValue("allocated_bytes_per_exchange", cost.allocatedBytes / count);
    printValue("logged_bytes_per_exchange", cost.loggedBytes / count);
  }

  private static void printState(ShardReplay replay) {
    printValue("members", replay.getShard().getStatistics().memberCount());
    printValue("leases", replay.getShard().getStatistics().leaseCount());
    printValue("records", replay.table.getRecordCount());
    long leadingBytes = measureHeap();
    replay.dropShard();
    printValue("leader_mb", (leadingBytes - measureHeap()) / 1e6);
    for (int term = 2; term < 2 + TAKEOVER_COUNT; term++) {
      long startNs = System.nanoTime();
      replay.startTerm(term, SEED);
      printValue("takeover_ms", (System.nanoTime() - startNs) / 1e6);
    }
    long startNs = System.nanoTime();
    int snapshotBytes = replay.table.takeSnapshot().length;
    printValue("snapshot_ms", (System.nanoTime() - startNs) / 1e6);
    printValue("snapshot_mb", snapshotBytes / 1e6);
    long followingBytes = measureHeap();
    replay.table.restore(new ShardTable().takeSnapshot());
    printValue("table_mb", (followingBytes - measureHeap()) / 1e6);
  }

  private static long measureHeap() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static void printValue(String name, double value) {
    System.out.printf(Locale.ROOT, "%s %.1f%n", name, value);
  }
}
