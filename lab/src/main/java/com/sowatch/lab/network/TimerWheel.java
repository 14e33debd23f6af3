package com.sowatch.lab.network;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Runs tasks in order of their millisecond, and within one in a repeatable order. */
public final class TimerWheel {
  /** Something to do at a run time. */
  @FunctionalInterface
  public interface Task {
    void run(long nowMs);
  }

  private record DistantTask(long timeMs, long sequence, Task task) {}

  /** A power of two above the heartbeat interval, so that few tasks need the heap. */
  private static final int BUCKET_COUNT = 8_192;

  @SuppressWarnings("unchecked")
  private final @Nullable List<Task>[] buckets = (List<Task>[]) new List<?>[BUCKET_COUNT];

  private final PriorityQueue<DistantTask> distantTasks =
      new PriorityQueue<>(
          Comparator.comparingLong(DistantTask::timeMs).thenComparingLong(DistantTask::sequence));
  private long nextSequence;
  private long nowMs;

  /** Returns the millisecond that is running, or else the next one to run. */
  public long getNowMs() {
    return nowMs;
  }

  /** Schedules {@code task}. A time in the past means as soon as possible. */
  public void schedule(long timeMs, Task task) {
    if (timeMs - nowMs >= BUCKET_COUNT) {
      distantTasks.add(new DistantTask(timeMs, nextSequence++, task));
      return;
    }
    int index = (int) Math.max(timeMs, nowMs) & (BUCKET_COUNT - 1);
    List<Task> bucket = buckets[index];
    if (bucket == null) {
      bucket = new ArrayList<>();
      buckets[index] = bucket;
    }
    bucket.add(task);
  }

  /** Runs every task that is scheduled before {@code endMs}. */
  public void runUntil(long endMs) {
    for (; nowMs < endMs; nowMs++) {
      while (!distantTasks.isEmpty() && distantTasks.element().timeMs() <= nowMs) {
        schedule(nowMs, distantTasks.remove().task());
      }
      List<Task> bucket = buckets[(int) nowMs & (BUCKET_COUNT - 1)];
      if (bucket != null) {
        // A task may append to this bucket.
        for (int i = 0; i < bucket.size(); i++) {
          bucket.get(i).run(nowMs);
        }
        bucket.clear();
      }
    }
  }
}
