package com.sowatch.client;

import com.sowatch.source.http.UploadStatistics;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts a viewer's events, and shields the viewer from exceptions in the user's listener. */
final class StatisticsRecorder implements ViewerListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(StatisticsRecorder.class);

  private final ViewerListener listener;
  private long pieceCount;
  private long latePieceCount;
  private long rejectedPieceCount;
  private long peerBytes;
  private long serverBytes;
  private long directBytes;

  StatisticsRecorder(ViewerListener listener) {
    this.listener = listener;
  }

  @Override
  public void onTransferEnded(TransferReport transfer) {
    synchronized (this) {
      rejectedPieceCount += transfer.outcome() == Outcome.REJECTED ? 1 : 0;
      peerBytes += transfer.isServer() ? 0 : transfer.byteCount();
      serverBytes += transfer.isServer() ? transfer.byteCount() : 0;
      directBytes += transfer.isDirect() ? transfer.byteCount() : 0;
    }
    notifyListener(() -> listener.onTransferEnded(transfer));
  }

  @Override
  public void onPieceAccepted(int titleId, int piece, boolean isLate) {
    synchronized (this) {
      pieceCount++;
      latePieceCount += isLate ? 1 : 0;
    }
    notifyListener(() -> listener.onPieceAccepted(titleId, piece, isLate));
  }

  @Override
  public void onPieceMissed(int titleId, int piece) {
    synchronized (this) {
      latePieceCount++;
    }
    notifyListener(() -> listener.onPieceMissed(titleId, piece));
  }

  synchronized ViewerStatistics buildStatistics(UploadStatistics uploads) {
    return new ViewerStatistics(
        pieceCount,
        latePieceCount,
        rejectedPieceCount,
        peerBytes,
        serverBytes,
        directBytes,
        uploads);
  }

  private static void notifyListener(Runnable notification) {
    try {
      notification.run();
    } catch (RuntimeException e) {
      LOGGER.warn("The ViewerListener threw an exception", e);
    }
  }
}
