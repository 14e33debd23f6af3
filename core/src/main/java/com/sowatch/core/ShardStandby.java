package com.sowatch.core;

import com.sowatch.core.lease.LeaseLedger;
import com.sowatch.core.member.LoggedMembers;
import com.sowatch.core.table.ShardTable;
import java.nio.ByteBuffer;

/**
 * A table's members and leases as objects. Building them is most of a new leader's work, so a
 * replica that expects to lead builds them in advance and keeps them current. Confined to the
 * table's thread. See journal/failover.md.
 */
public final class ShardStandby implements ShardTable.Listener {
  private final LoggedMembers members;

  private ShardStandby(ShardTable table) {
    members = new LoggedMembers(table.getRecordCount(ShardTable.Kind.LEASE));
    table.forEachRecord(ShardTable.Kind.SOURCE, members::putSource);
    table.forEachRecord(ShardTable.Kind.SHARED_ENDPOINT, (_, value) -> members.putHistory(value));
    table.forEachRecord(
        ShardTable.Kind.LEASE, (id, value) -> LeaseLedger.loadLease(members, id, value));
  }

  /** Follows {@code table} until a {@link Shard} is built from it or it is restored. */
  public static void startFollowing(ShardTable table) {
    table.replaceListener(takeStandby(table));
  }

  public static void stopFollowing(ShardTable table) {
    table.replaceListener(null);
  }

  /** Returns the members of {@code table}, which the caller then owns. */
  static LoggedMembers takeMembers(ShardTable table) {
    return takeStandby(table).members;
  }

  @Override
  public void onRecordStored(ShardTable.Kind kind, long key, ByteBuffer value) {
    switch (kind) {
      case SOURCE -> members.putSource(key, value);
      case LEASE -> LeaseLedger.loadLease(members, key, value);
      case SHARED_ENDPOINT -> members.putHistory(value);
      default -> {} // The few other records are read when the term starts.
    }
  }

  @Override
  public void onRecordDeleted(ShardTable.Kind kind, long key, ByteBuffer value) {
    switch (kind) {
      case SOURCE -> members.removeSource(key);
      case LEASE -> LeaseLedger.unloadLease(members, key, value);
      case SHARED_ENDPOINT -> members.removeHistory(value);
      default -> {}
    }
  }

  private static ShardStandby takeStandby(ShardTable table) {
    return table.replaceListener(null) instanceof ShardStandby standby
        ? standby
        : new ShardStandby(table);
  }
}
