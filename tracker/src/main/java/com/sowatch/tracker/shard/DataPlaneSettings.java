package com.sowatch.tracker.shard;

import com.sowatch.protocol.Arguments;
import java.net.InetSocketAddress;

/**
 * The settings of a {@link DataPlane}.
 *
 * @param bindAddress serving thread i binds this port plus i; with port 0, each picks a free one
 * @param threadCount shard s is served by thread s modulo this number. An idle thread costs
 *     nothing, and a prime keeps the shards that one node leads on different threads
 * @param maxExchangesPerSecond the admission limit of the process
 * @param batchIntervalMs a shard proposes at most one batch in this time, unless it is very busy
 */
public record DataPlaneSettings(
    InetSocketAddress bindAddress,
    int threadCount,
    double maxExchangesPerSecond,
    int batchIntervalMs) {
  public static final int DEFAULT_THREAD_COUNT = 7;
  public static final int DEFAULT_BATCH_INTERVAL_MS = 20;

  /** Three quarters of a serving thread's saturation; see journal/tracker-speed.md. */
  static final double MAX_THREAD_EXCHANGES_PER_SECOND = 60_000;

  /** About 70% of what a busy core handles, with its share of the replicas. */
  private static final double DEFAULT_EXCHANGES_PER_CORE_SECOND = 25_000;

  public DataPlaneSettings {
    Arguments.checkRange("threadCount", threadCount, 1, 256);
    Arguments.checkRange("port", bindAddress.getPort(), 0, 65_536 - threadCount);
    Arguments.checkRange("batchIntervalMs", batchIntervalMs, 1, 100);
  }

  /** Uses the defaults. */
  public DataPlaneSettings(InetSocketAddress bindAddress) {
    this(bindAddress, DEFAULT_THREAD_COUNT, getDefaultAdmissionLimit(), DEFAULT_BATCH_INTERVAL_MS);
  }

  /** Returns the default {@code maxExchangesPerSecond} for this machine's processors. */
  public static double getDefaultAdmissionLimit() {
    return DEFAULT_EXCHANGES_PER_CORE_SECOND * Runtime.getRuntime().availableProcessors();
  }
}
