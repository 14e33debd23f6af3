package com.sowatch.client;

import com.sowatch.client.logic.Transfer;
import com.sowatch.client.logic.ViewerEnvironment;
import java.nio.ByteBuffer;

/** Answers the agent's queries about a transfer from the download that is attached to it. */
interface DownloadEnvironment extends ViewerEnvironment {
  @Override
  default int getReceivedBytes(Transfer transfer) {
    return PieceTransfers.getDownload(transfer).getReceivedBytes();
  }

  @Override
  default int getProgressBytes(Transfer transfer) {
    return PieceTransfers.getDownload(transfer).getProgressBytes();
  }

  @Override
  default boolean isConnected(Transfer transfer) {
    return PieceTransfers.getDownload(transfer).isConnected();
  }

  @Override
  default int getRoundTripMs(Transfer transfer) {
    return PieceTransfers.getDownload(transfer).getRoundTripMs();
  }

  @Override
  default double getArrivalBytesPerMs(Transfer transfer) {
    return PieceTransfers.getDownload(transfer).getArrivalBytesPerMs();
  }

  @Override
  default boolean isRetryInvited(Transfer transfer) {
    return PieceTransfers.getDownload(transfer).isRetryInvited();
  }

  @Override
  default boolean isSegmentCorrupt(Transfer segment, int endOffset, Transfer verified) {
    int length = endOffset - segment.getOffset();
    byte[] expected = PieceTransfers.getDownload(verified).getBytes();
    return !PieceTransfers.getDownload(segment)
        .getFirstBytes(length)
        .equals(ByteBuffer.wrap(expected, segment.getOffset(), length));
  }
}
