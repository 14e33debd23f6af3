package com.sowatch.core;

import com.sowatch.protocol.Holding;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Timing;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The shard's members and their durable holdings. */
final class MemberRegistry {
  /**
   * A member without a record is kept until every stamp that its delayed exchanges could echo has
   * expired. Otherwise one of them could restore a budget that the source has moved.
   */
  private static final int TOMBSTONE_MS = Timing.STAMP_VALIDITY_MS + 5_000;

  /** Bounds the record that each heartbeat of a peer rewrites. */
  private static final int MAX_PEER_HOLDINGS_BYTES = 32_768;

  private static final int MAX_EXPIRIES_PER_TICK = 1_000;
  private static final int RECORD_PREFIX_BYTES = 17;
  private static final int SERVER_FLAG = 1;
  private static final int BANNED_FLAG = 2;

  private final Long2ObjectHashMap<Member> members;
  private final RecordWriter writer;
  private final SwarmRegistry swarms;
  private final ServerIndex servers;
  private final ExpiryWheel<Member> expiries;

  MemberRegistry(
      ShardTable table,
      RecordWriter writer,
      SwarmRegistry swarms,
      ServerIndex servers,
      long nowMs) {
    this.writer = writer;
    this.swarms = swarms;
    this.servers = servers;
    members = new Long2ObjectHashMap<>(2 * table.getRecordCount(ShardTable.Kind.LEASE), 0.65f);
    expiries = new ExpiryWheel<>(nowMs);
    table.forEachRecord(
        ShardTable.Kind.SOURCE,
        (peerId, value) -> readRecord(getOrAddMember(peerId, nowMs), value));
  }

  @Nullable Member findMember(long peerId) {
    return members.get(peerId);
  }

  Member getOrAddMember(long peerId, long nowMs) {
    Member member = members.get(peerId);
    if (member == null) {
      member = new Member(peerId, nowMs);
      members.put(peerId, member);
      expiries.schedule(member, nowMs + TOMBSTONE_MS);
    }
    return member;
  }

  int getMemberCount() {
    return members.size();
  }

  /** Returns whether {@code update} fits the member's role and the size limits. */
  static boolean isUpdateValid(Member member, boolean isServer, HoldingsUpdate update) {
    boolean isAddingScope = false;
    for (Holding holding : update.holdings()) {
      RangeSet items = holding.items();
      boolean isValid =
          isServer
              ? holding.scope() < Limits.MAX_SCOPE_COUNT
                  && (items.isEmpty()
                      || items.getEnd(items.getRangeCount() - 1) <= Limits.TITLES_PER_SCOPE)
              : items.getRangeCount() <= Limits.MAX_PEER_RANGE_COUNT;
      if (!isValid) {
        return false;
      }
      isAddingScope |= !items.isEmpty() && member.findHoldingIndex(holding.scope()) < 0;
    }
    return isServer
        || !isAddingScope
        || update.baseSequence() == 0
        || (member.holdings.length < Limits.MAX_SCOPE_COUNT
            && getEncodedLength(member.holdings) < MAX_PEER_HOLDINGS_BYTES);
  }

  /** Stores {@code update} unless it is a replay or follows a gap. */
  void applyUpdate(Member source, HoldingsUpdate update) {
    long storedSequence = source.getHoldingsSequence(source.incarnation);
    if (update.sequence() <= storedSequence || update.baseSequence() > storedSequence) {
      return;
    }
    if (update.baseSequence() == 0) {
      swarms.removeFromIndexes(source);
      source.holdings = Member.NO_HOLDINGS;
    }
    for (Holding holding : update.holdings()) {
      replaceHolding(source, holding);
    }
    source.holdingsIncarnation = source.incarnation;
    source.holdingsSequence = update.sequence();
    writeRecord(source);
  }

  void banPeer(Member peer) {
    if (!peer.isBanned) {
      peer.isBanned = true;
      writeRecord(peer);
    }
  }

  /** Returns the holdings from {@code firstScope} on that fit in one reply. */
  static List<Holding> getHoldingsPage(Member member, int firstScope) {
    List<Holding> page = new ArrayList<>();
    int byteCount = 0;
    for (Holding holding : member.holdings) {
      if (holding.scope() >= firstScope) {
        byteCount += holding.getEncodedLength();
        if (byteCount > Limits.MAX_HOLDINGS_BYTES) {
          break;
        }
        page.add(holding);
      }
    }
    return page;
  }

  void removeSilentMembers(long nowMs) {
    expiries.visitDueItems(nowMs, MAX_EXPIRIES_PER_TICK, member -> removeIfSilent(member, nowMs));
  }

  private void removeIfSilent(Member member, long nowMs) {
    if (!member.isListable(nowMs)) {
      swarms.removeFromIndexes(member);
    }
    // An empty record is an acknowledged eviction, which a delayed exchange must not undo.
    boolean isRetained = member.hasRecord || member.isBanned;
    long removalMs =
        member.lastHeardMs + (isRetained ? Timing.HOLDINGS_RETENTION_MS : TOMBSTONE_MS);
    if (nowMs < removalMs || member.leaseCount > 0 || member.leases.length > 0) {
      expiries.schedule(member, Math.max(removalMs, nowMs + 5_000));
      return;
    }
    members.remove(member.peerId);
    servers.removeServer(member);
    ClaimBroker.withdrawClaim(member);
    if (member.hasRecord) {
      writer.deleteRecord(ShardTable.Kind.SOURCE, member.peerId);
    }
  }

  private void replaceHolding(Member source, Holding holding) {
    int index = source.findHoldingIndex(holding.scope());
    swarms.onHoldingReplaced(source, index, holding.items());
    if (source.site != null) {
      servers.addTitles(source.site, holding);
    }
    if (index >= 0 && !holding.items().isEmpty()) {
      source.holdings[index] = holding;
      return;
    }
    List<Holding> holdings = new ArrayList<>(Arrays.asList(source.holdings));
    if (index >= 0) {
      holdings.remove(index);
    } else if (!holding.items().isEmpty()) {
      holdings.add(-index - 1, holding);
    }
    source.holdings = holdings.toArray(Member.NO_HOLDINGS);
  }

  private void writeRecord(Member source) {
    ByteBuffer value =
        writer.putRecord(
            ShardTable.Kind.SOURCE,
            source.peerId,
            RECORD_PREFIX_BYTES + getEncodedLength(source.holdings));
    value.put((byte) ((source.isServer ? SERVER_FLAG : 0) | (source.isBanned ? BANNED_FLAG : 0)));
    value.putLong(source.holdingsIncarnation).putLong(source.holdingsSequence);
    for (Holding holding : source.holdings) {
      holding.encode(value);
    }
    source.hasRecord = true;
  }

  private static void readRecord(Member source, ByteBuffer value) {
    int flags = value.get();
    source.isServer = (flags & SERVER_FLAG) != 0;
    source.isBanned = (flags & BANNED_FLAG) != 0;
    source.holdingsIncarnation = value.getLong();
    source.holdingsSequence = value.getLong();
    List<Holding> holdings = new ArrayList<>(1);
    while (value.hasRemaining()) {
      holdings.add(Holding.decode(value));
    }
    source.holdings = holdings.toArray(Member.NO_HOLDINGS);
    source.hasRecord = true;
    source.hasIncarnation = true;
    source.incarnation = source.holdingsIncarnation;
  }

  private static int getEncodedLength(Holding[] holdings) {
    int length = 0;
    for (Holding holding : holdings) {
      length += holding.getEncodedLength();
    }
    return length;
  }
}
