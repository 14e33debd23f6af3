package com.sowatch.tracker.shard;

import com.sowatch.protocol.Arguments;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link DataPlane}.
 *
 * @param bindAddress serving thread i binds this port plus i; with port 0, each picks a free one
 * @param threadCount shard s is served by thread s modulo this number. An idle thread costs
 *     nothing, and placement keeps the shards of one thread on different nodes if it can
 * @param maxExchangesPerSecond a fixed admission limit of the process; if null, only saturation
 *     limits admission
 * @param batchIntervalMs a shard proposes at most one batch in this time, unless it is very busy
 */
public record DataPlaneSettings(
    InetSocketAddress bindAddress,
    int threadCount,
    @Nullable Integer maxExchangesPerSecond,
    int batchIntervalMs) {
  public static final int DEFAULT_THREAD_COUNT = 7;
  public static final int DEFAULT_BATCH_INTERVAL_MS = 20;

  public DataPlaneSettings {
    Arguments.checkRange("threadCount", threadCount, 1, 256);
    Arguments.checkRange("port", bindAddress.getPort(), 0, 65_536 - threadCount);
    Arguments.checkRange("batchIntervalMs", batchIntervalMs, 1, 100);
  }
}
