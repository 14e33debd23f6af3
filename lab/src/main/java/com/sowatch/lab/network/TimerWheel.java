package com.sowatch.lab.network;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Runs tasks in order of their millisecond, and within one in a repeatable order. */
public final class TimerWheel {
  /** Something to do at a run time. */
  @FunctionalInterface
  public interface Task {
    void run(long nowMs);
  }

  /** Sees tasks, with their times, shortly before they run. It must not change any state. */
  @FunctionalInterface
  public interface Lookahead {
    void previewTasks(Object[] tasks, long[] timesMs, int count);
  }

  private record DistantTask(long timeMs, long sequence, Task task) {}

  /** The tasks of one page of milliseconds, unsorted. */
  private static final class Page {
    final List<Object> tasks = new ArrayList<>();
    final IntArrayList offsets = new IntArrayList();
  }

  // Two small levels keep the tails that are appended to in the processor's cache. Together they
  // should span a heartbeat interval, so that few tasks need the heap.
  private static final int PAGE_MS = 128;

  /** With many wheels on one thread, as in a simulation, more pages would not stay cached. */
  static final int SHORT_PAGE_COUNT = 64;

  static final int LONG_PAGE_COUNT = 256;

  /**
   * Enough tasks for their cache misses to overlap, and few enough for their state to stay cached.
   */
  private static final int MAX_PREVIEW_COUNT = 96;

  private static final int MIN_PREVIEW_COUNT = 8;

  /**
   * The milliseconds of the current page and of the next. Tasks are kept as objects, because a cast
   * reads the task, which is a cache miss.
   */
  private final List<List<Object>> buckets =
      Stream.<List<Object>>generate(ArrayList::new).limit(2 * PAGE_MS).toList();

  private final List<Page> pages;
  private final PriorityQueue<DistantTask> distantTasks =
      new PriorityQueue<>(
          Comparator.comparingLong(DistantTask::timeMs).thenComparingLong(DistantTask::sequence));
  private long nextSequence;
  private long nowMs;
  private final @Nullable Lookahead lookahead;
  private final Object[] previewTasks = new Object[MAX_PREVIEW_COUNT];
  private final long[] previewTimesMs = new long[MAX_PREVIEW_COUNT];

  public TimerWheel() {
    this(null, SHORT_PAGE_COUNT);
  }

  /** {@code pageCount} must be a power of two. */
  TimerWheel(@Nullable Lookahead lookahead, int pageCount) {
    pages = Stream.generate(Page::new).limit(pageCount).toList();
    this.lookahead = lookahead;
  }

  /** Returns the millisecond that is running, or else the next one to run. */
  public long getNowMs() {
    return nowMs;
  }

  /** Schedules {@code task}. A time in the past means as soon as possible. */
  public void schedule(long timeMs, Task task) {
    long pageDistance = timeMs / PAGE_MS - nowMs / PAGE_MS;
    if (pageDistance < 2) {
      getBucket(Math.max(timeMs, nowMs)).add(task);
    } else if (pageDistance < pages.size()) {
      Page page = getPage(timeMs);
      page.tasks.add(task);
      page.offsets.addInt((int) (timeMs % PAGE_MS));
    } else {
      distantTasks.add(new DistantTask(timeMs, nextSequence++, task));
    }
  }

  /** Runs every task that is scheduled before {@code endMs}. */
  public void runUntil(long endMs) {
    int previewedCount = 0;
    while (nowMs < endMs) {
      List<Object> bucket = getBucket(nowMs);
      // A task may append to this bucket.
      for (int i = 0; i < bucket.size(); i++) {
        if (lookahead != null && previewedCount-- == 0) {
          previewedCount = previewTasks(lookahead, i, Math.min(endMs, nowMs + PAGE_MS)) - 1;
        }
        ((Task) bucket.get(i)).run(nowMs);
      }
      bucket.clear();
      if (++nowMs % PAGE_MS == 0) {
        sortPage(nowMs + PAGE_MS);
      }
    }
  }

  /** Previews the tasks from {@code index} of the current bucket on, and returns their number. */
  private int previewTasks(Lookahead receiver, int index, long endMs) {
    int count = 0;
    for (long timeMs = nowMs; timeMs < endMs && count < MAX_PREVIEW_COUNT; timeMs++) {
      List<Object> bucket = getBucket(timeMs);
      for (int i = timeMs == nowMs ? index : 0;
          i < bucket.size() && count < MAX_PREVIEW_COUNT;
          i++) {
        previewTasks[count] = bucket.get(i);
        previewTimesMs[count++] = timeMs;
      }
    }
    if (count >= MIN_PREVIEW_COUNT) {
      receiver.previewTasks(previewTasks, previewTimesMs, count);
    }
    return count;
  }

  /** Moves the tasks of the page that starts at {@code startMs} into buckets. */
  private void sortPage(long startMs) {
    while (!distantTasks.isEmpty() && distantTasks.element().timeMs() < startMs + PAGE_MS) {
      DistantTask distant = distantTasks.remove();
      getBucket(distant.timeMs()).add(distant.task());
    }
    Page page = getPage(startMs);
    for (int i = 0; i < page.tasks.size(); i++) {
      getBucket(startMs + page.offsets.getInt(i)).add(page.tasks.get(i));
    }
    page.tasks.clear();
    page.offsets.clear();
  }

  private List<Object> getBucket(long timeMs) {
    return buckets.get((int) timeMs & (2 * PAGE_MS - 1));
  }

  private Page getPage(long timeMs) {
    return pages.get((int) (timeMs / PAGE_MS) & (pages.size() - 1));
  }
}
