package com.sowatch.core.retention;

import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.ShardCapacity;
import com.sowatch.core.ShardPolicy;
import com.sowatch.core.assignment.LeaseLedger;
import com.sowatch.core.flat.ExpiryWheel;
import com.sowatch.core.flat.FlagColumn;
import com.sowatch.core.flat.IntColumn;
import com.sowatch.core.flat.RowLayout;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.flat.SparseColumn;
import com.sowatch.core.flat.TimeColumn;
import com.sowatch.core.index.Indexes;
import com.sowatch.core.index.Locator;
import com.sowatch.core.index.SwarmRegistry;
import com.sowatch.core.lease.Leases;
import com.sowatch.core.member.Holdings;
import com.sowatch.core.member.MemberLayout;
import com.sowatch.core.member.Members;
import com.sowatch.core.member.PieceRanges;
import com.sowatch.core.member.Playbacks;
import com.sowatch.core.member.Sessions;
import com.sowatch.core.ranking.Ranker;
import com.sowatch.core.ranking.SourceSearch;
import com.sowatch.core.reachability.Paths;
import com.sowatch.core.reachability.Relays;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.core.state.MemberTables;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.CacheAdvice;
import com.sowatch.protocol.Capabilities;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.RetentionValue;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.TitleMove;
import com.sowatch.protocol.Usage;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Tells peers what to keep, and puts their cached titles to use. A peer that only caches a shard's
 * titles is dormant there: it has no budget, is in no list, and returns once in minutes unless it
 * is woken. All of this is advice, on which no guarantee depends. See journal/retention.md and
 * journal/dormant-peers.md.
 */
public final class CacheService {
  /** Counting a viewer misses the cache several times, so most exchanges skip it. */
  private static final int COUNT_INTERVAL_MS = 90_000;

  /** The interval while a new leader has counted too few copies and fetches. */
  private static final int WARM_UP_COUNT_INTERVAL_MS = 30_000;

  private static final int WARM_UP_MS = 2 * WARM_UP_COUNT_INTERVAL_MS;

  /** A peer that is not dormant is no longer counted after this silence. */
  private static final int SILENCE_TIMEOUT_MS = 60_000;

  /** Bounds what one viewer can add to a title's demand between two counts. */
  private static final int MAX_FETCH_COUNT = 768;

  /** The same for what one report of a lease adds to the budget for copies. */
  private static final int MAX_DELIVERED_KIBIBYTES = 65_536;

  private static final int MAX_EXPIRIES_PER_TICK = 2_000;

  /** Fetches decay over hours, so a pass over the titles may take minutes. */
  private static final int SWEEP_INTERVAL_MS = 200;

  private static final RowLayout.Segment SEGMENT = MemberLayout.CACHE_SERVICE;
  private static final TimeColumn COUNT_DUE_MS = SEGMENT.addTime();

  /** The pieces of the fetched title since the last count. */
  private static final IntColumn FETCH_COUNT = SEGMENT.addInt(10);

  private static final FlagColumn IS_MULTI_SLOT = SEGMENT.addFlag();
  private static final FlagColumn IS_EXPIRY_SCHEDULED = SEGMENT.addFlag();
  private static final FlagColumn HAS_COPY_ORDER = SEGMENT.addFlag();

  private final Rows rows;
  private final int shardId;
  private final Relays relays;
  private final Members members;
  private final Sessions sessions;
  private final Holdings holdings;
  private final Playbacks playbacks;
  private final Paths paths;
  private final Leases leases;
  private final Locator locator;
  private final SwarmRegistry swarms;
  private final CopyCounts counts;
  private final CountedCopies counted;
  private final RetentionAdvisor advisor;
  private final DormantRecords records;
  private final DormantIndex dormant;
  private final DormantBudget dormantBudget;
  private final WakePlanner wakes;
  private final ExpiryWheel expiries;
  private final CopyBudget copyBudget;
  private final CopyPlanner copies;

  /** An order counts as held from the start, so that no second peer is sent for it. */
  private final SparseColumn<RetentionValue> copyOrders;

  private final LongArrayList countableRanges = new LongArrayList();
  private final long warmUpEndMs;
  private long sweepDueMs = Rows.NEVER;
  private boolean isSuspended;

