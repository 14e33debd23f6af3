package com.sowatch.core.member;

import com.sowatch.core.table.RecordWriter;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Hashing;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The viewers whose leases on a peer have ended, and the first that reported corruption. It is
 * logged, so a report counts however late it comes and whoever leads by then. See
 * journal/bugs/K19.md.
 *
 * <p>Earlier releases throw on an unknown kind of record, so this is a {@link
 * ShardTable.Kind#SHARED_ENDPOINT} record that is longer than an endpoint's, under a hash of the
 * peer's id. Their leaders take it for a silent member's, and delete it.
 */
public final class LeaseHistory {
  /** A history always has room for this many. More take a share of the shard's capacity. */
  public static final int MAX_VIEWER_COUNT = 64;

  /** Bounds the work of a search or a copy. A history of this size drops its older half. */
  private static final int MAX_EXTENDED_VIEWER_COUNT = 8_192;

  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;
  private static final int NO_ACCUSER = 0;
  private static final int[] NO_VIEWERS = {};

  /** The latest last. */
  private int[] viewerHashes = NO_VIEWERS;

  private int accuserHash = NO_ACCUSER;

  /** The number of leading hashes that the table's record has too. */
  private int loggedCount;

  /** Returns whether a {@link ShardTable.Kind#SHARED_ENDPOINT} record is a history. */
  public static boolean isHistoryRecord(ByteBuffer value) {
    return value.remaining() >= HEADER_BYTES && !FailureRecords.isFailureRecord(value);
  }

  boolean containsViewer(long viewerId) {
    return findIndex(hashViewer(viewerId), 0) >= 0;
  }

  /** Returns the number of entries beyond {@link #MAX_VIEWER_COUNT}. */
  int getExtraCount() {
    return Math.max(0, viewerHashes.length - MAX_VIEWER_COUNT);
  }

  boolean hasAccuser() {
    return accuserHash != NO_ACCUSER;
  }

  /** Returns whether this report of corruption and an earlier one justify a ban. */
  boolean isBanJustified(long viewerId) {
    return hasAccuser() && accuserHash != hashViewer(viewerId);
  }

  /** Records a report that justifies no ban, and returns whether that has changed the history. */
  boolean addAccuser(long viewerId) {
    boolean isNew = !hasAccuser();
    accuserHash = hashViewer(viewerId);
    return isNew;
  }

  /**
   * Makes the viewer the latest, and returns whether that has changed the history.
   *
   * @param hasRoom whether {@link #getExtraCount} may grow
   */
  boolean addViewer(long viewerId, boolean hasRoom) {
    int hash = hashViewer(viewerId);
    int count = viewerHashes.length;
    int index = findIndex(hash, getExtraCount());
    if (index >= 0 && index == count - 1) {
      return false;
    }
    if (index >= 0) {
      System.arraycopy(viewerHashes, index + 1, viewerHashes, index, count - index - 1);
      loggedCount = Math.min(loggedCount, index);
    } else if (count < (hasRoom ? MAX_EXTENDED_VIEWER_COUNT : MAX_VIEWER_COUNT)) {
      viewerHashes = Arrays.copyOf(viewerHashes, count + 1);
    } else {
      int keptCount = Math.max(MAX_VIEWER_COUNT - 1, count / 2);
      viewerHashes = Arrays.copyOfRange(viewerHashes, count - keptCount, count + 1);
      loggedCount = 0;
    }
    viewerHashes[viewerHashes.length - 1] = hash;
    return true;
  }

  /** Logs only the changed end of a long history. */
  void writeRecord(long peerId, RecordWriter writer) {
    ShardTable.Kind kind = ShardTable.Kind.SHARED_ENDPOINT;
    if (writer.isDiscarding(kind)) {
      return;
    }
    int startIndex = getExtraCount() == 0 ? 0 : loggedCount;
    int hashBytes = (viewerHashes.length - startIndex) * Integer.BYTES;
    long key = Hashing.mixBits(peerId);
    ByteBuffer value;
    if (startIndex == 0) {
      value = writeHeader(peerId, writer.putRecord(kind, key, HEADER_BYTES + hashBytes));
    } else {
      writer.patchRecord(kind, key, 2, HEADER_BYTES + hashBytes);
      writeHeader(peerId, writer.startPatchPart(0, HEADER_BYTES));
      value = writer.startPatchPart(HEADER_BYTES + startIndex * Integer.BYTES, hashBytes);
    }
    for (int i = startIndex; i < viewerHashes.length; i++) {
      value.putInt(viewerHashes[i]);
    }
    loggedCount = viewerHashes.length;
  }

  static void deleteRecord(long peerId, RecordWriter writer) {
    writer.deleteRecord(ShardTable.Kind.SHARED_ENDPOINT, Hashing.mixBits(peerId));
  }

  /** Reads what follows the peer's id in the record. */
  void readRecord(ByteBuffer value) {
    accuserHash = value.getInt();
    viewerHashes = new int[value.remaining() / Integer.BYTES];
    value.asIntBuffer().get(viewerHashes);
    loggedCount = viewerHashes.length;
  }

  private ByteBuffer writeHeader(long peerId, ByteBuffer value) {
    return value.putLong(peerId).putInt(accuserHash);
  }

  private int findIndex(int hash, int minIndex) {
    for (int i = viewerHashes.length - 1; i >= minIndex; i--) {
      if (viewerHashes[i] == hash) {
        return i;
      }
    }
    return -1;
  }

  /** Never {@link #NO_ACCUSER}. */
  private static int hashViewer(long viewerId) {
    return (int) Hashing.mixBits(viewerId) | 1;
  }
}
