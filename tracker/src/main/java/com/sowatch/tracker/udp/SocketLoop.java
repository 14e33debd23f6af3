package com.sowatch.tracker.udp;

import com.sowatch.source.runtime.FatalErrors;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.tracker.linux.Libc;
import com.sowatch.tracker.linux.Libc.Function;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A thread that waits for its sockets, its inbox, its timers and other threads' tasks, and for
 * nothing else. A turn reads the inbox and the sockets, and then runs the tasks and timers that
 * were due. Methods are for that thread unless they say otherwise.
 */
public final class SocketLoop implements Executor, AutoCloseable {
  /** Receives from the sockets. */
  public interface Reader {
    /** Returns whether {@code socket} is empty afterwards. */
    boolean readSocket(BatchSocket socket);

    /** Takes all that other threads have announced with {@link #signalInbox}. */
    default void readInbox() {}

    /** Ends a turn's reads. */
    void finishRead(boolean areSocketsEmpty);
  }

  private static final int EFD_NONBLOCK_CLOEXEC = 0x8_0800;
  private static final short POLLIN = 1;

  // A pollfd has a descriptor, the requested events and the returned events.
  private static final int POLL_EVENTS_OFFSET = 4;
  private static final int POLL_RESULT_OFFSET = 6;
  private static final int POLL_ENTRY_BYTES = 8;

  /** Other threads' tasks cannot keep the loop from its sockets for longer. */
  private static final int MAX_TASK_COUNT_PER_TURN = 256;

  private record Timer(long dueMs, long sequence, Runnable task) {}

  private final List<BatchSocket> sockets;
  private final Reader reader;
  private final Thread thread;
  private final int eventDescriptor;

  /** The entry of the event, those of the sockets, and room for the event's value. */
  private final ByteBuffer pollEntries;

  private final long pollAddress;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Queue<Timer> timers =
      new PriorityQueue<>(
          Comparator.comparingLong(Timer::dueMs).thenComparingLong(Timer::sequence));

  /** Whoever clears this flag wakes the thread. */
  private final AtomicBoolean isWaiting = new AtomicBoolean();

  private final AtomicBoolean isInboxSignaled = new AtomicBoolean();
  private volatile boolean isClosed;
  private volatile boolean isReading;
  private volatile boolean isSocketReader = true;
  private boolean isEventClosed;
  private long timerCount;

  /** Reading is off at first. */
  public SocketLoop(String name, List<BatchSocket> sockets, Reader reader) throws IOException {
    this.sockets = sockets;
    this.reader = reader;
    eventDescriptor =
        Libc.checkResult(
            Libc.call(Function.CREATE_EVENT, 0, EFD_NONBLOCK_CLOEXEC, 0), "create an eventfd");
    pollEntries = Libc.allocate((sockets.size() + 1) * POLL_ENTRY_BYTES + Long.BYTES);
    pollAddress = Libc.getAddress(pollEntries);
    for (int index = 0; index <= sockets.size(); index++) {
      int descriptor = index == 0 ? eventDescriptor : sockets.get(index - 1).descriptor;
      pollEntries.putInt(index * POLL_ENTRY_BYTES, descriptor);
      pollEntries.putShort(index * POLL_ENTRY_BYTES + POLL_EVENTS_OFFSET, POLLIN);
    }
    thread = Thread.ofPlatform().name(name).unstarted(this::runLoop);
  }

  /** Call once, from any thread. */
  public void start() {
    thread.start();
  }

  /** May be called from any thread, which bounds its waiting tasks. */
  @Override
  public void execute(Runnable task) {
    if (isClosed) {
      throw new RejectedExecutionException("the loop " + thread.getName() + " is closed");
    }
    tasks.add(task);
    wakeThread();
  }

  /** Has the thread read its inbox as soon as reading is on. May be called from any thread. */
  public void signalInbox() {
    isInboxSignaled.set(true);
    if (isReading) {
      wakeThread();
    }
  }

