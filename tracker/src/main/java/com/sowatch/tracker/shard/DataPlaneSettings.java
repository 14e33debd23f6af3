package com.sowatch.tracker.shard;

import com.sowatch.protocol.Arguments;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link DataPlane}.
 *
 * @param bindAddress the first port; with port 0, each port is a free one
 * @param threadCount the number of ports, each with one thread or {@linkplain PortThreads more}.
 *     Shard s is served on port s modulo this number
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
