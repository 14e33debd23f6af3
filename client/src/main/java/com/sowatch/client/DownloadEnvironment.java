package com.sowatch.client;

import com.sowatch.client.logic.Transfer;
import com.sowatch.client.logic.ViewerEnvironment;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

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
  default boolean isPieceMissing(Transfer transfer) {
    return PieceTransfers.getDownload(transfer).isPieceMissing();
  }

  @Override
  default boolean isSegmentCorrupt(Transfer segment, int endOffset, Transfer verified) {
    int offset = Math.max(segment.getOffset(), PieceTransfers.findStartOffset(verified));
    int length = Math.min(endOffset, verified.getOffset() + verified.getLength()) - offset;
    return length > 0
        && !PieceTransfers.getDownload(segment)
            .getBytesAt(offset, length)
            .equals(
                ByteBuffer.wrap(
                    PieceTransfers.getFetch(verified).getVerifiedBytes(), offset, length));
  }

  @Override
  default @Nullable CorruptBlock findCorruptBlock(Transfer rejected) {
    return PieceTransfers.getFetch(rejected).corruptBlock;
  }

  @Override
  default boolean isPieceComplete(Transfer transfer) {
    return PieceTransfers.getFetch(transfer).isPieceComplete;
  }

  @Override
  default boolean isPieceStored(Transfer transfer) {
    CacheWriter.Result result = PieceTransfers.getFetch(transfer).storeResult;
    return result != null && result.isStored();
  }
}
