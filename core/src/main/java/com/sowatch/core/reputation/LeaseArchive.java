package com.sowatch.core.reputation;

import com.sowatch.core.table.RecordWriter;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Hashing;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The set of viewers that a peer's {@link LeaseHistories history} has displaced. While it has room,
 * the history's filter stays empty, and so matches no stranger. See journal/bugs/K19.md.
 *
 * <p>The record is stored like a history, under the inverted id of the peer.
 */
final class LeaseArchive {
  /** Bounds the work of a search or a copy. */
  private static final int MAX_VIEWER_COUNT = 8_192;

  /** Unused bytes of the stored format. */
  private static final int PADDING_BYTES = 384;

  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES + PADDING_BYTES;

  /** A history has its reporter's hash at this offset, which is odd or 0. */
  private static final int MARKER = 2;

  private int[] viewerHashes = {};

  /** The number of leading hashes that the table's record has too. */
  private int loggedCount;

  /** Returns whether a {@link ShardTable.Kind#SHARED_ENDPOINT} record is an archive. */
  static boolean isArchiveRecord(ByteBuffer value) {
    return LeaseHistories.isHistoryRecord(value)
        && value.getInt(value.position() + Long.BYTES) == MARKER;
  }

  int getViewerCount() {
    return viewerHashes.length;
  }

  boolean containsHash(int viewerHash) {
    for (int hash : viewerHashes) {
      if (hash == viewerHash) {
        return true;
      }
    }
    return false;
  }

  /** Adds and logs a new {@code viewerHash}; returns false if the archive is full. */
  boolean tryAddHash(int viewerHash, long peerId, RecordWriter writer) {
    if (viewerHashes.length >= MAX_VIEWER_COUNT) {
      return false;
    }
    viewerHashes = Arrays.copyOf(viewerHashes, viewerHashes.length + 1);
    viewerHashes[viewerHashes.length - 1] = viewerHash;
    appendToRecord(peerId, writer);
    return true;
  }

  /** Reads what follows the peer's id in the record. */
  void readRecord(ByteBuffer value) {
    value.position(value.position() + Integer.BYTES + PADDING_BYTES);
    viewerHashes = new int[value.remaining() / Integer.BYTES];
    value.asIntBuffer().get(viewerHashes);
    loggedCount = viewerHashes.length;
  }

  private void appendToRecord(long peerId, RecordWriter writer) {
    int hashBytes = (viewerHashes.length - loggedCount) * Integer.BYTES;
    long key = Hashing.mixBits(~peerId);
    ByteBuffer value;
    if (loggedCount == 0) {
      value = writer.putRecord(ShardTable.Kind.SHARED_ENDPOINT, key, HEADER_BYTES + hashBytes);
      value.putLong(~peerId).putInt(MARKER).put(new byte[PADDING_BYTES]);
    } else {
      writer.patchRecord(ShardTable.Kind.SHARED_ENDPOINT, key, 1, hashBytes);
      value = writer.startPatchPart(HEADER_BYTES + loggedCount * Integer.BYTES, hashBytes);
    }
    while (loggedCount < viewerHashes.length) {
      value.putInt(viewerHashes[loggedCount++]);
    }
  }
}
