package com.sowatch.tracker.report;

import com.sowatch.admin.SavingsReport;
import com.sowatch.tracker.report.ScrapeHistory.Scrapes;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Derives a report's gaps from the times of the trackers' scrapes. */
final class GapFinder {
  static final String RESTART_CAUSE =
      "a tracker restarted, and lost its counts since the last scrape";
  static final String PARTIAL_CAUSE = "Prometheus did not scrape every tracker";

  /** The counters survive a few missed scrapes, such as those of a reload of Prometheus. */
  private static final int MAX_INTERVAL_COUNT = 3;

  private static final int RELOAD_MS = 5_000;

  /** From its time on, a tracker is scraped, or no longer; or its restart begins or ends. */
  private record Change(int scrapedCount, int memberCount, int restartCount) {}

  private final NavigableMap<Long, List<Change>> changesByTime = new TreeMap<>();
  private final String clusterId;

  GapFinder(String clusterId) {
    this.clusterId = clusterId;
  }

  /** A longer pause between scrapes is a gap. */
  static long computeTimeoutMs(long intervalMs) {
    return MAX_INTERVAL_COUNT * intervalMs + RELOAD_MS;
  }

  /** {@code scrapes} may come from several series, which may overlap. */
  void addTracker(List<Scrapes> scrapes, long nowMs) {
    Scrapes previous = null;
    long scrapedMs = Long.MIN_VALUE;
    long dueMs = Long.MIN_VALUE;
    long processStartMs = Scrapes.UNKNOWN;
    for (Scrapes next :
        scrapes.stream().sorted(Comparator.comparingLong(Scrapes::startMs)).toList()) {
      long timeoutMs = computeTimeoutMs(next.intervalMs());
      long startMs = next.startMs();
      boolean isNewProcess =
          next.processStartMs() != Scrapes.UNKNOWN && next.processStartMs() != processStartMs;
      // A process counts from its start, so its first scrape covers the time since then.
      if (isNewProcess && next.processStartMs() >= startMs - timeoutMs) {
        startMs = Math.min(startMs, next.processStartMs());
      }
      if (isNewProcess && processStartMs != Scrapes.UNKNOWN) {
        long restartMs = Math.max(scrapedMs + 1, Math.min(next.processStartMs(), next.startMs()));
        addChanges(scrapedMs, restartMs, new Change(0, 0, 1));
      } else if (previous != null && (startMs <= dueMs || startMs - timeoutMs <= scrapedMs)) {
        startMs = scrapedMs;
      }
      addChanges(Math.max(startMs, scrapedMs), next.endMs(), new Change(1, next.memberCount(), 0));
      processStartMs = isNewProcess ? next.processStartMs() : processStartMs;
      scrapedMs = Math.max(scrapedMs, next.endMs());
      dueMs = Math.max(dueMs, next.endMs() + timeoutMs);
      previous = next;
    }
    if (previous != null && nowMs <= dueMs) {
      addChanges(scrapedMs, Long.MAX_VALUE, new Change(1, previous.memberCount(), 0));
    }
  }

  /** The gaps are rounded outward to seconds. */
  List<SavingsReport.Gap> findGaps(Instant start, Instant end) {
    List<SavingsReport.Gap> gaps = new ArrayList<>();
    List<Integer> memberCounts = new ArrayList<>();
    int restartCount = 0;
    long fromMs = start.toEpochMilli();
    changesByTime.putIfAbsent(end.toEpochMilli(), new ArrayList<>());
    for (var entry : changesByTime.headMap(end.toEpochMilli(), true).entrySet()) {
      String cause = findCause(memberCounts, restartCount);
      if (cause != null && entry.getKey() > fromMs) {
        addGap(gaps, start, fromMs, entry.getKey(), cause);
      }
      fromMs = Math.max(fromMs, entry.getKey());
      for (Change change : entry.getValue()) {
        restartCount += change.restartCount();
        if (change.scrapedCount() > 0) {
          memberCounts.add(change.memberCount());
        } else if (change.scrapedCount() < 0) {
          memberCounts.remove(Integer.valueOf(change.memberCount()));
        }
      }
    }
    return gaps;
  }

  /** {@code memberCounts} has an element for each tracker that is being scraped. */
  private @Nullable String findCause(List<Integer> memberCounts, int restartCount) {
    if (restartCount > 0) {
      return RESTART_CAUSE;
    }
    if (memberCounts.isEmpty()) {
      return "Prometheus scraped no tracker of cluster " + clusterId;
    }
    return memberCounts.stream().anyMatch(count -> count > memberCounts.size())
        ? PARTIAL_CAUSE
        : null;
  }

  private static void addGap(
      List<SavingsReport.Gap> gaps, Instant periodStart, long fromMs, long toMs, String cause) {
    Instant start = Instant.ofEpochMilli(fromMs).truncatedTo(ChronoUnit.SECONDS);
    start = start.isBefore(periodStart) ? periodStart : start;
    if (!gaps.isEmpty()
        && gaps.getLast().cause().equals(cause)
        && !gaps.getLast().end().isBefore(start)) {
      start = gaps.removeLast().start();
    }
    gaps.add(new SavingsReport.Gap(start, Instant.ofEpochSecond(Math.ceilDiv(toMs, 1_000)), cause));
  }

  private void addChanges(long startMs, long endMs, Change change) {
    if (startMs < endMs) {
      changesByTime.computeIfAbsent(startMs, _ -> new ArrayList<>()).add(change);
      changesByTime
          .computeIfAbsent(endMs, _ -> new ArrayList<>())
          .add(new Change(-change.scrapedCount(), change.memberCount(), -change.restartCount()));
    }
  }
}
