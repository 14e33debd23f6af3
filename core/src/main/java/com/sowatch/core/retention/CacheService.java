package com.sowatch.core.retention;

import com.sowatch.core.ShardCapacity;
import com.sowatch.core.ShardPolicy;
import com.sowatch.core.index.DormantIndex;
import com.sowatch.core.index.Locator;
import com.sowatch.core.index.SwarmRegistry;
import com.sowatch.core.lease.Lease;
import com.sowatch.core.lease.LeaseLedger;
import com.sowatch.core.member.ExpiryWheel;
import com.sowatch.core.member.Member;
import com.sowatch.core.member.MemberRegistry;
import com.sowatch.core.member.PieceRanges;
import com.sowatch.core.ranking.Ranker;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.core.table.RecordWriter;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.CacheAdvice;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Offer;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.RetentionValue;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.Usage;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells peers what to keep, and puts their cached titles to use. A peer that only caches a shard's
 * titles is dormant there: it has no budget, is in no list, and returns once in minutes unless it
 * is woken. All of this is advice, on which no guarantee depends. See journal/retention.md and
 * journal/dormant-peers.md.
 */
public final class CacheService {
  /** Counting a viewer misses the cache several times, so most exchanges skip it. */
  private static final int CENSUS_INTERVAL_MS = 30_000;

  /** A new leader has counted too few copies and fetches until then. */
  private static final int WARM_UP_MS = 2 * CENSUS_INTERVAL_MS;

  /** Bounds what one viewer can add to a title's demand between two counts. */
  private static final int MAX_FETCH_COUNT = 256;

  /** The same for what one report of a lease adds to the budget for copies. */
  private static final int MAX_DELIVERED_KIBIBYTES = 65_536;

  private static final int MAX_EXPIRIES_PER_TICK = 2_000;

  private final Locator locator;
  private final MemberRegistry members;
  private final SwarmRegistry swarms;
  private final Census census;
  private final RetentionAdvisor advisor;
  private final DormantIndex dormant;
  private final DormantRecords records;
  private final WakePlanner wakes;
  private final ExpiryWheel<Member> expiries;
  private final CopyBudget copyBudget;
  private final CopyPlanner copies;
  private final long warmUpEndMs;

  public CacheService(
      int shardId,
      ShardTable table,
      RecordWriter writer,
      MemberRegistry members,
      SwarmRegistry swarms,
      Locator locator,
      Ranker ranker,
      long nowMs) {
    this.locator = locator;
    this.members = members;
    this.swarms = swarms;
    census = new Census(nowMs);
    advisor = new RetentionAdvisor(census);
    dormant = new DormantIndex(locator, ranker::isWorthWaking, swarms::isDisabled);
    records = new DormantRecords(table, writer, members);
    wakes = new WakePlanner(shardId, locator, ranker, dormant);
    expiries = new ExpiryWheel<>(nowMs);
    copyBudget = new CopyBudget(nowMs);
    copies = new CopyPlanner(census);
    warmUpEndMs = nowMs + WARM_UP_MS;
  }

  /** Also indexes the peers again that {@code policy} disables or enables. */
  public void setPolicy(ShardPolicy policy, long nowMs) {
    copyBudget.setPercent(policy.copyBudgetPercent());
    ShardPolicy previous = swarms.replacePolicy(policy);
    Set<String> ispNames = policy.serverOnlyIsps();
    // Peers that are not dormant leave with their heartbeats, so a new leader needs no pass.
    if (!ispNames.containsAll(previous.serverOnlyIsps())
        || (dormant.getIndexCount() > 0 && !ispNames.equals(previous.serverOnlyIsps()))) {
      members.forEachMember(member -> updateIndexes(member, nowMs));
    }
    Stream.concat(previous.excludedSourceIds().stream(), policy.excludedSourceIds().stream())
        .filter(id -> previous.excludesSource(id) != policy.excludesSource(id))
        .map(members::findMember)
        .filter(Objects::nonNull)
        .forEach(member -> updateIndexes(member, nowMs));
  }

  private void updateIndexes(Member member, long nowMs) {
    swarms.updateIndexes(member, nowMs);
    if (member.cache.wakeShardId != CacheState.NO_SHARD && !isNeeded(member, nowMs)) {
      dormant.updatePeer(member);
    }
  }

  /** {@code freeBytes} is what the shard's state may still grow by. */
  public void setCapacity(ShardCapacity capacity, long freeBytes) {
    census.setMaxByteCount(
        Math.min(capacity.getMaxCensusBytes(), census.getByteCount() + freeBytes));
    dormant.setCapacity(capacity, freeBytes);
  }

