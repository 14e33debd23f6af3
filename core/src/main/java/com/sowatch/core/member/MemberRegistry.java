package com.sowatch.core.member;

import com.sowatch.core.index.ServerIndex;
import com.sowatch.core.index.SwarmRegistry;
import com.sowatch.core.lease.ClaimBroker;
import com.sowatch.core.lease.EndpointLedger;
import com.sowatch.core.lease.Lease;
import com.sowatch.core.reachability.PathRegistry;
import com.sowatch.core.table.RecordWriter;
import com.sowatch.core.table.RetentionEpoch;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Timing;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** The shard's members and their durable holdings. */
public final class MemberRegistry {
  /**
   * A member without a record is kept until every stamp that its delayed exchanges could echo has
   * expired. Otherwise one of them could restore a budget that the source has moved.
   */
  private static final int TOMBSTONE_MS = Timing.STAMP_VALIDITY_MS + 5_000;

  /** A peer that is accused of corruption cannot clear its record by a shorter silence. */
  private static final int OFFENDER_RETENTION_MS = 86_400_000;

  /** Bounds the memory of silent offenders. Further ones expire like any source. */
  private static final int MAX_SILENT_OFFENDER_COUNT = 20_000;

  private static final Object[] NO_MEMBERS = {};
  private static final int MAX_EXPIRIES_PER_TICK = 1_000;
  static final int RECORD_PREFIX_BYTES = 17;
  static final int SERVER_FLAG = 1;
  static final int BANNED_FLAG = 2;

  /** The epoch's number is in the high bits of the flags. */
  static final int EPOCH_SHIFT = Byte.SIZE - RetentionEpoch.NUMBER_BITS;

  private final Long2ObjectHashMap<Member> members;
  private final RecordWriter writer;
  private final SwarmRegistry swarms;
  private final ServerIndex servers;
  private final ExpiryWheel<Member> expiries;
  private final RetentionEpoch epoch;
  private final EndpointLedger endpoints;
  private final PathRegistry paths;
  private final LongHashSet silentOffenderIds = new LongHashSet();
  private final long termStartMs;

  /** Not typed, because a copy into a typed array would read every member. */
  private Object[] inheritedMembers;

  private int nextInheritedIndex;
  private long maxRangeCount = Long.MAX_VALUE;

  /** Of all peers' records. */
  private long rangeCount;

  /** The entries of every {@link LeaseArchive}. */
  private long extraHistoryCount;

  private long maxExtraHistoryCount = Long.MAX_VALUE;

  private record RecordSize(int titleCount, int rangeCount) {}

  public MemberRegistry(
      ShardTable table,
      LoggedMembers loggedMembers,
      RecordWriter writer,
      SwarmRegistry swarms,
      ServerIndex servers,
      EndpointLedger endpoints,
      PathRegistry paths,
      long nowMs) {
    this.endpoints = endpoints;
    this.paths = paths;
    this.writer = writer;
    this.swarms = swarms;
    this.servers = servers;
    members = loggedMembers.members;
    rangeCount = loggedMembers.rangeCount;
    extraHistoryCount = loggedMembers.extraHistoryCount;
    expiries = new ExpiryWheel<>(nowMs);
    epoch = new RetentionEpoch(table, writer, nowMs);
    termStartMs = nowMs;
    inheritedMembers = loggedMembers.loadOrder.toArray();
    table.forEachRecord(
        ShardTable.Kind.SHARED_ENDPOINT,
        (peerId, value) -> {
          if (FailureRecords.isFailureRecord(value)) {
            Member peer = getOrAddMember(FailureRecords.readPeerId(value), nowMs);
            FailureRecords.readRecord(peer, value, nowMs);
          } else if (!LeaseHistory.isHistoryRecord(value)) {
            endpoints.loadSource(getOrAddMember(peerId, nowMs), value.getLong());
          }
        });
  }

  public RetentionEpoch getEpoch() {
    return epoch;
  }

  public @Nullable Member findMember(long peerId) {
    return members.get(peerId);
  }

  public Member getOrAddMember(long peerId, long lastExchangeMs) {
    Member member = members.get(peerId);
    if (member == null) {
      member = new Member(peerId, lastExchangeMs);
      members.put(peerId, member);
      expiries.schedule(member, lastExchangeMs + TOMBSTONE_MS);
    } else if (member.session.lastExchangeMs == Member.NEVER) {
      inheritSession(member);
    }
    return member;
  }

  /** Returns the time of the member's last exchange, or the latest at which it can have been. */
  public long getLastExchangeMs(Member member) {
    if (member.session.lastExchangeMs == Member.NEVER) {
      inheritSession(member);
    }
    return member.session.lastExchangeMs;
  }

