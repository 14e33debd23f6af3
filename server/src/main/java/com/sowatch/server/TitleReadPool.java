package com.sowatch.server;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sowatch.protocol.Timing;
import com.sowatch.source.http.TitleRead;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Runs {@link TitleRead}s. It replaces the threads that a hung file blocks, and rejects further
 * reads of that title until they return. Thread-safe.
 */
final class TitleReadPool implements Executor, AutoCloseable {
  /** Enough concurrent reads for a disk array or an NVMe queue. */
  private static final int THREAD_COUNT = 16;

  /** Each thread may hold a piece in memory. */
  private static final int MAX_THREAD_COUNT = 256;

  /** Fewer blocked reads may be due to one bad sector. */
  private static final int MAX_BLOCKED_READ_COUNT = 4;

  /** Of other tasks, which are never rejected. */
  private static final int NO_TITLE_ID = -1;

  private record RunningRead(int titleId, long startMs) {}

  private final int threadCount;
  private final LongSupplier clockMs;
  private final Map<Thread, RunningRead> runningReads = new ConcurrentHashMap<>();
  private final ThreadPoolExecutor pool;
  private volatile Multiset<Integer> blockedTitleIds = HashMultiset.create();

  TitleReadPool(LongSupplier clockMs) {
    this(THREAD_COUNT, clockMs);
  }

  TitleReadPool(int threadCount, LongSupplier clockMs) {
    this.threadCount = threadCount;
    this.clockMs = clockMs;
    pool =
        new ThreadPoolExecutor(
            threadCount,
            MAX_THREAD_COUNT,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory("sowatch-disk", true));
  }

  @Override
  public void execute(Runnable task) {
    TitleRead read = task instanceof TitleRead given ? given : new TitleRead(NO_TITLE_ID, task);
    if (isBlocked(read.titleId())) {
      throw new RejectedExecutionException("the file of title " + read.titleId() + " hangs");
    }
    pool.execute(() -> runRead(read));
  }

  boolean isBlocked(int titleId) {
    return titleId != NO_TITLE_ID && blockedTitleIds.count(titleId) >= MAX_BLOCKED_READ_COUNT;
  }

  /** Call regularly, from one thread. */
  void replaceBlockedThreads() {
    long nowMs = clockMs.getAsLong();
    Multiset<Integer> titleIds = HashMultiset.create();
    runningReads.values().stream()
        .filter(read -> nowMs - read.startMs >= Timing.PIECE_DEADLINE_MS)
        .forEach(read -> titleIds.add(read.titleId));
    blockedTitleIds = titleIds;
    pool.setCorePoolSize(Math.min(MAX_THREAD_COUNT, threadCount + titleIds.size()));
  }

  @Override
  public void close() {
    pool.shutdown();
    var _ =
        Uninterruptibles.awaitTerminationUninterruptibly(
            pool, Duration.ofMillis(Timing.PIECE_DEADLINE_MS));
  }

  private void runRead(TitleRead read) {
    if (isBlocked(read.titleId()) || pool.isShutdown()) {
      return;
    }
    runningReads.put(Thread.currentThread(), new RunningRead(read.titleId(), clockMs.getAsLong()));
    try {
      read.run();
    } finally {
      runningReads.remove(Thread.currentThread());
    }
  }
}
