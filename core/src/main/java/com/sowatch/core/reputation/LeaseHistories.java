package com.sowatch.core.reputation;

import com.sowatch.core.flat.FlagColumn;
import com.sowatch.core.flat.IntColumn;
import com.sowatch.core.flat.ListColumn;
import com.sowatch.core.flat.RowLayout;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.flat.SparseColumn;
import com.sowatch.core.member.MemberLayout;
import com.sowatch.core.member.Members;
import com.sowatch.core.table.RecordWriter;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Hashing;
import com.sowatch.protocol.ViewerIds;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/**
 * For each peer, the viewers whose leases on it ended last, and the first that reported corruption.
 * It is logged, so a report counts however late it comes and whoever leads by then. Earlier viewers
 * are in a {@link LeaseArchive}, or else in a Bloom filter, which may also match a stranger, so
 * more of their reports are necessary.
 *
 * <p>A history is a sequence of ints: the reporter's hash; the viewers' hashes, latest first; and,
 * once a viewer has been displaced, the filter and the hashes of reporters in it. It is stored
 * after the peer's id as a {@link ShardTable.Kind#SHARED_ENDPOINT} record, under a hash of that id.
 */
public final class LeaseHistories {
  public static final int MAX_VIEWER_COUNT = 64;

  /** So many reporters suffice even if only the filter has their leases. */
  private static final int UNPROVEN_REPORTER_COUNT = 4;

  private static final int FILTER_BITS = 1_024;
  private static final int FILTER_HASH_COUNT = 3;
  private static final int NO_REPORTER = 0;

  // The indexes of a history's parts.
  private static final int REPORTER = 0;
  private static final int FIRST_VIEWER = 1;
  private static final int FILTER = FIRST_VIEWER + MAX_VIEWER_COUNT;
  private static final int FIRST_UNPROVEN_REPORTER = FILTER + FILTER_BITS / Integer.SIZE;

  private static final RowLayout.Segment SEGMENT = MemberLayout.LEASE_HISTORIES;

  /** Two ints in each element. */
  private static final ListColumn WORDS = SEGMENT.addList(12);

  private static final IntColumn LENGTH = SEGMENT.addInt(13);
  private static final FlagColumn HAS_ARCHIVE = SEGMENT.addFlag();

  private final Rows rows;
  private final Members members;
  private final RecordWriter writer;
  private final SparseColumn<LeaseArchive> archives;
  private long archivedCount;
  private long maxArchivedCount = Long.MAX_VALUE;

  public LeaseHistories(Rows rows, Members members, RecordWriter writer) {
    this.rows = rows;
    this.members = members;
    this.writer = writer;
    archives = new SparseColumn<>(rows, HAS_ARCHIVE);
  }

  /**
   * Returns whether a {@link ShardTable.Kind#SHARED_ENDPOINT} record is a history or an archive.
   */
  public static boolean isHistoryRecord(ByteBuffer value) {
    return value.remaining() >= Long.BYTES + Integer.BYTES
        && !FailureRecords.isFailureRecord(value);
  }

  /** Consumes nothing of the history's or archive's record. */
  public static long getPeerId(ByteBuffer value) {
    long id = value.getLong(value.position());
    return LeaseArchive.isArchiveRecord(value) ? ~id : id;
  }

  public void loadRecord(int peer, ByteBuffer value) {
    boolean isArchive = LeaseArchive.isArchiveRecord(value);
    value.getLong();
    if (isArchive) {
      LeaseArchive archive = archives.getOrAdd(peer, LeaseArchive::new);
      archive.readRecord(value);
      archivedCount += archive.getViewerCount();
      return;
    }
    setLength(peer, value.remaining() / Integer.BYTES);
    for (int i = 0; i < getLength(peer); i++) {
      setInt(peer, i, value.getInt());
    }
  }

  public void deleteRecords(int peer) {
    if (getLength(peer) > 0) {
      deleteRecord(members.getPeerId(peer));
      setLength(peer, 0);
    }
    LeaseArchive archive = archives.get(peer);
    if (archive != null) {
      deleteRecord(~members.getPeerId(peer));
      archivedCount -= archive.getViewerCount();
      archives.set(peer, null);
    }
  }

  /** Returns the entries of every {@link LeaseArchive}. */
  public long getArchivedCount() {
    return archivedCount;
  }

  public void setMaxArchivedCount(long count) {
    maxArchivedCount = count;
  }

  /** Returns whether the viewer is known to have had a lease on the peer. */
  public boolean hasEndedLease(int peer, int viewer) {
    int hash = hashViewer(viewer);
    LeaseArchive archive = archives.get(peer);
    return findViewer(peer, hash) >= 0 || (archive != null && archive.containsHash(hash));
  }

  /** Returns whether the viewer may be among those that are forgotten. */
  public boolean mayHaveEndedLease(int peer, int viewer) {
    return getLength(peer) > FILTER
        && streamFilterBits(hashViewer(viewer))
            .allMatch(bit -> (getInt(peer, FILTER + bit / Integer.SIZE) & 1 << bit) != 0);
  }

  public boolean isReportedAsCorrupt(int peer) {
    return getLength(peer) > FIRST_UNPROVEN_REPORTER || getReporterHash(peer) != NO_REPORTER;
  }

