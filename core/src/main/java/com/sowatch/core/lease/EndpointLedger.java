package com.sowatch.core.lease;

import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.flat.FlagColumn;
import com.sowatch.core.flat.HashIndex;
import com.sowatch.core.flat.LongColumn;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.member.MemberLayout;
import com.sowatch.core.member.Members;
import com.sowatch.core.table.RecordWriter;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Hashing;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Counts the leases of sources that name the same endpoint against each one's budget. None of them
 * owns the endpoint, since any peer behind a NAT can name any port of its address.
 *
 * <p>An endpoint is logged with its source's first lease. A new leader needs it to charge the
 * leases that it inherits before it has heard from their sources.
 */
public final class EndpointLedger {
  private static final LongColumn ENDPOINT_KEY = MemberLayout.ENDPOINT_LEDGER.addLong();
  private static final FlagColumn IS_LOGGED = MemberLayout.ENDPOINT_LEDGER.addFlag();

  private final Rows rows;
  private final Members members;
  private final SlotAccounts slots;
  private final RecordWriter writer;
  private final HashIndex soleSourcesByKey = new HashIndex(0, source -> getKey((int) source));
  private final Long2ObjectHashMap<SharedEndpoint> sharedByKey = new Long2ObjectHashMap<>();

  public EndpointLedger(Rows rows, Members members, SlotAccounts slots, RecordWriter writer) {
    this.rows = rows;
    this.members = members;
    this.slots = slots;
    this.writer = writer;
  }

  /** Restores a source's {@link ShardTable.Kind#SHARED_ENDPOINT} record. */
  public void loadSource(int source, long endpointKey) {
    rows.set(source, IS_LOGGED, true);
    addSource(source, endpointKey);
  }

  /** Call after each offer that changes the source's supply. */
  public void updateSource(int source, int port) {
    long key = computeKey(members.getEndpoint(source, port), members.isServer(source));
    if (key != getKey(source)) {
      removeSource(source);
      addSource(source, key);
      if (slots.isLeased(source)) {
        logSource(source);
      }
    }
    SharedEndpoint shared = slots.findSharedEndpoint(source);
    if (shared != null) {
      shared.offerLeaseLimit(source, slots.getLeaseLimit(source));
    }
  }

  /** Logs the source's endpoint unless it is logged. Call before the source gets a lease. */
  public void logSource(int source) {
    if (!rows.get(source, IS_LOGGED)) {
      rows.set(source, IS_LOGGED, true);
      writer
          .putRecord(ShardTable.Kind.SHARED_ENDPOINT, members.getPeerId(source), Long.BYTES)
          .putLong(getKey(source));
    }
  }

  public void removeSource(int source) {
    SharedEndpoint shared = slots.findSharedEndpoint(source);
    if (shared == null) {
      soleSourcesByKey.removeKey(getKey(source));
    } else {
      slots.leaveEndpoint(source);
      if (shared.isEmpty()) {
        sharedByKey.remove(getKey(source));
      }
    }
    if (rows.get(source, IS_LOGGED)) {
      rows.set(source, IS_LOGGED, false);
      writer.deleteRecord(ShardTable.Kind.SHARED_ENDPOINT, members.getPeerId(source));
    }
  }

  private void addSource(int source, long key) {
    rows.set(source, ENDPOINT_KEY, key);
    SharedEndpoint shared = sharedByKey.get(key);
    if (shared == null) {
      int first = (int) soleSourcesByKey.putLocation(key, source);
      if (first == NONE) {
        return;
      }
      soleSourcesByKey.removeKey(key);
      shared = new SharedEndpoint();
      sharedByKey.put(key, shared);
      slots.joinEndpoint(first, shared);
    }
    slots.joinEndpoint(source, shared);
  }

  private long getKey(int source) {
    return rows.get(source, ENDPOINT_KEY);
  }

  /** Never 0. The role is part of the key, so a peer cannot take a server's slots. */
  private static long computeKey(Endpoint endpoint, boolean isServer) {
    long hash = Hashing.mixBits(Hashing.mixBits(endpoint.addressHigh()) ^ endpoint.addressLow());
    return Hashing.mixBits(hash + 2L * endpoint.port() + (isServer ? 1 : 0)) | 1;
  }
}
