package com.sowatch.lab.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** Runs the independent tasks of one window on the caller's thread and on a pool. */
final class TaskRunner implements AutoCloseable {
  private final int threadCount;
  private final ForkJoinPool pool;

  TaskRunner(int threadCount) {
    this.threadCount = threadCount;
    pool = new ForkJoinPool(Math.max(1, threadCount - 1));
  }

  /** Runs each index once, lower ones first, and returns when all have finished. */
  void runTasks(int taskCount, IntConsumer task) {
    var nextIndex = new AtomicInteger();
    Runnable worker =
        () -> {
          for (int i = nextIndex.getAndIncrement();
              i < taskCount;
              i = nextIndex.getAndIncrement()) {
            task.accept(i);
          }
        };
    List<ForkJoinTask<?>> helpers = new ArrayList<>();
    for (int i = 1; i < Math.min(threadCount, taskCount); i++) {
      helpers.add(pool.submit(worker));
    }
    worker.run();
    // A helper that no thread has started is taken back, so a descheduled thread delays nothing.
    for (ForkJoinTask<?> helper : helpers.reversed()) {
      if (!helper.tryUnfork()) {
        helper.join();
      }
    }
  }

  /** The result does not keep {@code task} and its input reachable, as a ForkJoinTask would. */
  <T> CompletableFuture<T> startTask(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, pool);
  }

  @Override
  public void close() {
    pool.close();
  }
}
