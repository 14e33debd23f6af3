package com.sowatch.replication.benchmark;

import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Proposes like a serving thread: once in each tick, after a random time for its work. */
final class Proposer {
  private static final Recorder LATENCY_MICROS = new Recorder(3);
  private static volatile Load load = new Load(20_000, 0, 0);

  /**
   * @param meanEntryBytes 0 for no proposals
   * @param phaseMicros the offset of this node's ticks
   */
  record Load(long tickMicros, int meanEntryBytes, long phaseMicros) {}

  private Proposer() {}

  /** {@code words} are the fields of {@link Load}, after the command's name. */
  static String setLoad(String... words) {
    load = new Load(Long.parseLong(words[1]), Integer.parseInt(words[2]), Long.parseLong(words[3]));
    return "set";
  }

  static void recordLatency(long startNanos) {
    LATENCY_MICROS.recordValue((System.nanoTime() - startNanos) / 1000);
  }

  /** Returns the count, median and 99th percentile since the last call. */
  static String drainLatencies() {
    Histogram latency = LATENCY_MICROS.getIntervalHistogram();
    return "%d %d %d"
        .formatted(
            latency.getTotalCount(),
            latency.getValueAtPercentile(50),
            latency.getValueAtPercentile(99));
  }

  static Thread startThread(Consumer<byte[]> group) {
    return Thread.ofPlatform().daemon().name("proposer").start(() -> proposeEntries(group));
  }

  private static void proposeEntries(Consumer<byte[]> group) {
    var random = new Random();
    byte[] content = new byte[1 << 20];
    random.nextBytes(content);
    while (!Thread.currentThread().isInterrupted()) {
      Load current = load;
      if (current.meanEntryBytes() == 0) {
        LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
        continue;
      }
      long tickNanos = current.tickMicros() * 1000;
      long elapsedNanos = (System.nanoTime() - current.phaseMicros() * 1000) % tickNanos;
      LockSupport.parkNanos(
          tickNanos - elapsedNanos + random.nextLong(tickNanos / 100, tickNanos / 5));
      int meanBytes = current.meanEntryBytes();
      group.accept(Arrays.copyOf(content, random.nextInt(meanBytes / 4, meanBytes * 7 / 4)));
    }
  }
}