  public CacheService(
      int shardId,
      ShardTable table,
      MemberTables tables,
      Indexes indexes,
      Ranker ranker,
      SourceSearch search,
      long nowMs) {
    this.shardId = shardId;
    relays = tables.relays;
    rows = tables.rows;
    members = tables.members;
    sessions = tables.sessions;
    holdings = tables.holdings;
    playbacks = tables.playbacks;
    paths = tables.paths;
    leases = tables.leases;
    locator = indexes.locator();
    swarms = indexes.swarms();
    counts = new CopyCounts(nowMs);
    counted = new CountedCopies(rows, counts);
    advisor = new RetentionAdvisor(tables, counts, counted);
    records = new DormantRecords(table, tables);
    dormant = new DormantIndex(tables, indexes, records, ranker);
    dormantBudget = new DormantBudget(rows);
    wakes = new WakePlanner(shardId, tables, locator, ranker, search, records, dormant);
    expiries = new ExpiryWheel(rows, nowMs);
    copyBudget = new CopyBudget(nowMs);
    copies = new CopyPlanner(holdings, counts);
    copyOrders = new SparseColumn<>(rows, HAS_COPY_ORDER);
    warmUpEndMs = nowMs + WARM_UP_MS;
  }

  /** Also indexes the peers again that {@code policy} disables or enables. */
  public void setPolicy(ShardPolicy policy, long nowMs) {
    copyBudget.setPercent(policy.copyBudgetPercent());
    ShardPolicy previous = swarms.replacePolicy(policy);
    Set<String> ispNames = policy.serverOnlyIsps();
    // Peers that are not dormant leave with their heartbeats, so a new leader needs no pass.
    int percentRise =
        policy.peers().computeAllowedPercent() - previous.peers().computeAllowedPercent();
    boolean isChanged = percentRise != 0 || !ispNames.equals(previous.serverOnlyIsps());
    if (!ispNames.containsAll(previous.serverOnlyIsps())
        || percentRise > 0
        || (dormant.getTrieCount() > 0 && isChanged)) {
      members.forEachMember(member -> updateIndexes(member, nowMs));
    }
    Stream.concat(previous.excludedSourceIds().stream(), policy.excludedSourceIds().stream())
        .filter(id -> previous.excludesSource(id) != policy.excludesSource(id))
        .mapToInt(members::findMember)
        .filter(member -> member != NONE)
        .forEach(member -> updateIndexes(member, nowMs));
  }

  /** {@code freeBytes} is what the shard's state may still grow by. */
  public void setCapacity(ShardCapacity capacity, long freeBytes) {
    counts.setMaxByteCount(
        Math.min(capacity.getMaxCopyCountBytes(), counts.getByteCount() + freeBytes));
    dormant.setCapacity(capacity, freeBytes);
  }

  /** Returns the state of dormant peers, including evicted ones that have not expired yet. */
  public long getDormantBytes() {
    return dormantBudget.getTotalBytes();
  }

  /** Returns whether {@link #getDormantBytes} still lacks some inherited peers. */
  public boolean isLoadingDormantPeers() {
    return records.hasInheritedPeers();
  }

  /** Returns whether the exchange of a member that wants to stay dormant must be refused. */
  public boolean tryEvictPeer(int peer, long stateBytes, ShardCapacity capacity) {
    boolean isEvicted = dormantBudget.tryEvictPeer(peer, stateBytes, capacity);
    if (isEvicted) {
      dormant.removePeer(peer);
    }
    return isEvicted;
  }

  /** Returns about what the copy counts and the dormant peers' titles take of the heap. */
  public long estimateBytes() {
    return counts.getByteCount()
        + (long) dormant.getTrieCount() * ShardCapacity.INDEXED_TITLE_BYTES;
  }

  /** Call before the leases that {@code usage} omits are released. */
  public void recordDeliveries(int viewer, Usage usage) {
    if (copyBudget.isEnabled()) {
      for (int lease = leases.getFirst(viewer); lease != NONE; lease = leases.getNext(lease)) {
        int kibibytes =
            leases.isOnRelay(lease)
                ? 0
                : LeaseLedger.findDeliveredKibibytes(usage, leases.getId(lease));
        copyBudget.recordDelivery(
            Math.min(kibibytes, MAX_DELIVERED_KIBIBYTES), playbacks.isCopier(viewer));
      }
    }
  }

