package com.sowatch.replication.raft;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.sowatch.replication.internal.EventQueue;
import com.sowatch.replication.internal.JraftInternals;
import com.sowatch.replication.storage.ReplicaStorage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;

/**
 * The one thread that writes the logs of all groups of a host, with one sync for all their pending
 * entries. See journal/group-commit.md.
 */
public final class LogWriter implements AutoCloseable {
  /** How long a batch waits for the other busy logs. The proposals of one tick span about this. */
  private static final long MAX_BATCH_DELAY_NANOS = Duration.ofMillis(4).toNanos();

  /** A log is busy while its writes are at most this far apart. No batch waits for others. */
  private static final long BUSY_PERIOD_NANOS = Duration.ofMillis(60).toNanos();

  /** Keeps a replica that catches up from delaying the other groups. */
  private static final int MAX_BATCH_BYTES_PER_LOG = 1 << 20;

  private final Thread thread =
      Thread.ofPlatform().name("replication-log").daemon().unstarted(this::writeBatches);
  private volatile boolean isClosed;
  private volatile long batchDurationNanos;

  // Guarded by this.
  private final Set<Log> readyLogs = new LinkedHashSet<>();
  private final Set<Log> busyLogs = new LinkedHashSet<>();
  private long batchDeadlineNanos;

  private LogWriter() {}

  public static LogWriter start() {
    var writer = new LogWriter();
    writer.thread.start();
    return writer;
  }

  /** Serves {@code events}, those of a node's log manager, for as long as JRaft publishes any. */
  void addLog(EventQueue events, ReplicaStorage storage, Consumer<Throwable> failureHandler) {
    var log = new Log(events, storage, failureHandler);
    events.setListener(log::scheduleEvents);
  }

  /** Returns how long the latest batch took, which on a slow disk is one sync. */
  Duration getBatchDuration() {
    return Duration.ofNanos(batchDurationNanos);
  }

  /** Call after every node has stopped. */
  @Override
  public void close() {
    isClosed = true;
    LockSupport.unpark(thread);
  }

  private void markReady(Log log) {
    synchronized (this) {
      if (!readyLogs.add(log)) {
        return;
      }
      if (readyLogs.size() == 1) {
        long nowNanos = System.nanoTime();
        batchDeadlineNanos = nowNanos + MAX_BATCH_DELAY_NANOS;
        busyLogs.removeIf(each -> nowNanos - each.writeNanos > BUSY_PERIOD_NANOS);
      } else if (!readyLogs.containsAll(busyLogs)) {
        return;
      }
    }
    LockSupport.unpark(thread);
  }

  private void writeBatches() {
    while (!isClosed) {
      long delayNanos = getBatchDelayNanos();
      if (delayNanos > 0) {
        LockSupport.parkNanos(delayNanos);
        continue;
      }
      List<Log> logs = takeBatch().stream().filter(Log::beginBatch).toList();
      if (!logs.isEmpty()) {
        long startNanos = System.nanoTime();
        logs.forEach(Log::stageEntries);
        logs.forEach(Log::handleEvents);
        batchDurationNanos = System.nanoTime() - startNanos;
      }
    }
  }

  private synchronized long getBatchDelayNanos() {
    if (readyLogs.isEmpty()) {
      return Long.MAX_VALUE;
    }
    return readyLogs.containsAll(busyLogs) ? 0 : batchDeadlineNanos - System.nanoTime();
  }

  private synchronized List<Log> takeBatch() {
    List<Log> logs = List.copyOf(readyLogs);
    readyLogs.clear();
    long nowNanos = System.nanoTime();
    for (Log log : logs) {
      if (nowNanos - log.writeNanos <= BUSY_PERIOD_NANOS) {
        busyLogs.add(log);
      }
      log.writeNanos = nowNanos;
    }
    return logs;
  }

  private final class Log {
    private final EventQueue events;
    private final ReplicaStorage storage;
    private final Consumer<Throwable> failureHandler;

    /** Its holder consumes {@code events}. The log thread holds it for a whole batch. */
    private final ReentrantLock consumerLock = new ReentrantLock();

    private long writeNanos = System.nanoTime() - 2 * BUSY_PERIOD_NANOS;
    private int batchEventCount;

    Log(EventQueue events, ReplicaStorage storage, Consumer<Throwable> failureHandler) {
      this.events = events;
      this.storage = storage;
      this.failureHandler = failureHandler;
    }

    void scheduleEvents() {
      if (!consumerLock.isHeldByCurrentThread() && consumerLock.tryLock()) {
        try {
          answerReads();
        } finally {
          consumerLock.unlock();
        }
      }
      if (events.getEventCount() > 0) {
        markReady(this);
      }
    }

    /** Returns whether there is anything to write. If so, {@link #handleEvents} must follow. */
    @SuppressWarnings("LockNotBeforeTry") // The lock outlasts the call.
    boolean beginBatch() {
      consumerLock.lock();
      answerReads();
      if (events.getEventCount() > 0) {
        return true;
      }
      consumerLock.unlock();
      return false;
    }

    /** Ends the batch with the first event that is no append, such as a truncation. */
    void stageEntries() {
      List<LogEntry> entries = new ArrayList<>();
      int eventCount = events.getEventCount();
      long byteCount = 0;
      batchEventCount = 0;
      while (batchEventCount < eventCount && byteCount < MAX_BATCH_BYTES_PER_LOG) {
        List<LogEntry> appended = JraftInternals.getEntries(events.peekEvent(batchEventCount++));
        if (appended.isEmpty()) {
          break;
        }
        for (LogEntry entry : appended) {
          entries.add(entry);
          byteCount += entry.getData() == null ? 0 : entry.getData().remaining();
        }
      }
      try {
        if (!entries.isEmpty()) {
          storage.stageEntries(entries);
        }
      } catch (RuntimeException | Error e) {
        failureHandler.accept(e);
      }
    }

    /** The first append of a batch commits the staged entries of all its logs. */
    void handleEvents() {
      events.handleEvents(batchEventCount, failureHandler);
      consumerLock.unlock();
      scheduleEvents();
    }

    /** Votes read the last log id, and would time out behind the other groups' slow syncs. */
    private void answerReads() {
      while (events.getEventCount() > 0 && JraftInternals.isLastLogIdRead(events.peekEvent(0))) {
        events.handleEvents(1, failureHandler);
      }
    }
  }
}
