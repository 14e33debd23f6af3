package com.sowatch.core.state;

import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.lease.Leases;
import com.sowatch.core.member.Sessions;
import com.sowatch.core.reputation.FailureRecords;
import com.sowatch.core.reputation.LeaseHistories;
import com.sowatch.core.table.ShardTable;
import java.nio.ByteBuffer;

/**
 * Fills a new leader's tables from the replicated records. It builds no ranking index, because the
 * leader may list nobody before it has heard them.
 *
 * <p>Records name members at random, so the time is that of cache misses. A first pass therefore
 * numbers the ids without touching a row, and the second prefetches the rows of coming records.
 */
public final class TableLoader {
  private static final int PREFETCH_COUNT = 128;

  private final MemberTables tables;
  private final Sessions sessions;
  private final Leases leases;
  private final long nowMs;

  // The ids that the records name, in order, and the member of each.
  private final long[] peerIds;
  private int[] namedMembers = {};
  private int idCount;
  private int nextIndex;

  /** Stored so that the compiler keeps the reads. */
  @SuppressWarnings("unused")
  private long checksum;

  private TableLoader(MemberTables tables, int maxIdCount, long nowMs) {
    this.tables = tables;
    sessions = tables.sessions;
    leases = tables.leases;
    this.nowMs = nowMs;
    peerIds = new long[maxIdCount];
  }

  /** Afterwards, the members and the leases are the rows from 1 on, without a gap. */
  public static void loadRecords(ShardTable table, MemberTables tables, long nowMs) {
    int maxIdCount = table.getRecordCount() + table.getRecordCount(ShardTable.Kind.LEASE);
    var loader = new TableLoader(tables, maxIdCount, nowMs);
    table.forEachRecord(ShardTable.Kind.SOURCE, (peerId, _) -> loader.addId(peerId));
    table.forEachRecord(ShardTable.Kind.SHARED_ENDPOINT, loader::addDetailId);
    table.forEachRecord(ShardTable.Kind.LEASE, loader::addLeaseIds);
    loader.namedMembers = tables.members.reserveMembers(loader.peerIds, loader.idCount);
    tables.rows.reserveRows(tables.members.getCount());
    tables.leases.getRows().reserveRows(table.getRecordCount(ShardTable.Kind.LEASE));
    table.forEachRecord(ShardTable.Kind.SOURCE, loader::loadSource);
    table.forEachRecord(ShardTable.Kind.SHARED_ENDPOINT, loader::loadSourceDetail);
    table.forEachRecord(ShardTable.Kind.LEASE, loader::loadLease);
  }

  private void addId(long peerId) {
    peerIds[idCount++] = peerId;
  }

  /** Three classes store their records under one kind. */
  private void addDetailId(long key, ByteBuffer value) {
    if (FailureRecords.isFailureRecord(value)) {
      addId(FailureRecords.getPeerId(value));
    } else {
      addId(LeaseHistories.isHistoryRecord(value) ? LeaseHistories.getPeerId(value) : key);
    }
  }

  /** The source's id, and then the viewer's. */
  private void addLeaseIds(long id, ByteBuffer value) {
    addId(value.getLong());
    addId(value.getLong());
  }

  private void loadSource(long peerId, ByteBuffer value) {
    int source = takeMember();
    tables.holdings.loadRecord(source, value);
    sessions.setIncarnation(source, tables.holdings.getIncarnation(source));
    sessions.setLastExchangeMs(source, nowMs - tables.holdings.getInheritedSilenceMs(source));
    if (tables.members.isServer(source)) {
      tables.inheritedServerReferences.add(tables.members.getReference(source));
    }
  }

  private void loadSourceDetail(long key, ByteBuffer value) {
    if (FailureRecords.isFailureRecord(value)) {
      tables.failureRecords.loadRecord(takeMember(), value, nowMs);
    } else if (LeaseHistories.isHistoryRecord(value)) {
      tables.histories.loadRecord(takeMember(), value);
    } else {
      tables.endpoints.loadSource(takeMember(), value.getLong());
    }
  }

  private void loadLease(long id, ByteBuffer value) {
    if (leases.getCount() % PREFETCH_COUNT == 0) {
      prefetchLeaseMembers(Math.min(idCount, nextIndex + 2 * PREFETCH_COUNT));
    }
    int source = takeMember();
    int viewer = takeMember();
    value.position(value.position() + 2 * Long.BYTES);
    int lease = leases.loadRecord(id, source, viewer, value);
    if (!tables.holdings.hasRecord(viewer) && isLatestLease(viewer, id)) {
      sessions.setIncarnation(viewer, leases.getViewerIncarnation(lease));
    }
  }

  private boolean isLatestLease(int viewer, long id) {
    for (int lease = leases.getFirst(viewer); lease != NONE; lease = leases.getNext(lease)) {
      if (leases.getId(lease) > id) {
        return false;
      }
    }
    return true;
  }

  /** Returns the member of the next id, and creates its row if this is its first record. */
  private int takeMember() {
    int member = namedMembers[nextIndex];
    if (member == tables.rows.getEndRow()) {
      tables.members.addReservedMember(peerIds[nextIndex]);
      sessions.setLastExchangeMs(member, nowMs);
    }
    nextIndex++;
    return member;
  }

  private void prefetchLeaseMembers(int endIndex) {
    long sum = 0;
    for (int i = nextIndex; i < endIndex; i += 2) {
      sum += tables.slots.countSpareCells(namedMembers[i]);
      sum += leases.getFirst(namedMembers[i + 1]);
    }
    for (int i = nextIndex; i < endIndex; i += 2) {
      sum += tables.slots.touchCounts(namedMembers[i]);
    }
    checksum = sum;
  }
}