  /** An overloaded tracker wakes no peer and orders no copy, since each adds a link's exchanges. */
  public void setSuspended(boolean newIsSuspended) {
    isSuspended = newIsSuspended;
  }

  /** Returns whether a copier's demand may be answered. */
  public boolean isCopyAllowed() {
    return copyBudget.canContinue();
  }

  /** Call before {@link #recordExchange} for an exchange from another address. */
  public void recordAddressChange(int member) {
    records.recordAddressChange(member);
  }

  /** Call for each exchange, once its holdings are stored. */
  public void recordExchange(int viewer, Exchange exchange, long nowMs) {
    if (members.isServer(viewer)) {
      return;
    }
    Demand demand = exchange.demand();
    int wakeShardId =
        exchange.offer() == null || demand != null || exchange.wakeShardId() == null
            ? DormantRecords.NO_SHARD
            : exchange.wakeShardId();
    boolean isCacheOnly = wakeShardId != DormantRecords.NO_SHARD || records.isCacheOnly(viewer);
    wakes.recordExchange(viewer, !exchange.usage().failures().isEmpty());
    if (isCacheOnly) {
      wakes.recordAnswer(viewer, nowMs);
    }
    boolean isEmpty = holdings.getRangeCount(viewer) == 0;
    records.updateRecord(
        viewer, isEmpty ? DormantRecords.NO_SHARD : wakeShardId, paths.getReachability(viewer));
    if (wakeShardId == DormantRecords.NO_SHARD) {
      dormantBudget.removePeer(viewer);
    } else {
      dormantBudget.addPeer(viewer, holdings.getRangeCount(viewer));
    }
    boolean hasOrderEnded = recordCopier(viewer, exchange.isCopier());
    int fetchCount = rows.get(viewer, FETCH_COUNT) + exchange.usage().pieceCount();
    rows.set(viewer, FETCH_COUNT, Math.min(fetchCount, MAX_FETCH_COUNT));
    if (nowMs >= rows.get(viewer, COUNT_DUE_MS)
        || hasOrderEnded
        || (isCacheOnly && !wakes.isNeeded(viewer, nowMs))
        || (demand != null
            && !exchange.isCopier()
            && demand.titleId() != playbacks.getFetchedTitleId(viewer))
        || (isEmpty && counted.isCounted(viewer))) {
      countViewer(viewer, nowMs);
    }
    if (demand != null) {
      playbacks.setFetchedTitleId(
          viewer, exchange.isCopier() ? Members.NO_TITLE : demand.titleId());
      playbacks.setFetchedPiece(viewer, demand.firstPiece());
      rows.set(viewer, IS_MULTI_SLOT, demand.slotCount() > 1);
    }
    if (isCacheOnly) {
      dormant.removePeer(viewer);
      if (records.isCacheOnly(viewer)) {
        playbacks.setFetchedTitleId(viewer, Members.NO_TITLE);
        if (!wakes.isNeeded(viewer, nowMs)) {
          dormant.addPeer(viewer);
        }
      }
    }
  }

  /** Call after the ranker has answered {@code demand}. */
  public void planWake(int viewer, Demand demand, long nowMs) {
    if (!isSuspended) {
      wakes.planWake(viewer, demand, nowMs);
    }
  }

  /** Returns whether the viewer must ask again soon, in case its woken peer does not come. */
  public boolean isAwaitingPeer(int viewer) {
    return wakes.isAwaitingPeer(viewer);
  }

  public List<WakeRequest> takeWakeRequests() {
    return wakes.takeRequests();
  }

  /** The peer's next acknowledgement passes the request on. */
  public void forwardWake(WakeRequest request) {
    int peer = members.findMember(request.peerId());
    if (peer != NONE) {
      wakes.forwardWake(peer, request.wakingShardId());
    }
  }

  /** Returns the demand weight for a peer that offers only cached titles: 0 makes it dormant. */
  public int adjustDemandWeight(int peer, int weight, long nowMs) {
    return records.isCacheOnly(peer) ? wakes.adjustDemandWeight(peer, weight, nowMs) : weight;
  }

