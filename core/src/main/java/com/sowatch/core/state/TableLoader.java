package com.sowatch.core.state;

import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.lease.Leases;
import com.sowatch.core.member.Members;
import com.sowatch.core.member.Sessions;
import com.sowatch.core.reputation.FailureRecords;
import com.sowatch.core.reputation.LeaseHistories;
import com.sowatch.core.table.ShardTable;
import java.nio.ByteBuffer;

/**
 * Fills a new leader's tables from the replicated records. It builds no ranking index, because the
 * leader may list nobody before it has heard them.
 */
public final class TableLoader {
  private final MemberTables tables;
  private final Members members;
  private final Sessions sessions;
  private final Leases leases;
  private final long nowMs;

  private TableLoader(MemberTables tables, long nowMs) {
    this.tables = tables;
    members = tables.members;
    sessions = tables.sessions;
    leases = tables.leases;
    this.nowMs = nowMs;
  }

  /** Afterwards, the members are the rows from 1 on, without a gap. */
  public static void loadRecords(ShardTable table, MemberTables tables, long nowMs) {
    var loader = new TableLoader(tables, nowMs);
    table.forEachRecord(ShardTable.Kind.SOURCE, loader::loadSource);
    table.forEachRecord(ShardTable.Kind.SHARED_ENDPOINT, loader::loadSourceDetail);
    table.forEachRecord(ShardTable.Kind.LEASE, loader::loadLease);
  }

  private void loadSource(long peerId, ByteBuffer value) {
    int source = members.addMember(peerId);
    tables.holdings.loadRecord(source, value);
    sessions.setIncarnation(source, tables.holdings.getIncarnation(source));
    sessions.setLastExchangeMs(source, nowMs - tables.holdings.getInheritedSilenceMs(source));
  }

  /** Three classes store their records under one kind. */
  private void loadSourceDetail(long key, ByteBuffer value) {
    if (FailureRecords.isFailureRecord(value)) {
      tables.failureRecords.loadRecord(
          getOrAddMember(FailureRecords.readPeerId(value)), value, nowMs);
    } else if (LeaseHistories.isHistoryRecord(value)) {
      tables.histories.loadRecord(getOrAddMember(LeaseHistories.getPeerId(value)), value);
    } else {
      tables.endpoints.loadSource(getOrAddMember(key), value.getLong());
    }
  }

  private void loadLease(long id, ByteBuffer value) {
    int source = getOrAddMember(value.getLong());
    int viewer = getOrAddMember(value.getLong());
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

  private int getOrAddMember(long peerId) {
    int member = members.findMember(peerId);
    if (member == NONE) {
      member = members.addMember(peerId);
      sessions.setLastExchangeMs(member, nowMs);
    }
    return member;
  }
}
