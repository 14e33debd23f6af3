package com.sowatch.tracker.report;

import com.sowatch.core.ReceivedReport;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Makes the cluster count each viewing report once. A report that another leader or shard may have
 * had is pending until every tracker has said whether it has that report's id. Thread-safe. See
 * journal/report-deduplication.md.
 */
public final class ReportDeduplicator {
  public static final Duration RESOLUTION_INTERVAL = Duration.ofSeconds(1);

  /** Another leader may still be committing its copy of the report. */
  static final int MIN_PENDING_MS = 1_000;

  /** After this wait for a tracker's answer, a report is counted as a possible duplicate. */
  static final int MAX_PENDING_MS = 10_000;

  /** Covers the retransmissions and the transit of the exchange that states a report's age. */
  private static final int AGE_MARGIN_MS = 5_000;

  static final int MAX_COUNTED_ID_COUNT = 1 << 20;
  private static final int MAX_DROPPED_ID_COUNT = 1 << 16;
  private static final int MAX_PENDING_COUNT = 200_000;
  private static final int MAX_QUERY_ID_COUNT = 20_000;

  /** Asks a tracker about reports. */
  public record Query(List<Long> ids) {}

  /**
   * A tracker's part of the ids of a {@link Query}.
   *
   * @param historyMs it has forgotten the reports that it counted longer ago
   */
  public record Answer(List<Long> countedIds, List<Long> pendingIds, long historyMs) {}

  /** Sends a query to other trackers. */
  @FunctionalInterface
  public interface QuerySender {
    /** Returns the answers that arrive, by node id. */
    Map<Integer, Answer> sendQuery(List<Integer> nodeIds, Query query) throws InterruptedException;
  }

  private record PendingReport(ReceivedReport received, long receivedMs) {}

  private final int nodeId;
  private final LongSupplier clock;
  private final RecentReportIds countedIds;

  /** Another tracker counts these. Answers omit them, or that one would drop its copy too. */
  private final RecentReportIds droppedIds;

  // Guarded by this.
  private final ViewingCounters counters;
  private final Map<Long, PendingReport> pendingById = new LinkedHashMap<>();

  /** No other thread may add to {@code counters}. {@code clock} gives monotonic milliseconds. */
  ReportDeduplicator(int nodeId, ViewingCounters counters, LongSupplier clock) {
    this.nodeId = nodeId;
    this.counters = counters;
    this.clock = clock;
    countedIds = new RecentReportIds(MAX_COUNTED_ID_COUNT, clock);
    droppedIds = new RecentReportIds(MAX_DROPPED_ID_COUNT, clock);
  }

  /**
   * A report that is certainly new goes to {@code shardCounters}, on the calling thread.
   *
   * @return false if this tracker has the report already
   */
  public boolean addReport(ReceivedReport received, ViewingCounters shardCounters) {
    if (received.isPossibleDuplicate()) {
      return addPossibleDuplicate(received);
    }
    // A shard does not know of the exchanges that were refused for a withdrawal.
    if (received.report().firstSequence() != 0 && hasReceivedReport(received.id())) {
      return false;
    }
    countedIds.addId(received.id());
    shardCounters.addReport(received, false);
    return true;
  }

  /** The pending ids are read first, so a report that is counted meanwhile is not missed. */
  public Answer answerQuery(Query query) {
    List<Long> pendingIds = query.ids().stream().filter(this::isPending).toList();
    return new Answer(
        query.ids().stream().filter(countedIds::containsId).toList(),
        pendingIds,
        countedIds.getHistoryMs());
  }

  /** Counts or drops pending reports. Call every {@link #RESOLUTION_INTERVAL}, on one thread. */
  public void resolveReports(List<Integer> memberIds, QuerySender sender)
      throws InterruptedException {
    List<Integer> otherIds = memberIds.stream().filter(id -> id != nodeId).toList();
    List<PendingReport> due = listDueReports();
    for (int start = 0; start < due.size(); start += MAX_QUERY_ID_COUNT) {
      var batch = due.subList(start, Math.min(due.size(), start + MAX_QUERY_ID_COUNT));
      var query = new Query(batch.stream().map(pending -> pending.received().id()).toList());
      applyAnswers(batch, sender.sendQuery(otherIds, query), otherIds.size());
    }
  }

  private synchronized boolean addPossibleDuplicate(ReceivedReport received) {
    if (countedIds.containsId(received.id()) || pendingById.containsKey(received.id())) {
      return false;
    }
    if (pendingById.size() < MAX_PENDING_COUNT) {
      pendingById.put(received.id(), new PendingReport(received, clock.getAsLong()));
    } else {
      countReport(received, true);
    }
    return true;
  }

  private synchronized boolean hasReceivedReport(long id) {
    return pendingById.containsKey(id) || countedIds.containsId(id) || droppedIds.containsId(id);
  }

  private synchronized boolean isPending(long id) {
    return pendingById.containsKey(id);
  }

  private synchronized List<PendingReport> listDueReports() {
    long dueMs = clock.getAsLong() - MIN_PENDING_MS;
    return pendingById.values().stream().takeWhile(each -> each.receivedMs() <= dueMs).toList();
  }

  /**
   * Of the trackers at which a report is pending, the one with the lowest id counts it. It first
   * waits for the others to drop it, since one may have asked before the report arrived here.
   */
  private void applyAnswers(
      List<PendingReport> batch, Map<Integer, Answer> answers, int askedCount) {
    Set<Long> duplicateIds = new HashSet<>();
    Set<Long> contestedIds = new HashSet<>();
    long historyMs = countedIds.getHistoryMs();
    for (var entry : answers.entrySet()) {
      duplicateIds.addAll(entry.getValue().countedIds());
      (entry.getKey() < nodeId ? duplicateIds : contestedIds).addAll(entry.getValue().pendingIds());
      historyMs = Math.min(historyMs, entry.getValue().historyMs());
    }
    long nowMs = clock.getAsLong();
    for (PendingReport pending : batch) {
      ReceivedReport received = pending.received();
      long pendingMs = nowMs - pending.receivedMs();
      boolean isAnswered = answers.size() == askedCount && !contestedIds.contains(received.id());
      long ageMs = 1_000L * received.report().ageSeconds() + AGE_MARGIN_MS + pendingMs;
      if (duplicateIds.contains(received.id()) || countedIds.containsId(received.id())) {
        dropReport(received);
      } else if (isAnswered || pendingMs >= MAX_PENDING_MS) {
        countReport(received, !isAnswered || received.report().number() == 0 || ageMs > historyMs);
      }
    }
  }

  private synchronized void countReport(ReceivedReport received, boolean isPossibleDuplicate) {
    countedIds.addId(received.id());
    counters.addReport(received, isPossibleDuplicate);
    pendingById.remove(received.id());
  }

  private synchronized void dropReport(ReceivedReport received) {
    droppedIds.addId(received.id());
    pendingById.remove(received.id());
  }
}