  /** Returns about what the census and the dormant peers' titles take of the heap. */
  public long estimateBytes() {
    return census.getByteCount()
        + (long) dormant.getIndexCount() * ShardCapacity.INDEXED_TITLE_BYTES;
  }

  /** Call before the leases that {@code usage} omits are released. */
  public void recordDeliveries(Member viewer, Usage usage) {
    if (copyBudget.isEnabled()) {
      for (Lease lease : viewer.account.leases) {
        copyBudget.recordDelivery(
            lease.isOnRelay()
                ? 0
                : Math.min(
                    LeaseLedger.findDeliveredKibibytes(usage, lease), MAX_DELIVERED_KIBIBYTES),
            viewer.cache.isCopier);
      }
    }
  }

  /** Returns whether a copier's demand may be answered. */
  public boolean isCopyAllowed() {
    return copyBudget.canContinue();
  }

  /** Call for each exchange, once its holdings are stored. */
  public void recordExchange(Member viewer, Exchange exchange, long nowMs) {
    if (viewer.isServer) {
      return;
    }
    CacheState state = viewer.cache;
    Offer offer = exchange.offer();
    Demand demand = exchange.demand();
    int wakeShardId =
        offer == null || demand != null || exchange.wakeShardId() == null
            ? CacheState.NO_SHARD
            : exchange.wakeShardId();
    boolean isCacheOnly =
        wakeShardId != CacheState.NO_SHARD || state.wakeShardId != CacheState.NO_SHARD;
    if (isCacheOnly) {
      WakePlanner.recordAnswer(state, nowMs);
    }
    records.updateRecord(
        viewer,
        viewer.record.ranges.length == 0 ? CacheState.NO_SHARD : wakeShardId,
        viewer.path.reachability);
    boolean hasOrderEnded = recordCopier(state, exchange);
    state.fetchCount += exchange.usage().pieceCount();
    if (nowMs >= state.censusDueMs
        || hasOrderEnded
        || (isCacheOnly && !isNeeded(viewer, nowMs))
        || (demand != null && !state.isCopier && demand.titleId() != state.fetchedTitleId)
        || (viewer.record.ranges.length == 0 && state.countedRanges.length > 0)) {
      countViewer(viewer, nowMs);
    }
    if (demand != null) {
      state.fetchedTitleId = state.isCopier ? -1 : demand.titleId();
      state.fetchedPiece = demand.firstPiece();
    }
    if (isCacheOnly) {
      dormant.removePeer(viewer);
      if (state.wakeShardId != CacheState.NO_SHARD) {
        state.fetchedTitleId = -1;
        if (!isNeeded(viewer, nowMs)) {
          dormant.addPeer(viewer);
        }
      }
    }
  }

  /** Call after the ranker has answered {@code demand}. */
  public void planWake(Member viewer, Demand demand, long nowMs) {
    wakes.planWake(viewer, demand, nowMs);
  }

  public List<WakeRequest> takeWakeRequests() {
    return wakes.takeRequests();
  }

  /** The peer's next acknowledgement passes the request on. */
  public void forwardWake(WakeRequest request) {
    Member peer = members.findMember(request.peerId());
    if (peer != null) {
      peer.cache.wakingShardId = request.wakingShardId();
    }
  }

  /** Returns the demand weight for a peer that offers only cached titles: 0 makes it dormant. */
  public static int adjustDemandWeight(Member peer, int weight, long nowMs) {
    CacheState state = peer.cache;
    if (state.wakeShardId == CacheState.NO_SHARD) {
      return weight;
    }
    if (peer.account.leaseCount > 0) {
      state.neededUntilMs = Member.NEVER;
      return weight;
    }
    return nowMs < state.neededUntilMs ? state.neededWeight : 0;
  }

  /** {@code hasRoom} is whether the reply can take values. */
  public @Nullable CacheAdvice takeAdvice(
      Member peer, Exchange exchange, RoutingTable routing, boolean hasRoom, long nowMs) {
    if (peer.isServer || exchange.offer() == null) {
      return null;
    }
    CacheState state = peer.cache;
    if (state.isCopier && exchange.demand() == null && nowMs >= warmUpEndMs) {
      RetentionValue order = takeCopyOrder(peer, nowMs);
      if (order != null) {
        return new CacheAdvice(null, List.of(), order);
      }
    }
    List<RetentionValue> values = List.of();
    if (hasRoom && nowMs >= Math.max(state.valuesDueMs, warmUpEndMs)) {
      countViewer(peer, nowMs);
      values = advisor.takeValues(peer, routing, nowMs);
    }
    int wakingShardId = state.wakingShardId;
    state.wakingShardId = CacheState.NO_SHARD;
    if (wakingShardId != CacheState.NO_SHARD) {
      return new CacheAdvice(wakingShardId, values, null);
    }
    return values.isEmpty() ? null : new CacheAdvice(null, values, null);
  }

