package com.sowatch.core.member;

import com.sowatch.core.lease.LeaseLedger;
import com.sowatch.core.table.ShardTable;
import java.util.ArrayList;
import java.util.List;
import java.nio.ByteBuffer;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The members that a table's records name, without any time. {@link MemberRegistry} takes them over
 * when a term starts.
 */
public final class LoggedMembers {
  final Long2ObjectHashMap<Member> members;

  /** Of all peers' records. */
  long rangeCount;

  long extraHistoryCount;

  final List<Member> loadOrder = new ArrayList<>();

  public LoggedMembers(ShardTable table) {
    members = new Long2ObjectHashMap<>(2 * table.getRecordCount(ShardTable.Kind.LEASE), 0.65f);
    table.forEachRecord(ShardTable.Kind.SOURCE, this::putSource);
    table.forEachRecord(ShardTable.Kind.SHARED_ENDPOINT, (_, value) -> putHistory(value));
    table.forEachRecord(
        ShardTable.Kind.LEASE, (id, value) -> LeaseLedger.loadLease(this, id, value));
  }

  public Member getOrAddMember(long peerId) {
    Member member = members.get(peerId);
    if (member == null) {
      member = new Member(peerId, Member.NEVER);
      members.put(peerId, member);
      loadOrder.add(member);
    }
    return member;
  }

  /** Forgets {@code member} unless a record still names it. */
  public void removeIfUnused(Member member) {
    if (!member.record.hasRecord
        && member.record.history == null
        && member.record.archive == null
        && member.account.leaseCount == 0
        && member.account.leases.length == 0) {
      members.remove(member.peerId);
    }
  }

  /** Reads a record that {@link MemberRegistry} wrote. */
  public void putSource(long peerId, ByteBuffer value) {
    Member source = getOrAddMember(peerId);
    SourceRecord record = source.record;
    int flags = Byte.toUnsignedInt(value.get());
    source.isServer = (flags & MemberRegistry.SERVER_FLAG) != 0;
    record.hasRecord = true;
    record.epochNumber = (byte) (flags >> MemberRegistry.EPOCH_SHIFT);
    record.isBanned = (flags & MemberRegistry.BANNED_FLAG) != 0;
    record.holdingsIncarnation = value.getLong();
    record.holdingsSequence = value.getLong();
    record.titles = source.isServer ? TitleSet.decode(value) : null;
    int count = source.isServer ? 0 : value.remaining() / Long.BYTES;
    if (count != record.ranges.length) {
      rangeCount += count - record.ranges.length;
      record.ranges = new long[count];
    }
    for (int i = 0; i < count; i++) {
      record.ranges[i] = value.getLong();
    }
  }

  /**
   * Reads a {@link LeaseHistory}'s or a {@link LeaseArchive}'s record, and ignores an endpoint's.
   */
  public void putHistory(ByteBuffer value) {
    if (LeaseArchive.isArchiveRecord(value)) {
      LeaseArchive archive =
          getOrAddMember(LeaseArchive.readPeerId(value)).record.getOrAddArchive();
      extraHistoryCount -= archive.getViewerCount();
      archive.readRecord(value);
      extraHistoryCount += archive.getViewerCount();
    } else if (LeaseHistory.isHistoryRecord(value)) {
      getOrAddMember(value.getLong()).record.getOrAddHistory().readRecord(value);
    }
  }

  /** Reverses {@link #putHistory}. */
  public void removeHistory(ByteBuffer value) {
    if (LeaseArchive.isArchiveRecord(value)) {
      Member peer = getOrAddMember(LeaseArchive.readPeerId(value));
      extraHistoryCount -= peer.record.getArchivedCount();
      peer.record.archive = null;
      removeIfUnused(peer);
    } else if (LeaseHistory.isHistoryRecord(value)) {
      Member peer = getOrAddMember(value.getLong());
      peer.record.history = null;
      removeIfUnused(peer);
    }
  }

  public void removeSource(long peerId) {
    Member source = getOrAddMember(peerId);
    putSource(peerId, ByteBuffer.allocate(MemberRegistry.RECORD_PREFIX_BYTES));
    source.record.hasRecord = false;
    removeIfUnused(source);
  }
}
