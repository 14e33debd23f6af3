package com.sowatch.client.logic;

import com.sowatch.protocol.Numbers;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.ViewingReport;
import com.sowatch.source.TrackerLink;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts what {@link ViewingReport}s say, and repeats each until a shard acknowledges it. */
final class ViewingCounter {
  /** Titles that are closed during an outage lose their counts beyond this many reports. */
  private static final int MAX_PENDING_COUNT = 8;

  private static final int NO_SHARD = -1;

  // A player repeats a read within this delay, which is longer after a longer wait.
  private static final int MIN_REPEAT_DELAY_MS = 1_000;
  private static final int MAX_REPEAT_DELAY_MS = 10_000;

  /** Oldest first. */
  private List<ViewingReport> pendingReports = List.of();

  /** The shard to which the pending reports' sequences refer. */
  private int shardId = NO_SHARD;

  /** The pending reports that the latest exchange had. */
  private int sentCount;

  // Those that any exchange has had, and when the first one did.
  private int repeatCount;
  private long firstSentMs;

  private int latestNumber;

  private int titleId = -1;
  private boolean isOpen;
  private boolean isStarting;
  private long openedMs;
  private long reportedMs;
  private long stallEndMs = Long.MIN_VALUE;

  // A wait that begins by repeatDueMs continues the unserved one that began at waitStartMs.
  private long waitStartMs;
  private long repeatDueMs = Long.MIN_VALUE;

  // What no report has yet.
  private long peerBytes;
  private long serverBytes;
  private long originBytes;
  private long viewingMs;
  private int startupCount;
  private long startupMs;
  private int stallCount;
  private long stallMs;

  /** Opening the title that is open is a seek, which is no start. */
  void openTitle(int newTitleId, long nowMs) {
    if (isOpen && newTitleId == titleId) {
      return;
    }
    closeTitle(nowMs);
    while (newTitleId != titleId && hasCounts()) {
      ViewingReport report = takeReport();
      if (pendingReports.size() < MAX_PENDING_COUNT) {
        addPendingReport(report);
      }
    }
    titleId = newTitleId;
    isOpen = true;
    isStarting = true;
    repeatDueMs = Long.MIN_VALUE;
    openedMs = nowMs;
    reportedMs = nowMs;
  }

  void closeTitle(long nowMs) {
    countViewingTime(nowMs);
    isOpen = false;
  }

  /** {@code source} is null for a server. */
  void countBytes(@Nullable Source source, int byteCount) {
    if (source instanceof DirectSource.Origin) {
      originBytes += byteCount;
    } else if (source == null || source.isServer()) {
      serverBytes += byteCount;
    } else {
      peerBytes += byteCount;
    }
  }

  /**
   * Playback has waited for bytes from {@code blockedMs} until now. The first wait is the startup,
   * and a later one stalls from its deadline on.
   */
  void countWait(long blockedMs, boolean isServed, long nowMs) {
    if (!isServed && blockedMs > nowMs) {
      return;
    }
    long awaitedMs = blockedMs <= repeatDueMs ? Math.min(blockedMs, waitStartMs) : blockedMs;
    waitStartMs = awaitedMs;
    repeatDueMs =
        isServed
            ? Long.MIN_VALUE
            : nowMs + Numbers.clamp(nowMs - awaitedMs, MIN_REPEAT_DELAY_MS, MAX_REPEAT_DELAY_MS);
    if (isStarting) {
      if (isServed) {
        isStarting = false;
        startupCount++;
        startupMs += nowMs - Math.max(openedMs, Math.min(awaitedMs, nowMs));
        stallEndMs = nowMs;
      }
    } else if (nowMs - Timing.PIECE_DEADLINE_MS > awaitedMs && nowMs > stallEndMs) {
      long startMs = awaitedMs + Timing.PIECE_DEADLINE_MS;
      stallCount += startMs > stallEndMs ? 1 : 0;
      stallMs += nowMs - Math.max(startMs, stallEndMs);
      stallEndMs = nowMs;
    }
  }

