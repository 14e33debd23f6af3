package com.sowatch.core.member;

import com.sowatch.core.table.RecordWriter;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Hashing;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The viewers whose leases on a peer ended last, and the first that reported corruption. It is
 * logged, so a report counts however late it comes and whoever leads by then. Earlier viewers are
 * in a {@link LeaseArchive}, or else in a Bloom filter, which may also match a stranger, so more of
 * their reports are necessary.
 *
 * <p>It is stored as a {@link ShardTable.Kind#SHARED_ENDPOINT} record that is longer than an
 * endpoint's, under a hash of the peer's id.
 */
public final class LeaseHistory {
  public static final int MAX_VIEWER_COUNT = 64;

  /** So many accusers suffice even if only the filter has their leases. */
  private static final int UNPROVEN_ACCUSER_COUNT = 4;

  private static final int FILTER_BITS = 1_024;
  private static final int FILTER_HASH_COUNT = 3;
  private static final int FILTER_INT_COUNT = FILTER_BITS / Integer.SIZE;
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;
  private static final int NO_ACCUSER = 0;
  private static final int[] NO_VIEWERS = {};

  /** The latest first. */
  private int[] viewerHashes = NO_VIEWERS;

  private int accuserHash = NO_ACCUSER;

  /** Empty until a viewer is displaced; then the filter, and the hashes of accusers in it. */
  private int[] overflow = NO_VIEWERS;

  /**
   * Returns whether a {@link ShardTable.Kind#SHARED_ENDPOINT} record is a history or an archive.
   */
  public static boolean isHistoryRecord(ByteBuffer value) {
    return value.remaining() >= HEADER_BYTES && !FailureRecords.isFailureRecord(value);
  }

  boolean containsViewer(long viewerId) {
    return findIndex(hashViewer(viewerId)) >= 0;
  }

  boolean mayContainDisplacedViewer(long viewerId) {
    return overflow.length > 0
        && streamFilterBits(hashViewer(viewerId))
            .allMatch(bit -> (overflow[bit / Integer.SIZE] & 1 << bit) != 0);
  }

  boolean hasAccuser() {
    return accuserHash != NO_ACCUSER || overflow.length > FILTER_INT_COUNT;
  }

  /** Returns whether this report of corruption and the earlier ones justify a ban. */
  boolean isBanJustified(long viewerId, boolean isLeaseProven) {
    int hash = hashViewer(viewerId);
    return (isLeaseProven && accuserHash != NO_ACCUSER && accuserHash != hash)
        || IntStream.concat(streamAccuserHashes(), IntStream.of(hash)).distinct().count()
            >= UNPROVEN_ACCUSER_COUNT;
  }

  /** Records a report that justifies no ban, and returns whether that has changed the history. */
  boolean addAccuser(long viewerId, boolean isLeaseProven) {
    int hash = hashViewer(viewerId);
    if (isLeaseProven) {
      boolean isNew = accuserHash != hash;
      accuserHash = hash;
      return isNew;
    }
    if (streamAccuserHashes().anyMatch(other -> other == hash)) {
      return false;
    }
    overflow = Arrays.copyOf(overflow, overflow.length + 1);
    overflow[overflow.length - 1] = hash;
    return true;
  }

  /**
   * Makes the viewer the latest, and returns whether that has changed the history.
   *
   * @param archiver gets the hash of a displaced viewer, and returns whether it keeps it
   */
  boolean addViewer(long viewerId, IntPredicate archiver) {
    int hash = hashViewer(viewerId);
    int index = findIndex(hash);
    if (index == 0) {
      return false;
    }
    if (index < 0) {
      if (viewerHashes.length == MAX_VIEWER_COUNT
          && !archiver.test(viewerHashes[MAX_VIEWER_COUNT - 1])) {
        addToFilter(viewerHashes[MAX_VIEWER_COUNT - 1]);
      }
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
            HEADER_BYTES + (viewerHashes.length + overflow.length) * Integer.BYTES);
    value.putLong(peerId).putInt(accuserHash);
    for (int hash : viewerHashes) {
      value.putInt(hash);
    }
    for (int word : overflow) {
      value.putInt(word);
    }
  }

  static void deleteRecord(long peerId, RecordWriter writer) {
    writer.deleteRecord(ShardTable.Kind.SHARED_ENDPOINT, Hashing.mixBits(peerId));
  }

  /** Reads what follows the peer's id in the record. */
  void readRecord(ByteBuffer value) {
    accuserHash = value.getInt();
    int count = value.remaining() / Integer.BYTES;
    viewerHashes = new int[Math.min(count, MAX_VIEWER_COUNT)];
    overflow = count > MAX_VIEWER_COUNT ? new int[count - MAX_VIEWER_COUNT] : NO_VIEWERS;
    value.asIntBuffer().get(viewerHashes).get(overflow);
  }

  private void addToFilter(int hash) {
    overflow = overflow.length == 0 ? new int[FILTER_INT_COUNT] : overflow;
    streamFilterBits(hash).forEach(bit -> overflow[bit / Integer.SIZE] |= 1 << bit);
  }

  private static IntStream streamFilterBits(int hash) {
    return IntStream.range(0, FILTER_HASH_COUNT)
        .map(i -> Math.floorMod(Hashing.mixBits((long) hash * FILTER_HASH_COUNT + i), FILTER_BITS));
  }

  private IntStream streamAccuserHashes() {
    return IntStream.concat(
            IntStream.of(accuserHash), Arrays.stream(overflow).skip(FILTER_INT_COUNT))
        .filter(hash -> hash != NO_ACCUSER);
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
  static int hashViewer(long viewerId) {
    return (int) Hashing.mixBits(viewerId) | 1;
  }
}