  /** Call at least every 100 ms. */
  public void tick(long nowMs) {
    records.loadInheritedPeers(peer -> {
      countViewer(peer, nowMs);
      dormant.addPeer(peer);
    });
    expiries.visitDueItems(nowMs, MAX_EXPIRIES_PER_TICK, peer -> forgetIfSilent(peer, nowMs));
    copyBudget.tick(nowMs);
    census.sweepTitles(nowMs);
    wakes.restoreSilentPeers(nowMs);
  }

  /** Returns whether the peer has given up an order. */
  private static boolean recordCopier(CacheState state, Exchange exchange) {
    state.isCopier = exchange.isCopier();
    boolean hasOrderEnded = !state.isCopier && state.copyOrder != null;
    state.copyOrder = state.isCopier ? state.copyOrder : null;
    return hasOrderEnded;
  }

  /** Repeats the peer's order until it starts, since a reply may be lost. */
  private @Nullable RetentionValue takeCopyOrder(Member peer, long nowMs) {
    CacheState state = peer.cache;
    if (state.copyOrder == null && copyBudget.canOrder() && isCountable(state)) {
      state.copyOrder = copies.findOrder(peer, copyBudget.getThreshold(), nowMs);
      if (state.copyOrder != null) {
        copyBudget.recordOrder();
        state.fetchedPiece = 0;
        countViewer(peer, nowMs);
      }
    }
    return state.copyOrder;
  }

  /** Returns whether most viewers can reach the peer. */
  private static boolean isCountable(CacheState state) {
    return Reachability.INDEPENDENT_MAPPING.canFetchFrom(state.reachability);
  }

  private static boolean isNeeded(Member peer, long nowMs) {
    return peer.account.leaseCount > 0 || nowMs < peer.cache.neededUntilMs;
  }

  private void countViewer(Member viewer, long nowMs) {
    CacheState state = viewer.cache;
    state.censusDueMs = nowMs + CENSUS_INTERVAL_MS;
    String ispName = locator.findIspName(viewer);
    Reachability reachability = state.reachability;
    if (state.fetchCount > 0 && state.fetchedTitleId >= 0) {
      census.addFetches(
          state.fetchedTitleId,
          ispName,
          reachability.needsOpenSource(),
          Math.min(state.fetchCount, MAX_FETCH_COUNT),
          nowMs);
    }
    state.fetchCount = 0;
    long[] ranges = isCountable(state) ? viewer.record.ranges : CacheState.NO_RANGES;
    if (copyBudget.isEnabled() && ranges.length > 0) {
      int index = Math.floorMod(nowMs, ranges.length);
      copies.addCandidate(ispName, PieceRanges.getTitleId(ranges[index]));
    }
    boolean hasCountableHoldings = ranges.length > 0;
    RetentionValue order = state.copyOrder;
    int missingPiece =
        order == null
            ? 0
            : Math.max(
                viewer.findEndPiece(order.titleId(), order.startPiece()), state.fetchedPiece);
    if (order != null && missingPiece < order.endPiece()) {
      ranges = Arrays.copyOf(ranges, ranges.length + 1);
      ranges[ranges.length - 1] =
          PieceRanges.packRange(order.titleId(), missingPiece, order.endPiece());
    }
    census.replaceCopies(state, ranges, ispName, reachability == Reachability.OPEN);
    state.areHoldingsCounted = hasCountableHoldings && state.countedRanges.length > 0;
    if (!state.isExpiryScheduled && (ranges.length > 0 || viewer.record.ranges.length > 0)) {
      state.isExpiryScheduled = true;
      expiries.schedule(viewer, findExpiryMs(viewer));
    }
  }

  /** A dormant peer's ends before its holdings do, so that its record never outlives them. */
  private long findExpiryMs(Member peer) {
    return members.getLastExchangeMs(peer)
        + (peer.cache.wakeShardId == CacheState.NO_SHARD
            ? 2 * CENSUS_INTERVAL_MS
            : Timing.HOLDINGS_RETENTION_MS - Timing.STAMP_VALIDITY_MS);
  }

  private void forgetIfSilent(Member peer, long nowMs) {
    if (nowMs < findExpiryMs(peer)) {
      expiries.schedule(peer, findExpiryMs(peer));
      return;
    }
    peer.cache.isExpiryScheduled = false;
    forgetPeer(peer);
  }

  /** Removes {@code peer} from the census and from the dormant peers. */
  public void forgetPeer(Member peer) {
    peer.cache.copyOrder = null;
    peer.cache.areHoldingsCounted = false;
    census.replaceCopies(peer.cache, CacheState.NO_RANGES, "", false);
    dormant.removePeer(peer);
    records.deleteRecord(peer);
  }
}