  /** With false, the thread leaves the sockets to another. May be called from any thread. */
  public void setSocketReader(boolean newIsSocketReader) {
    if (isSocketReader != newIsSocketReader) {
      isSocketReader = newIsSocketReader;
      wakeThread();
    }
  }

  /** Runs {@code task} after {@code delayMs}, and after any read that is due. */
  public void scheduleTask(Runnable task, long delayMs) {
    timers.add(new Timer(MonotonicClock.readMs() + delayMs, timerCount++, task));
  }

  /** While reading is off, datagrams wait in the receive buffer or the inbox, and wake nobody. */
  public void setReading(boolean newIsReading) {
    isReading = newIsReading;
  }

  /** Waits for the queued tasks. Call once, from another thread. The sockets stay open. */
  @Override
  public void close() {
    isClosed = true;
    wakeThread();
    boolean wasInterrupted = false;
    while (thread.isAlive()) {
      try {
        thread.join();
      } catch (InterruptedException _) {
        wasInterrupted = true;
      }
    }
    if (wasInterrupted) {
      Thread.currentThread().interrupt();
    }
    synchronized (this) {
      Libc.call(Function.CLOSE, eventDescriptor, 0, 0);
      isEventClosed = true;
    }
  }

  private void wakeThread() {
    if (isWaiting.getAndSet(false)) {
      // A late write must not reach a file that has reused the descriptor.
      synchronized (this) {
        if (!isEventClosed) {
          Libc.call(Function.WRITE_EVENT, eventDescriptor, 1, 0);
        }
      }
    }
  }

  private void runLoop() {
    while (!isClosed || !tasks.isEmpty()) {
      try {
        runTurn();
      } catch (RuntimeException | Error e) {
        FatalErrors.reportFailure(e);
      }
    }
  }

  private void runTurn() {
    int entryCount = pollDescriptors();
    if (entryCount > 0 && isReady(0)) {
      long valueAddress = pollAddress + pollEntries.capacity() - Long.BYTES;
      Libc.call(Function.READ_EVENT, eventDescriptor, valueAddress, 0);
    }
    readSockets(entryCount);
    for (int count = 0; count < MAX_TASK_COUNT_PER_TURN && !tasks.isEmpty(); count++) {
      tasks.remove().run();
    }
    long nowMs = MonotonicClock.readMs();
    long endSequence = timerCount;
    while (!timers.isEmpty()
        && timers.element().dueMs <= nowMs
        && timers.element().sequence < endSequence) {
      timers.remove().task.run();
    }
  }

  /** A read that fails in every turn must not keep the tasks and timers from running. */
  private void readSockets(int entryCount) {
    try {
      boolean hasRead = isReading && isInboxSignaled.getAndSet(false);
      if (hasRead) {
        reader.readInbox();
      }
      boolean areSocketsEmpty = true;
      for (int index = 1; index < entryCount; index++) {
        if (isReady(index)) {
          hasRead = true;
          areSocketsEmpty &= reader.readSocket(sockets.get(index - 1));
        }
      }
      if (hasRead) {
        reader.finishRead(areSocketsEmpty);
      }
    } catch (RuntimeException e) {
      FatalErrors.reportFailure(e);
    }
  }

  /** Returns the number of entries that have a result. */
  private int pollDescriptors() {
    long timeoutMs =
        timers.isEmpty()
            ? Integer.MAX_VALUE
            : Math.clamp(timers.element().dueMs - MonotonicClock.readMs(), 0, Integer.MAX_VALUE);
    isWaiting.set(timeoutMs > 0);
    int entryCount = isReading && isSocketReader ? sockets.size() + 1 : 1;
    boolean hasWork = isClosed || !tasks.isEmpty() || (isReading && isInboxSignaled.get());
    int readyCount = Libc.call(Function.POLL, pollAddress, entryCount, hasWork ? 0 : timeoutMs);
    isWaiting.set(false);
    return readyCount > 0 ? entryCount : 0;
  }

  private boolean isReady(int index) {
    return pollEntries.getShort(index * POLL_ENTRY_BYTES + POLL_RESULT_OFFSET) != 0;
  }
}