  /**
   * {@code hasRoom} is whether the reply can take values. A dormant peer's titles are checked at
   * each of its rare exchanges, and another's only if {@code isMoveDue}.
   */
  public @Nullable CacheAdvice takeAdvice(
      int peer,
      Exchange exchange,
      RoutingTable routing,
      boolean isMoveDue,
      boolean hasRoom,
      long nowMs) {
    if (members.isServer(peer) || exchange.offer() == null) {
      return null;
    }
    if (playbacks.isCopier(peer) && exchange.demand() == null && nowMs >= warmUpEndMs) {
      RetentionValue order = takeCopyOrder(peer, nowMs);
      if (order != null) {
        return new CacheAdvice(null, List.of(), order);
      }
    }
    TitleMove move =
        exchange.hasCapability(Capabilities.TITLE_MOVES) && (isMoveDue || records.isCacheOnly(peer))
            ? findTitleMove(peer, routing)
            : null;
    List<RetentionValue> values = List.of();
    if (hasRoom && move == null && nowMs >= warmUpEndMs && advisor.isDue(peer, nowMs)) {
      countViewer(peer, nowMs);
      values =
          advisor.takeValues(
              peer,
              titleId -> !routing.splits().containsKey(titleId) || isHosted(titleId, peer, routing),
              nowMs);
    }
    int wakingShardId = wakes.takeWakingShardId(peer);
    if (wakingShardId != DormantRecords.NO_SHARD) {
      return new CacheAdvice(wakingShardId, values, null, move);
    }
    return values.isEmpty() && move == null ? null : new CacheAdvice(null, values, null, move);
  }

  /** Call at least every 100 ms. */
  public void tick(long nowMs) {
    records.loadInheritedPeers(peer -> {
      countViewer(peer, nowMs);
      dormant.addPeer(peer);
      dormantBudget.addPeer(peer, holdings.getRangeCount(peer));
    });
    expiries.visitDueRows(nowMs, MAX_EXPIRIES_PER_TICK, peer -> forgetIfSilent(peer, nowMs));
    copyBudget.tick(nowMs);
    if (nowMs >= sweepDueMs) {
      sweepDueMs = nowMs + SWEEP_INTERVAL_MS;
      counts.sweepTitles(nowMs);
    }
    wakes.restoreSilentPeers(nowMs);
  }

  /** Removes {@code peer} from the copy counts and from the dormant peers. */
  public void forgetPeer(int peer) {
    copyOrders.set(peer, null);
    counted.removePeer(peer);
    dormant.removePeer(peer);
    records.deleteRecord(peer);
  }

  /** Returns a cached title whose viewers near the peer are in another shard. */
  private @Nullable TitleMove findTitleMove(int peer, RoutingTable routing) {
    for (int i = 0; i < holdings.getRangeCount(peer); i++) {
      int titleId = PieceRanges.getTitleId(holdings.getRange(peer, i));
      if (titleId != members.getWatchedTitleId(peer) && !isHosted(titleId, peer, routing)) {
        return new TitleMove(titleId, routing.findShard(titleId, locator.findLocalityKey(peer)));
      }
    }
    return null;
  }

  private boolean isHosted(int titleId, int peer, RoutingTable routing) {
    return routing.findShard(titleId, locator.findLocalityKey(peer)) == shardId;
  }

  private void updateIndexes(int member, long nowMs) {
    swarms.updateIndexes(member, nowMs);
    if (records.isCacheOnly(member) && !wakes.isNeeded(member, nowMs)) {
      dormant.updatePeer(member);
    }
  }

  /** Returns whether the peer has given up an order. */
  private boolean recordCopier(int peer, boolean isCopier) {
    playbacks.setCopier(peer, isCopier);
    boolean hasOrderEnded = !isCopier && copyOrders.get(peer) != null;
    if (hasOrderEnded) {
      copyOrders.set(peer, null);
    }
    return hasOrderEnded;
  }

