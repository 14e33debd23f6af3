package com.sowatch.core.lease;

import com.sowatch.core.member.Member;
import com.sowatch.core.table.RecordWriter;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Hashing;
import com.sowatch.protocol.SlotTime;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Counts the leases of sources that name the same endpoint against each one's budget. None of them
 * owns the endpoint, since any peer behind a NAT can name any port of its address.
 *
 * <p>Only shared endpoints are logged. A new leader needs them to charge the leases that it
 * inherits before it has heard from their sources.
 */
public final class EndpointLedger {
  private final RecordWriter writer;
  private final Long2ObjectHashMap<Member> soleSourcesByKey = new Long2ObjectHashMap<>();
  private final Long2ObjectHashMap<SharedEndpoint> sharedByKey = new Long2ObjectHashMap<>();

  public EndpointLedger(RecordWriter writer) {
    this.writer = writer;
  }

  /** Restores a source's {@link ShardTable.Kind#SHARED_ENDPOINT} record. */
  public void loadSource(Member source, long endpointKey) {
    source.account.endpointKey = endpointKey;
    addToShared(source, sharedByKey.computeIfAbsent(endpointKey, _ -> new SharedEndpoint()));
  }

  /** Call after each offer that changes the source's supply. */
  public void updateSource(Member source) {
    long key = computeKey(source);
    if (key != source.account.endpointKey) {
      removeSource(source);
      source.account.endpointKey = key;
      addSource(source, key);
    }
    SharedEndpoint shared = source.account.sharedEndpoint;
    if (shared != null
        && (!shared.leaseLimit.exceeds(source.supply.leaseLimit)
            || shared.leaseLimitSourceId == source.peerId)) {
      shared.leaseLimit = source.supply.leaseLimit;
      shared.leaseLimitSourceId = source.peerId;
    }
  }

  public void removeSource(Member source) {
    LeaseAccount account = source.account;
    SharedEndpoint shared = account.sharedEndpoint;
    if (shared == null) {
      soleSourcesByKey.remove(account.endpointKey);
      return;
    }
    account.sharedEndpoint = null;
    shared.leased = shared.leased.minus(account.leased);
    shared.retired = shared.retired.minus(account.retired);
    if (shared.leaseLimitSourceId == source.peerId) {
      shared.leaseLimit = SlotTime.NONE;
    }
    if (--shared.sourceCount == 0) {
      sharedByKey.remove(account.endpointKey);
    }
    writer.deleteRecord(ShardTable.Kind.SHARED_ENDPOINT, source.peerId);
  }

  private void addSource(Member source, long key) {
    SharedEndpoint shared = sharedByKey.get(key);
    if (shared == null) {
      Member first = soleSourcesByKey.put(key, source);
      if (first == null) {
        return;
      }
      soleSourcesByKey.remove(key);
      shared = new SharedEndpoint();
      sharedByKey.put(key, shared);
      logAndShare(first, shared);
    }
    logAndShare(source, shared);
  }

  private void logAndShare(Member source, SharedEndpoint shared) {
    addToShared(source, shared);
    writer
        .putRecord(ShardTable.Kind.SHARED_ENDPOINT, source.peerId, Long.BYTES)
        .putLong(source.account.endpointKey);
  }

  private static void addToShared(Member source, SharedEndpoint shared) {
    source.account.sharedEndpoint = shared;
    shared.sourceCount++;
    shared.leased = shared.leased.plus(source.account.leased);
    shared.retired = shared.retired.plus(source.account.retired);
  }

  /** Never 0. The role is part of the key, so a peer cannot take a server's slots. */
  private static long computeKey(Member source) {
    Endpoint address = source.getSender().getAddress();
    long hash = Hashing.mixBits(Hashing.mixBits(address.addressHigh()) ^ address.addressLow());
    return Hashing.mixBits(hash + 2L * source.supply.port + (source.isServer ? 1 : 0)) | 1;
  }
}
