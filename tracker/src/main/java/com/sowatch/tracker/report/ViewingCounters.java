package com.sowatch.tracker.report;

import com.sowatch.alto.Topology;
import com.sowatch.core.ReceivedReport;
import com.sowatch.core.TopologyCache;
import com.sowatch.protocol.ViewingReport;
import java.util.concurrent.atomic.AtomicLongArray;

/** One shard's counters. Only its serving thread adds to them, so that needs no atomic update. */
public final class ViewingCounters {
  private final ViewingRows rows;
  private final AtomicLongArray counts = new AtomicLongArray(ViewingRows.COUNT * Measure.COUNT);

  /** By group; 0 before its first lookup. */
  private final TopologyCache<char[]> ispRows =
      new TopologyCache<>(topology -> new char[topology.getGroupCount()]);

  ViewingCounters(ViewingRows rows) {
    this.rows = rows;
  }

  void addReport(ReceivedReport received, boolean isPossibleDuplicate) {
    ViewingReport report = received.report();
    int kibibytes = report.peerKibibytes() + report.serverKibibytes() + report.originKibibytes();
    int ispRow = findIspRow(received.topology(), received.viewerGroup(), received.isInCohort());
    int titleRow = rows.recordTitle(report.titleId(), kibibytes);
    addToRow(ispRow, report);
    addToRow(titleRow, report);
    if (isPossibleDuplicate) {
      addPossibleDuplicate(ispRow, kibibytes);
      addPossibleDuplicate(titleRow, kibibytes);
    }
  }

  /** Counts bytes that came under a lease. {@code titleId} is negative if it is unknown. */
  public void addDelivery(
      Topology topology,
      int viewerGroup,
      boolean isInCohort,
      int titleId,
      boolean isServer,
      boolean isCrossIsp,
      long byteCount) {
    addToRow(findIspRow(topology, viewerGroup, isInCohort), isServer, isCrossIsp, byteCount);
    if (titleId >= 0) {
      addToRow(rows.findTitleRow(titleId), isServer, isCrossIsp, byteCount);
    }
  }

  /** Any thread may call this. */
  long getCount(int row, Measure measure) {
    return counts.getOpaque(row * Measure.COUNT + measure.getIndex());
  }

  private void addToRow(int row, ViewingReport report) {
    addCount(row, Measure.PEER_BYTES, 1_024L * report.peerKibibytes());
    addCount(row, Measure.SERVER_BYTES, 1_024L * report.serverKibibytes());
    addCount(row, Measure.ORIGIN_BYTES, 1_024L * report.originKibibytes());
    addCount(row, Measure.VIEWING_MS, report.viewingMs());
    if ((report.startupCount() | report.startupMs() | report.stallCount() | report.stallMs())
        != 0) {
      addCount(row, Measure.STARTUP_COUNT, report.startupCount());
      addCount(row, Measure.STARTUP_MS, report.startupMs());
      addCount(row, Measure.STALL_COUNT, report.stallCount());
      addCount(row, Measure.STALL_MS, report.stallMs());
    }
  }

  private void addToRow(int row, boolean isServer, boolean isCrossIsp, long leaseBytes) {
    addCount(row, isServer ? Measure.SERVER_LEASE_BYTES : Measure.PEER_LEASE_BYTES, leaseBytes);
    addCount(
        row,
        isServer ? Measure.CROSS_ISP_SERVER_LEASE_BYTES : Measure.CROSS_ISP_PEER_LEASE_BYTES,
        isCrossIsp ? leaseBytes : 0);
    addCount(row, Measure.ASSIGNED_BYTES, leaseBytes);
    addCount(row, Measure.CROSS_ISP_BYTES, isCrossIsp ? leaseBytes : 0);
  }

  private void addPossibleDuplicate(int row, int kibibytes) {
    addCount(row, Measure.POSSIBLE_DUPLICATE_COUNT, 1);
    addCount(row, Measure.POSSIBLE_DUPLICATE_BYTES, 1_024L * kibibytes);
  }

  private void addCount(int row, Measure measure, long count) {
    int index = row * Measure.COUNT + measure.getIndex();
    counts.setOpaque(index, counts.getPlain(index) + count);
  }

  private int findIspRow(Topology topology, int group, boolean isInCohort) {
    char[] ispRowsByGroup = ispRows.getValue(topology);
    if (ispRowsByGroup[group] == 0) {
      ispRowsByGroup[group] = (char) rows.findIspRow(topology.getIspName(group));
    }
    return ispRowsByGroup[group] + (isInCohort ? 1 : 0);
  }
}