  /** Repeats the peer's order until it starts, since a reply may be lost. */
  private @Nullable RetentionValue takeCopyOrder(int peer, long nowMs) {
    RetentionValue order = copyOrders.get(peer);
    if (order == null && !isSuspended && copyBudget.canOrder() && isCountable(peer)) {
      boolean isOpen = records.getReachability(peer) == Reachability.OPEN;
      order =
          copies.findOrder(peer, counted.getIspId(peer), isOpen, copyBudget.getThreshold(), nowMs);
      if (order != null) {
        copyOrders.set(peer, order);
        copyBudget.recordOrder();
        playbacks.setFetchedPiece(peer, 0);
        countViewer(peer, nowMs);
      }
    }
    return order;
  }

  /** Returns whether most viewers of its kind can reach the peer, if only through a relay. */
  private boolean isCountable(int peer) {
    Reachability viewerClass =
        relays.canDial(peer) ? Reachability.OPEN : Reachability.INDEPENDENT_MAPPING;
    Reachability peerClass = records.getReachability(peer);
    return peerClass == Reachability.WEBRTC || viewerClass.canFetchFrom(peerClass);
  }

  private void countViewer(int viewer, long nowMs) {
    rows.set(
        viewer,
        COUNT_DUE_MS,
        nowMs + (nowMs < warmUpEndMs ? WARM_UP_COUNT_INTERVAL_MS : COUNT_INTERVAL_MS));
    int ispId = locator.findIspId(viewer);
    Reachability reachability = records.getReachability(viewer);
    int titleId = playbacks.getFetchedTitleId(viewer);
    int fetchCount = rows.get(viewer, FETCH_COUNT);
    if (fetchCount > 0 && titleId != Members.NO_TITLE) {
      counts.addFetches(titleId, ispId, reachability.needsOpenSource(), fetchCount, nowMs);
      if (rows.get(viewer, IS_MULTI_SLOT)) {
        counts.addMultiSlotFetches(titleId, fetchCount, nowMs);
      }
    }
    rows.set(viewer, FETCH_COUNT, 0);
    int rangeCount = isCountable(viewer) ? holdings.getRangeCount(viewer) : 0;
    if (copyBudget.isEnabled() && rangeCount > 0) {
      long range = holdings.getRange(viewer, Math.floorMod(nowMs, rangeCount));
      copies.addCandidate(ispId, PieceRanges.getTitleId(range));
    }
    collectCountableRanges(viewer, rangeCount);
    counted.replaceCopies(
        viewer, countableRanges, rangeCount > 0, ispId, reachability == Reachability.OPEN);
    if (!rows.get(viewer, IS_EXPIRY_SCHEDULED)
        && (!countableRanges.isEmpty() || holdings.getRangeCount(viewer) > 0)) {
      rows.set(viewer, IS_EXPIRY_SCHEDULED, true);
      expiries.schedule(viewer, findExpiryMs(viewer));
    }
  }

  /** Collects the peer's first {@code rangeCount} ranges, and the rest of its copy order. */
  private void collectCountableRanges(int peer, int rangeCount) {
    countableRanges.clear();
    for (int i = 0; i < rangeCount; i++) {
      countableRanges.addLong(holdings.getRange(peer, i));
    }
    RetentionValue order = copyOrders.get(peer);
    if (order != null) {
      int missingPiece =
          Math.max(
              holdings.findEndPiece(peer, order.titleId(), order.startPiece()),
              playbacks.getFetchedPiece(peer));
      if (missingPiece < order.endPiece()) {
        countableRanges.addLong(
            PieceRanges.packRange(order.titleId(), missingPiece, order.endPiece()));
      }
    }
  }

  /** A dormant peer's ends before its holdings do, so that its record never outlives them. */
  private long findExpiryMs(int peer) {
    return sessions.getLastExchangeMs(peer)
        + (records.isCacheOnly(peer)
            ? Timing.HOLDINGS_RETENTION_MS - Timing.STAMP_VALIDITY_MS
            : SILENCE_TIMEOUT_MS);
  }

  private void forgetIfSilent(int peer, long nowMs) {
    if (nowMs < findExpiryMs(peer)) {
      expiries.schedule(peer, findExpiryMs(peer));
      return;
    }
    rows.set(peer, IS_EXPIRY_SCHEDULED, false);
    forgetPeer(peer);
  }
}