  /**
   * Returns the reports for the next exchange on {@code link}. Its first exchange has none, since a
   * leader takes any report of a viewer that it has not heard for a possible duplicate.
   */
  List<ViewingReport> listReports(TrackerLink link, long nowMs) {
    countViewingTime(nowMs);
    if (pendingReports.size() < ViewingReport.MAX_COUNT_PER_EXCHANGE && hasCounts()) {
      addPendingReport(takeReport());
    }
    boolean isMoved = link.getShardId() != shardId || !link.hasStamp();
    for (int i = 0; i < repeatCount; i++) {
      ViewingReport report = pendingReports.get(i);
      long sequence =
          report.firstSequence() == 0 ? link.getLatestSequence() : report.firstSequence();
      pendingReports.set(
          i,
          report.withDelivery(
              isMoved || i >= sentCount ? 0 : sequence,
              isMoved || report.isMoved(),
              Numbers.clamp((nowMs - firstSentMs) / 1_000 + 1, 0, ViewingReport.MAX_UINT16)));
    }
    firstSentMs = repeatCount == 0 ? nowMs : firstSentMs;
    sentCount =
        link.hasStamp() ? Math.min(pendingReports.size(), ViewingReport.MAX_COUNT_PER_EXCHANGE) : 0;
    repeatCount = Math.max(repeatCount, sentCount);
    shardId = link.getShardId();
    return List.copyOf(pendingReports.subList(0, sentCount));
  }

  /** Call with the reports of a link's latest exchange. */
  void removeAcknowledged(TrackerLink link, List<ViewingReport> reports) {
    if (link.getShardId() == shardId && !reports.isEmpty() && sentCount > 0) {
      pendingReports.subList(0, sentCount).clear();
      pendingReports = pendingReports.isEmpty() ? List.of() : pendingReports;
      sentCount = 0;
      repeatCount = 0;
    }
  }

  private void addPendingReport(ViewingReport report) {
    pendingReports = pendingReports.isEmpty() ? new ArrayList<>(1) : pendingReports;
    pendingReports.add(report);
  }

  private void countViewingTime(long nowMs) {
    viewingMs += isOpen ? Math.max(0, nowMs - reportedMs) : 0;
    reportedMs = nowMs;
  }

  private boolean hasCounts() {
    return Math.max(peerBytes, Math.max(serverBytes, originBytes)) >= 1_024
        || viewingMs + startupCount + startupMs + stallCount + stallMs > 0;
  }

  private ViewingReport takeReport() {
    latestNumber = latestNumber % ViewingReport.MAX_UINT16 + 1;
    var report =
        new ViewingReport(
            0,
            titleId,
            Numbers.clamp(peerBytes / 1_024, 0, ViewingReport.MAX_KIBIBYTES),
            Numbers.clamp(serverBytes / 1_024, 0, ViewingReport.MAX_KIBIBYTES),
            Numbers.clamp(originBytes / 1_024, 0, ViewingReport.MAX_KIBIBYTES),
            Numbers.clamp(viewingMs, 0, ViewingReport.MAX_DURATION_MS),
            Math.min(startupCount, ViewingReport.MAX_EVENT_COUNT),
            Numbers.clamp(startupMs, 0, ViewingReport.MAX_DURATION_MS),
            Math.min(stallCount, ViewingReport.MAX_EVENT_COUNT),
            Numbers.clamp(stallMs, 0, ViewingReport.MAX_DURATION_MS),
            false,
            latestNumber,
            0);
    peerBytes -= report.peerKibibytes() * 1_024L;
    serverBytes -= report.serverKibibytes() * 1_024L;
    originBytes -= report.originKibibytes() * 1_024L;
    viewingMs -= report.viewingMs();
    startupCount -= report.startupCount();
    startupMs -= report.startupMs();
    stallCount -= report.stallCount();
    stallMs -= report.stallMs();
    return report;
  }
}