  /**
   * Schedules the expiry of some more inherited members, and passes each to {@code listener}. A
   * pass over all of them at the start of the term would miss the cache for each, and delay it.
   */
  public void scheduleInheritedMembers(Consumer<Member> listener) {
    int endIndex = Math.min(inheritedMembers.length, nextInheritedIndex + MAX_EXPIRIES_PER_TICK);
    while (nextInheritedIndex < endIndex) {
      var member = (Member) inheritedMembers[nextInheritedIndex++];
      expiries.schedule(member, getLastExchangeMs(member) + TOMBSTONE_MS);
      listener.accept(member);
    }
    if (nextInheritedIndex == inheritedMembers.length) {
      inheritedMembers = NO_MEMBERS;
    }
  }

  public void forEachMember(Consumer<Member> action) {
    members.values().forEach(action);
  }

  public int getMemberCount() {
    return members.size();
  }

  /** Returns the ranges in all peers' records. */
  public long getRangeCount() {
    return rangeCount;
  }

  public long getExtraHistoryCount() {
    return extraHistoryCount;
  }

  public void setMaxExtraHistoryCount(long count) {
    maxExtraHistoryCount = count;
  }

  public void setMaxRangeCount(long count) {
    maxRangeCount = count;
  }

  /**
   * Returns whether {@code update} fits the sender's role and the size limits. A stored record that
   * exceeds them may shrink.
   *
   * @param ranges the sender's stored ranges
   */
  public static boolean isUpdateValid(long[] ranges, boolean isServer, HoldingsUpdate update) {
    int byteCount = 0;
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
      byteCount += holding.getEncodedLength();
    }
    if (byteCount > Limits.MAX_HOLDINGS_BYTES) {
      return false;
    }
    if (isServer || ranges.length + getMaxAddedRangeCount(update) <= Limits.MAX_SCOPE_COUNT) {
      return true;
    }
    RecordSize size = computeUpdatedSize(ranges, update);
    return size.rangeCount <= Math.max(Limits.MAX_PEER_RANGE_TOTAL, ranges.length)
        && size.titleCount <= Math.max(Limits.MAX_SCOPE_COUNT, PieceRanges.countTitles(ranges));
  }

  private static int getMaxAddedRangeCount(HoldingsUpdate update) {
    return update.holdings().size() * Limits.MAX_PEER_RANGE_COUNT;
  }

  private static RecordSize computeUpdatedSize(long[] storedRanges, HoldingsUpdate update) {
    long[] ranges = update.baseSequence() == 0 ? PieceRanges.NONE : storedRanges;
    int titleCount = PieceRanges.countTitles(ranges);
    int totalCount = ranges.length;
    var titleIds = new IntHashSet();
    for (Holding holding : update.holdings().reversed()) {
      if (titleIds.add(holding.scope())) {
        int oldCount = PieceRanges.countRanges(ranges, holding.scope());
        int newCount = holding.items().getRangeCount();
        titleCount += Integer.signum(newCount) - Integer.signum(oldCount);
        totalCount += newCount - oldCount;
      }
    }
    return new RecordSize(titleCount, totalCount);
  }

  /** Large records get half of the capacity, so that a few peers cannot displace all others. */
  private boolean hasRoom(Member peer, HoldingsUpdate update) {
    if (rangeCount + getMaxAddedRangeCount(update) <= maxRangeCount / 2) {
      return true;
    }
    int newCount = computeUpdatedSize(peer.record.ranges, update).rangeCount;
    int addedCount = newCount - peer.record.ranges.length;
    boolean isLarge = newCount > LargeRecordLimiter.MAX_ORDINARY_RANGE_COUNT;
    return addedCount <= 0
        || rangeCount + addedCount <= (isLarge ? maxRangeCount / 2 : maxRangeCount);
  }

  /**
   * Stores {@code update} unless it is a replay or follows a gap.
   *
   * @return false if the shard has no room for it. It is then not acknowledged, so the peer repeats
   *     it
   */
  public boolean applyUpdate(Member source, HoldingsUpdate update) {
    long storedSequence = source.getHoldingsSequence(source.session.incarnation);
    // A process's first update replaces what its predecessor reported, whatever its number.
    boolean isFirstUpdate =
        source.record.hasRecord
            ? source.record.holdingsIncarnation != source.session.incarnation
            : !update.holdings().isEmpty();
    if ((update.sequence() <= storedSequence && !isFirstUpdate)
        || update.baseSequence() > storedSequence) {
      return true;
    }
    if (!source.isServer && !hasRoom(source, update)) {
      return false;
    }
    source.record.holdingsIncarnation = source.session.incarnation;
    source.record.holdingsSequence = update.sequence();
    if (source.isServer) {
      applyServerUpdate(source, update);
    } else {
      rangeCount -= source.record.ranges.length;
      applyPeerUpdate(source, update);
      rangeCount += source.record.ranges.length;
    }
    return true;
  }

  /** Call before acknowledging an exchange, or a later leader would overestimate the silence. */
  public void refreshRecordEpoch(Member member) {
    if (!member.record.hasRecord || member.record.epochNumber == epoch.getNumber()) {
      return;
    }
    if (member.isServer) {
      startServerPatch(member, 0);
    } else {
      writePeerRecord(member);
    }
  }

  /** Logs the backoff and the failed pairs of {@code source}, unless it is a server. */
  public void logFailures(Member source, long nowMs) {
    if (!source.isServer) {
      FailureRecords.writeRecord(source, writer, nowMs);
    }
  }

  /** Call for each exchange, or a later leader would restart the member's backoff. */
  public void refreshFailures(Member member, long nowMs) {
    if (nowMs >= member.record.failuresRefreshMs) {
      logFailures(member, nowMs);
    }
  }

  /** Lets {@code viewer} accuse {@code peer} after its lease has ended, as after a partition. */
  public void recordEndedLease(Member peer, Member viewer) {
    LeaseHistory history = peer.record.getOrAddHistory();
    if (history.addViewer(viewer.peerId, hash -> tryArchiveViewer(peer, hash))) {
      history.writeRecord(peer.peerId, writer);
    }
  }

  private boolean tryArchiveViewer(Member peer, int viewerHash) {
    LeaseArchive archive = peer.record.getOrAddArchive();
    if (archive.containsHash(viewerHash)) {
      return true;
    }
    boolean isAdded =
        extraHistoryCount < maxExtraHistoryCount
            && archive.tryAddHash(viewerHash, peer.peerId, writer);
    extraHistoryCount += isAdded ? 1 : 0;
    return isAdded;
  }

  /**
   * Bans {@code peer} once enough viewers have reported it. Successes in between do not excuse it.
   */
  public void recordCorruption(Member peer, Member accuser, boolean isLeaseProven) {
    LeaseHistory history = peer.record.getOrAddHistory();
    if (!history.isBanJustified(accuser.peerId, isLeaseProven)) {
      if (history.addAccuser(accuser.peerId, isLeaseProven)) {
        history.writeRecord(peer.peerId, writer);
      }
    } else if (!peer.record.isBanned) {
      peer.record.isBanned = true;
      writePeerRecord(peer);
    }
  }

  /** Returns the holdings from {@code firstScope} on that fit in one reply. */
  public static List<Holding> getHoldingsPage(Member member, int firstScope) {
    Stream<Holding> holdings =
        member.record.titles == null
            ? PieceRanges.streamHoldings(member.record.ranges, firstScope)
            : member.record.titles.streamHoldings(firstScope);
    List<Holding> page = new ArrayList<>();
    int byteCount = 0;
    for (var iterator = holdings.iterator(); iterator.hasNext(); ) {
      Holding holding = iterator.next();
      byteCount += holding.getEncodedLength();
      if (byteCount > Limits.MAX_HOLDINGS_BYTES) {
        break;
      }
      page.add(holding);
    }
    return page;
  }

  public void removeSilentMembers(long nowMs) {
    epoch.logDuration(nowMs);
    expiries.visitDueItems(nowMs, MAX_EXPIRIES_PER_TICK, member -> removeIfSilent(member, nowMs));
  }

  private void removeIfSilent(Member member, long nowMs) {
    if (!member.isListable(nowMs)) {
      swarms.removeFromIndexes(member);
    }
    // An empty record is an acknowledged eviction, which a delayed exchange must not undo.
    boolean isRetained = member.record.hasRecord || member.record.isBanned;

    long removalMs =
        member.session.lastExchangeMs + (isRetained ? Timing.HOLDINGS_RETENTION_MS : TOMBSTONE_MS);
    if (nowMs < removalMs || member.account.leaseCount > 0 || member.account.leases.length > 0) {
      expiries.schedule(member, Math.max(removalMs, nowMs + 5_000));
      return;
    }
    if (tryRetainOffender(member, nowMs)) {
      expiries.schedule(member, member.session.lastExchangeMs + OFFENDER_RETENTION_MS);
      return;
    }
    members.remove(member.peerId);
    endpoints.removeSource(member);
    paths.removeMember(member);
    servers.removeServer(member);
    deleteRecords(member);
  }

  /** Discards what a viewer with a server's id has reported. Its leases stay until they end. */
  public void convertToServer(Member member) {
    swarms.removeFromIndexes(member);
    deleteRecords(member);
    member.record.clear();
    member.reputation = null;
    member.supply.listableUntilMs = Member.NEVER;
    member.session.rateLimitMs = Member.NEVER;
    member.isServer = true;
  }

  private void deleteRecords(Member member) {
    rangeCount -= member.record.ranges.length;
    extraHistoryCount -= member.record.getArchivedCount();
    silentOffenderIds.remove(member.peerId);
    ClaimBroker.withdrawClaim(member);
    FailureRecords.deleteRecord(member, writer);
    if (member.record.history != null) {
      LeaseHistory.deleteRecord(member.peerId, writer);
    }
    if (member.record.archive != null) {
      LeaseArchive.deleteRecord(member.peerId, writer);
    }
    if (member.record.hasRecord) {
      writer.deleteRecord(ShardTable.Kind.SOURCE, member.peerId);
    }
  }

  private boolean tryRetainOffender(Member member, long nowMs) {
    boolean isOffender =
        member.record.isBanned
            || (member.record.history != null && member.record.history.hasAccuser());
    if (!isOffender || nowMs >= member.session.lastExchangeMs + OFFENDER_RETENTION_MS) {
      return false;
    }
    return silentOffenderIds.contains(member.peerId)
        || (silentOffenderIds.size() < MAX_SILENT_OFFENDER_COUNT
            && silentOffenderIds.add(member.peerId));
  }

  private void applyPeerUpdate(Member peer, HoldingsUpdate update) {
    if (update.baseSequence() == 0) {
      swarms.removeFromIndexes(peer);
      peer.record.ranges = PieceRanges.NONE;
    }
    for (Holding holding : update.holdings()) {
      long[] ranges = PieceRanges.replaceHolding(peer.record.ranges, holding);
      if (ranges.length == peer.record.ranges.length) {
        SwarmRegistry.updateIndexedRanges(peer, holding);
      } else {
        swarms.removeFromIndexes(peer);
        peer.record.ranges = ranges;
      }
    }
    writePeerRecord(peer);
  }

  /** Logs only the changed scopes: a new title reaches every server's record at once. */
  private void applyServerUpdate(Member server, HoldingsUpdate update) {
    TitleSet previousTitles = update.baseSequence() == 0 ? null : server.record.titles;
    TitleSet titles = previousTitles == null ? new TitleSet() : previousTitles;
    server.record.titles = titles;
    update.holdings().forEach(titles::replaceHolding);
    if (!update.holdings().isEmpty()) {
      servers.addTitles(server);
    }
    if (previousTitles == null) {
      titles.encode(startRecord(server, titles.getEncodedLength()));
      return;
    }
    startServerPatch(server, update.holdings().size());
    for (Holding holding : update.holdings()) {
      int offset = RECORD_PREFIX_BYTES + titles.getBlockOffset(holding.scope());
      titles.encodeBlock(holding.scope(), writer.startPatchPart(offset, TitleSet.BLOCK_BYTES));
    }
  }

  /** Patches the record's prefix. The caller then writes {@code scopeCount} blocks. */
  private void startServerPatch(Member server, int scopeCount) {
    writer.patchRecord(
        ShardTable.Kind.SOURCE,
        server.peerId,
        1 + scopeCount,
        RECORD_PREFIX_BYTES + scopeCount * TitleSet.BLOCK_BYTES);
    writePrefix(server, writer.startPatchPart(0, RECORD_PREFIX_BYTES));
  }

  private void writePeerRecord(Member peer) {
    ByteBuffer value = startRecord(peer, peer.record.ranges.length * Long.BYTES);
    for (long range : peer.record.ranges) {
      value.putLong(range);
    }
  }

  private ByteBuffer startRecord(Member source, int holdingsBytes) {
    source.record.hasRecord = true;
    return writePrefix(
        source,
        writer.putRecord(
            ShardTable.Kind.SOURCE, source.peerId, RECORD_PREFIX_BYTES + holdingsBytes));
  }

  private ByteBuffer writePrefix(Member source, ByteBuffer value) {
    source.record.epochNumber = (byte) epoch.getNumber();
    int flags = (source.isServer ? SERVER_FLAG : 0) | (source.record.isBanned ? BANNED_FLAG : 0);
    value.put((byte) (flags | (epoch.getNumber() << EPOCH_SHIFT)));
    return value.putLong(source.record.holdingsIncarnation).putLong(source.record.holdingsSequence);
  }

  private void inheritSession(Member member) {
    Lease lease = member.account.findLatestLease();
    member.session.lastExchangeMs = termStartMs;
    member.session.hasIncarnation = member.record.hasRecord || lease != null;
    if (member.record.hasRecord) {
      member.session.lastExchangeMs -= epoch.getInheritedSilenceMs(member.record.epochNumber);
      member.session.incarnation = member.record.holdingsIncarnation;
    } else if (lease != null) {
      member.session.incarnation = lease.viewerIncarnation;
    }
  }
}
