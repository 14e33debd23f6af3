package com.sowatch.tracker.shard;

import com.sowatch.source.runtime.FatalErrors;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.tracker.shard.DataPlaneMetrics.DropCause;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** Seals and sends for one busy serving thread. It starts with its first batch. */
final class SenderThread implements AutoCloseable {
  /** About 20 ms of work, and two of the largest batches. */
  static final int MAX_WAITING_COUNT = 4_096;

  /** After a pause of the process or of this thread, replies may name silent sources. */
  private static final int MAX_WAIT_MS = 500;

  private final NodeState node;
  private final DatagramWriter writer;
  private final ExecutorService executor;
  private final Semaphore permits = new Semaphore(MAX_WAITING_COUNT);

  SenderThread(NodeState node, String name, ServingPort port) {
    this.node = node;
    writer = new DatagramWriter(node, new ThreadKeys(node), port);
    // The serving thread starts this one, which inherits its nice value.
    executor = Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).factory());
  }

  /** Takes ownership of {@code writes}, or returns false if too many datagrams are waiting. */
  boolean trySubmit(List<Consumer<DatagramWriter>> writes) {
    if (!permits.tryAcquire(writes.size())) {
      return false;
    }
    long submittedMs = MonotonicClock.readMs();
    executor.execute(() -> sendDatagrams(writes, submittedMs));
    return true;
  }

  /** Waits for the submitted datagrams. */
  @Override
  public void close() {
    executor.close();
  }

  private void sendDatagrams(List<Consumer<DatagramWriter>> writes, long submittedMs) {
    try {
      if (MonotonicClock.readMs() - submittedMs >= MAX_WAIT_MS) {
        node.metrics.drops.addCount(DropCause.SEND_QUEUE_FULL, writes.size());
        return;
      }
      for (Consumer<DatagramWriter> write : writes) {
        write.accept(writer);
      }
      writer.flush();
    } catch (RuntimeException | Error e) {
      FatalErrors.reportFailure(e);
    } finally {
      permits.release(writes.size());
    }
  }
}