  /** Lets {@code viewer} report {@code peer} after its lease has ended, as after a partition. */
  public void recordEndedLease(int peer, int viewer) {
    int hash = hashViewer(viewer);
    int index = findViewer(peer, hash);
    if (index == FIRST_VIEWER) {
      return;
    }
    if (index < 0) {
      index = Math.clamp(getLength(peer), FIRST_VIEWER, FILTER - 1);
      if (getLength(peer) < FILTER) {
        setLength(peer, index + 1);
      } else if (!tryArchiveViewer(peer, getInt(peer, index))) {
        addToFilter(peer, getInt(peer, index));
      }
    }
    for (; index > FIRST_VIEWER; index--) {
      setInt(peer, index, getInt(peer, index - 1));
    }
    setInt(peer, FIRST_VIEWER, hash);
    writeRecord(peer);
  }

  /**
   * Records a report of corruption, and returns whether it and the earlier ones justify a ban.
   * Successes in between do not excuse the peer.
   */
  public boolean recordCorruption(int peer, int reporter, boolean isLeaseProven) {
    int hash = hashReporter(peer, reporter);
    int provenHash = getReporterHash(peer);
    if ((isLeaseProven && provenHash != NO_REPORTER && provenHash != hash)
        || IntStream.concat(streamReporterHashes(peer), IntStream.of(hash)).distinct().count()
            >= UNPROVEN_REPORTER_COUNT) {
      return true;
    }
    if (isLeaseProven
        ? provenHash != hash
        : streamReporterHashes(peer).noneMatch(other -> other == hash)) {
      int index = isLeaseProven ? REPORTER : getLength(peer);
      setLength(peer, Math.max(getLength(peer), index + 1));
      setInt(peer, index, hash);
      writeRecord(peer);
    }
    return false;
  }

  private boolean tryArchiveViewer(int peer, int viewerHash) {
    LeaseArchive archive = archives.getOrAdd(peer, LeaseArchive::new);
    if (archive.containsHash(viewerHash)) {
      return true;
    }
    boolean isAdded =
        archivedCount < maxArchivedCount
            && archive.tryAddHash(viewerHash, members.getPeerId(peer), writer);
    archivedCount += isAdded ? 1 : 0;
    return isAdded;
  }

  private void addToFilter(int peer, int hash) {
    setLength(peer, Math.max(getLength(peer), FIRST_UNPROVEN_REPORTER));
    streamFilterBits(hash)
        .forEach(bit -> {
          int index = FILTER + bit / Integer.SIZE;
          setInt(peer, index, getInt(peer, index) | 1 << bit);
        });
  }

  private static IntStream streamFilterBits(int hash) {
    return IntStream.range(0, FILTER_HASH_COUNT)
        .map(i -> Math.floorMod(Hashing.mixBits((long) hash * FILTER_HASH_COUNT + i), FILTER_BITS));
  }

  private IntStream streamReporterHashes(int peer) {
    IntStream unproven =
        IntStream.range(FIRST_UNPROVEN_REPORTER, getLength(peer)).map(i -> getInt(peer, i));
    return IntStream.concat(IntStream.of(getReporterHash(peer)), unproven)
        .filter(hash -> hash != NO_REPORTER);
  }

  private int getReporterHash(int peer) {
    return getLength(peer) == 0 ? NO_REPORTER : getInt(peer, REPORTER);
  }

  private int findViewer(int peer, int hash) {
    int endIndex = Math.min(getLength(peer), FILTER);
    for (int i = FIRST_VIEWER; i < endIndex; i++) {
      if (getInt(peer, i) == hash) {
        return i;
      }
    }
    return -1;
  }

  private void writeRecord(int peer) {
    long peerId = members.getPeerId(peer);
    int length = getLength(peer);
    ByteBuffer value =
        writer.putRecord(
            ShardTable.Kind.SHARED_ENDPOINT,
            Hashing.mixBits(peerId),
            Long.BYTES + length * Integer.BYTES);
    value.putLong(peerId);
    for (int i = 0; i < length; i++) {
      value.putInt(getInt(peer, i));
    }
  }

  private void deleteRecord(long storedId) {
    writer.deleteRecord(ShardTable.Kind.SHARED_ENDPOINT, Hashing.mixBits(storedId));
  }

  private int getLength(int peer) {
    return rows.get(peer, LENGTH);
  }

  private void setLength(int peer, int length) {
    rows.set(peer, LENGTH, length);
    rows.resizeList(peer, WORDS, (length + 1) / 2);
  }

  private int getInt(int peer, int index) {
    return (int) (rows.get(peer, WORDS, index / 2) >>> (index % 2 * Integer.SIZE));
  }

  private void setInt(int peer, int index, int value) {
    long change = Integer.toUnsignedLong(getInt(peer, index) ^ value) << (index % 2 * Integer.SIZE);
    rows.set(peer, WORDS, index / 2, rows.get(peer, WORDS, index / 2) ^ change);
  }

  /** Reports count by subject. An earlier release stored the hash of the reporter's own id. */
  private int hashReporter(int peer, int reporter) {
    int viewerHash = hashViewer(reporter);
    return streamReporterHashes(peer).anyMatch(hash -> hash == viewerHash)
        ? viewerHash
        : hashId(ViewerIds.getSubjectKey(members.getPeerId(reporter)));
  }

  private int hashViewer(int viewer) {
    return hashId(members.getPeerId(viewer));
  }

  /** Never {@link #NO_REPORTER}. */
  private static int hashId(long id) {
    return (int) Hashing.mixBits(id) | 1;
  }
}
