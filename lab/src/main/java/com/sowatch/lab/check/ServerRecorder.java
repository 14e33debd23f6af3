package com.sowatch.lab.check;

import com.sowatch.source.TrackerTransport;
import java.util.BitSet;
import java.util.List;

/** Records a server, and the seconds in which it could have served any viewer. */
public final class ServerRecorder extends ClientRecorder {
  private BitSet titleIds = new BitSet();
  private BitSet availableSeconds = new BitSet();
  private long availableSinceMs = Long.MAX_VALUE;
  private boolean isIsolated;
  private List<ViewerPartition> partitions = List.of();

  ServerRecorder(PartitionRecorder partition, long id, TrackerTransport network) {
    super(partition, id, ClientKind.SERVER, network);
  }

  /** Sets the titles that the server holds. The caller must not modify the set afterwards. */
  public void setTitles(BitSet newTitleIds, long nowMs) {
    onClosed(nowMs);
    titleIds = newTitleIds;
    onCapacityChanged(nowMs);
  }

  /** Sets all past and present partitions that separate the server from some viewers only. */
  public void setPartitions(List<ViewerPartition> newPartitions) {
    partitions = List.copyOf(newPartitions);
  }

  public boolean isPartitionedFrom(long viewerId, long nowMs) {
    for (ViewerPartition candidate : partitions) {
      if (nowMs < candidate.endMs() && candidate.containsViewer(viewerId)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void setIsolated(boolean newIsIsolated, long nowMs) {
    isIsolated = newIsIsolated;
    onCapacityChanged(nowMs);
  }

  @Override
  boolean holdsPiece(int titleId, int piece) {
    return titleIds.get(titleId);
  }

  @Override
  void onCapacityChanged(long nowMs) {
    if (hasFreeSlot() && !isIsolated) {
      availableSinceMs = Math.min(availableSinceMs, nowMs);
    } else {
      endAvailability(nowMs);
    }
  }

  @Override
  void onClosed(long nowMs) {
    endAvailability(nowMs);
    availableSeconds.andNot(partition.laggingSeconds);
    if (!availableSeconds.isEmpty()) {
      measurements.availabilities.add(
          new StarvationChecker.Availability(
              id, titleIds.toByteArray(), availableSeconds.toByteArray(), partitions));
      availableSeconds = new BitSet();
    }
  }

  private void endAvailability(long nowMs) {
    if (availableSinceMs <= nowMs - 1_000) {
      availableSeconds.set((int) Math.ceilDiv(availableSinceMs, 1_000), (int) (nowMs / 1_000));
    }
    availableSinceMs = Long.MAX_VALUE;
  }
}
