package com.sowatch.core.member;

import com.sowatch.core.table.RecordWriter;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Hashing;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The viewers whose leases on a peer ended last, and the first that reported corruption. It is
 * logged, so a report counts however late it comes and whoever leads by then.
 *
 * <p>Earlier releases throw on an unknown kind of record, so this is a {@link
 * ShardTable.Kind#SHARED_ENDPOINT} record that is longer than an endpoint's, under a hash of the
 * peer's id. Their leaders take it for a silent member's, and delete it.
 */
public final class LeaseHistory {
  public static final int MAX_VIEWER_COUNT = 64;

  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;
  private static final int NO_ACCUSER = 0;
  private static final int[] NO_VIEWERS = {};

  /** The latest first. */
  private int[] viewerHashes = NO_VIEWERS;

  private int accuserHash = NO_ACCUSER;

  /** Returns whether a {@link ShardTable.Kind#SHARED_ENDPOINT} record is a history. */
  public static boolean isHistoryRecord(ByteBuffer value) {
    return value.remaining() >= HEADER_BYTES;
  }

  boolean containsViewer(long viewerId) {
    return findIndex(hashViewer(viewerId)) >= 0;
  }

  boolean hasAccuser() {
    return accuserHash != NO_ACCUSER;
  }

  boolean isAccuser(long viewerId) {
    return accuserHash == hashViewer(viewerId);
  }

  void setAccuser(long viewerId) {
    accuserHash = hashViewer(viewerId);
  }

  /** Makes the viewer the latest, and returns whether that has changed the history. */
  boolean addViewer(long viewerId) {
    int hash = hashViewer(viewerId);
    int index = findIndex(hash);
    if (index == 0) {
      return false;
    }
    if (index < 0) {
      viewerHashes =
          Arrays.copyOf(viewerHashes, Math.min(viewerHashes.length + 1, MAX_VIEWER_COUNT));
      index = viewerHashes.length - 1;
    }
    System.arraycopy(viewerHashes, 0, viewerHashes, 1, index);
    viewerHashes[0] = hash;
    return true;
  }

  void writeRecord(long peerId, RecordWriter writer) {
    ByteBuffer value =
        writer.putRecord(
            ShardTable.Kind.SHARED_ENDPOINT,
            Hashing.mixBits(peerId),
            HEADER_BYTES + viewerHashes.length * Integer.BYTES);
    value.putLong(peerId).putInt(accuserHash);
    for (int hash : viewerHashes) {
      value.putInt(hash);
    }
  }

  static void deleteRecord(long peerId, RecordWriter writer) {
    writer.deleteRecord(ShardTable.Kind.SHARED_ENDPOINT, Hashing.mixBits(peerId));
  }

  /** Reads what follows the peer's id in the record. */
  void readRecord(ByteBuffer value) {
    accuserHash = value.getInt();
    viewerHashes = new int[value.remaining() / Integer.BYTES];
    value.asIntBuffer().get(viewerHashes);
  }

  private int findIndex(int hash) {
    for (int i = 0; i < viewerHashes.length; i++) {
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
