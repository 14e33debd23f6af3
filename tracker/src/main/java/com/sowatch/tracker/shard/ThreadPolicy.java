package com.sowatch.tracker.shard;

import com.sowatch.tracker.linux.Libc;
import com.sowatch.tracker.linux.Libc.Function;
import java.util.function.DoubleSupplier;
import java.util.function.IntSupplier;

/**
 * Decides when a port gets more than one thread. A request that changes threads costs more CPU
 * time, so that is done only for capacity, and only with processors to spare. See
 * journal/offloading.md.
 *
 * @param startUtilization a serving thread that is this busy offloads its system calls and cipher
 * @param stopUtilization it takes them back below this. Offloading itself lowers the utilization by
 *     up to half
 */
record ThreadPolicy(IntSupplier processorCount, double startUtilization, double stopUtilization) {
  static final ThreadPolicy DEFAULT =
      new ThreadPolicy(Runtime.getRuntime()::availableProcessors, 0.55, 0.22);

  /** A serving thread, its two helpers and replication. */
  private static final int MIN_OFFLOADING_PROCESSOR_COUNT = 4;

  /** With fewer, the default ports' threads fill them, and more would starve the compiler. */
  private static final int MIN_THREAD_PER_SHARD_PROCESSOR_COUNT =
      DataPlaneSettings.DEFAULT_THREAD_COUNT + 1;

  /** On a saturated processor, each thread of replication then has three times a port's share. */
  private static final int NICE_INCREMENT = 5;

  /** Raises the current thread's nice value, which needs no privilege. */
  static void lowerPriority() {
    Libc.call(Function.NICE, NICE_INCREMENT, 0, 0);
  }

  /** Returns whether the shards of one port get a thread each. */
  boolean allowsThreadPerShard() {
    return processorCount.getAsInt() >= MIN_THREAD_PER_SHARD_PROCESSOR_COUNT;
  }

  /**
   * {@code utilizationSum} is that of all serving threads, whose helpers may need as much again.
   */
  boolean shouldOffload(boolean isOffloading, double utilization, DoubleSupplier utilizationSum) {
    return utilization >= (isOffloading ? stopUtilization : startUtilization)
        && processorCount.getAsInt()
            >= Math.max(MIN_OFFLOADING_PROCESSOR_COUNT, 2 * utilizationSum.getAsDouble());
  }
}
