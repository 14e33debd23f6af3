package com.sowatch.lab.network;

import com.sowatch.client.logic.Transfer;
import com.sowatch.lab.diagnostics.Outcome;
import com.sowatch.lab.workload.Geography;
import com.sowatch.lab.workload.PeerIds;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A viewer's downloads. It tells each source the fair level of its link, and the source sends at
 * the lesser of that and its own level, which converges to the max-min fair rates in a few round
 * trips.
 */
final class Downlink {
  private final ViewerHost viewer;
  private final List<Download> downloads = new ArrayList<>(2);
  private double capacity;

  Downlink(ViewerHost viewer, double mbitPerSecond) {
    this.viewer = viewer;
    capacity = FairShare.toBytesPerMs(mbitPerSecond);
  }

  void setCapacity(double mbitPerSecond, long nowMs) {
    capacity = FairShare.toBytesPerMs(mbitPerSecond);
    allocateRates(nowMs);
  }

  /** The request arrives after a handshake and one way; the first byte after two round trips. */
  void startDownload(Transfer transfer, boolean isReachable, long nowMs) {
    HostGroup group = viewer.group;
    Geography geography = group.world.geography();
    Geography.Proximity proximity =
        geography.getProximity(
            PeerIds.getLocation(transfer.getSource().getSourceId()),
            PeerIds.getLocation(viewer.peerId));
    int roundTripMs = geography.getRoundTripMs(proximity);
    long arrivalMs = nowMs + 2L * roundTripMs - roundTripMs / 2;
    var download = new Download(viewer, transfer, group.takeTransferId(), proximity, arrivalMs);
    downloads.add(download);
    download.maxBytesPerMs = computeLevel();
    if (isReachable) {
      group.sendTransferMessage(
          new TransferMessage.Request(
              download.sourceId,
              arrivalMs,
              download.transferId,
              viewer.peerId,
              transfer.getSource().getEndpoint().hashCode(),
              transfer.getTitle().id(),
              transfer.getPiece(),
              transfer.getLength(),
              download.maxBytesPerMs,
              transfer.getTicket()));
    } else {
      download.outcome = Outcome.UNREACHABLE;
    }
    allocateRates(nowMs);
  }

  @Nullable Download findDownload(int transferId) {
    for (Download download : downloads) {
      if (download.transferId == transferId) {
        return download;
      }
    }
    return null;
  }

  List<Download> getDownloads() {
    return List.copyOf(downloads);
  }

  /** Returns false if the download had already ended. */
  boolean endDownload(Download download, long nowMs) {
    if (!downloads.remove(download)) {
      return false;
    }
    download.stop(nowMs);
    if (download.getReceivedBytes(nowMs) < download.transfer.getLength()
        && download.outcome.isRunningAtSource()) {
      sendLimit(download, 0, nowMs);
    }
    allocateRates(nowMs);
    return true;
  }

  void allocateRates(long nowMs) {
    double level = computeLevel();
    for (Download download : downloads) {
      if (Math.abs(download.maxBytesPerMs - level) > FairShare.TOLERANCE * capacity) {
        sendLimit(download, level, nowMs);
      }
    }
  }

  private double computeLevel() {
    return downloads.size() <= 1
        ? capacity
        : FairShare.computeLevel(capacity, downloads, Download::getDemand);
  }

  private void sendLimit(Download download, double maxBytesPerMs, long nowMs) {
    download.maxBytesPerMs = maxBytesPerMs;
    int oneWayMs = viewer.group.world.geography().getRoundTripMs(download.proximity) / 2;
    viewer.group.sendTransferMessage(
        new TransferMessage.Limit(
            download.sourceId,
            Math.max(nowMs + oneWayMs, download.requestArrivalMs),
            download.transferId,
            viewer.peerId,
            maxBytesPerMs));
  }
}
