package com.sowatch.core.index;

import com.sowatch.core.ShardPolicy;
import com.sowatch.core.flat.FlagColumn;
import com.sowatch.core.flat.IntColumn;
import com.sowatch.core.flat.ListColumn;
import com.sowatch.core.flat.RowLayout;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.lease.Availability;
import com.sowatch.core.lease.Claims;
import com.sowatch.core.lease.SlotAccounts;
import com.sowatch.core.member.Holdings;
import com.sowatch.core.member.LargeRecordLimiter;
import com.sowatch.core.member.MemberLayout;
import com.sowatch.core.member.Members;
import com.sowatch.core.member.PieceRanges;
import com.sowatch.core.member.Supplies;
import com.sowatch.core.reachability.Paths;
import com.sowatch.core.routing.ShardLoad;
import com.sowatch.core.state.MemberTables;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Reachability;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.IntConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** The shard's swarms, the peers' entries in their tries, and the load that they cause. */
@SuppressWarnings("EnumOrdinal") // Ordinals are kept in flat columns, and never logged.
public final class SwarmRegistry {
  private static final int REPORTED_TITLE_COUNT = 16;
  private static final int IDLE_RETENTION_MS = 30_000;

  private static final RowLayout.Segment SEGMENT = MemberLayout.SWARM_REGISTRY;
  private static final ListColumn POSITIONS = SEGMENT.addList(MemberLayout.RANGE_COUNT_BITS);
  private static final FlagColumn IS_INDEXED = SEGMENT.addFlag();

  // How the peer is indexed.
  private static final FlagColumn IS_BUSY = SEGMENT.addFlag();
  private static final IntColumn CLASS = SEGMENT.addInt(3);
  private static final IntColumn LOCATIONS_VERSION = SEGMENT.addInt(Locator.VERSION_BITS);
  private static final IntColumn FREE_WINDOW = SEGMENT.addInt(FreeWindow.BIT_COUNT);

  /** Whether some of its ranges found no room. */
  private static final FlagColumn IS_INCOMPLETE = SEGMENT.addFlag();

  private final Rows rows;
  private final Members members;
  private final Holdings holdings;
  private final Supplies supplies;
  private final Paths paths;
  private final SlotAccounts slots;
  private final Claims claims;
  private final Availability availability;
  private final Locator locator;
  private final HolderIndex holders;
  private final RelayIndex relayIndex;
  private final IntArrayList indexedPeers = new IntArrayList();
  private final Int2ObjectHashMap<Swarm> swarms = new Int2ObjectHashMap<>();
  private final LargeRecordLimiter largeRecords;
  private long maxSwarmCount = Long.MAX_VALUE;
  private ShardPolicy policy = ShardPolicy.DEFAULT;
  private ServerOnlyIsps serverOnlyIsps = new ServerOnlyIsps(policy.serverOnlyIsps());
  private long loadWindowStartMs;

  public SwarmRegistry(MemberTables tables, Locator locator, long nowMs) {
    rows = tables.rows;
    members = tables.members;
    holdings = tables.holdings;
    supplies = tables.supplies;
    paths = tables.paths;
    slots = tables.slots;
    claims = tables.claims;
    availability = tables.availability;
    this.locator = locator;
    holders = new HolderIndex(rows, POSITIONS, locator);
    relayIndex = new RelayIndex(tables, locator);
    largeRecords = new LargeRecordLimiter(rows);
    loadWindowStartMs = nowMs;
  }

  /** Returns the forest of the roots that {@link Swarm#findHolders} returns. */
  public HolderIndex getHolders() {
    return holders;
  }

  public RelayIndex getRelayIndex() {
    return relayIndex;
  }

  /** Beyond {@code count} swarms, only a demand adds one, which takes an access pass. */
  public void setMaxSwarmCount(long count) {
    maxSwarmCount = count;
  }

  /** Returns the previous policy. The caller indexes the affected peers again. */
  public ShardPolicy replacePolicy(ShardPolicy newPolicy) {
    ShardPolicy previous = policy;
    policy = newPolicy;
    serverOnlyIsps = new ServerOnlyIsps(policy.serverOnlyIsps());
    return previous;
  }

  public boolean isInCohort(int viewer) {
    return policy.peers().isInCohort(members.getPeerId(viewer));
  }

  public boolean isServerOnly(int peer) {
    return (policy.peers().computeAllowedPercent() < 100 && !isAllowedByRollout(peer))
        || (!serverOnlyIsps.isEmpty()
            && serverOnlyIsps.containsGroup(locator.getTopology(), locator.locateMember(peer)));
  }

  /** A transient member has no peer id, so it stands for a viewer in the cohort. */
  private boolean isAllowedByRollout(int peer) {
    return members.isTransient(peer)
        ? policy.peers().computeAllowedPercent() > 0
        : policy.peers().allowsViewer(members.getPeerId(peer));
  }

  /** Returns whether {@code viewer} may fetch that title from no peer. */
  public boolean isServerOnly(int viewer, int titleId) {
    return isServerOnly(viewer) || !policy.peers().allowsTitle(titleId);
  }

  /** Such peers stay out of the indexes, where they would exhaust a search. */
  public boolean isDisabled(int peer) {
    return isServerOnly(peer) || policy.excludesSource(members.getPeerId(peer));
  }

  public Swarm getSwarm(int titleId) {
    return swarms.computeIfAbsent(titleId, Swarm::new);
  }

  /** Counts a refused join toward the title's load, unless the shard has no room for its swarm. */
  public void recordRefusedJoin(int titleId, long localityKey, int retryMs, long nowMs) {
    if (swarms.size() < maxSwarmCount || swarms.containsKey(titleId)) {
      getSwarm(titleId).recordRefusedJoin(localityKey, retryMs, nowMs);
    }
  }

  public @Nullable Swarm findSwarm(int titleId) {
    return swarms.get(titleId);
  }

  public int getSwarmCount() {
    return swarms.size();
  }

  /** Returns whether the peer is among the claimable holders, instead of the free ones. */
  public boolean isIndexedAsBusy(int peer) {
    return rows.get(peer, IS_BUSY);
  }

  /**
   * Keeps a peer in the indexes exactly while it has a free cell or a claimable slot. After a
   * change of locations, each peer moves to its new key here, which spreads the work over one
   * heartbeat.
   */
  public void updateIndexes(int source, long nowMs) {
    if (members.isServer(source)
        || !paths.getReachability(source).canUpload()
        || !availability.isListable(source, nowMs)
        || isDisabled(source)) {
      removeFromIndexes(source);
      return;
    }
    boolean isBusy = !availability.hasFreeSlot(source);
    if (isBusy && !claims.isClaimable(source, nowMs) && !availability.hasFreeRun(source, 1)) {
      removeFromIndexes(source);
      return;
    }
    if (isBusy != isIndexedAsBusy(source) || isKeyOutdated(source)) {
      removeFromIndexes(source);
    }
    relayIndex.updatePeer(source, !isBusy, nowMs);
    int window =
        isBusy
            ? FreeWindow.measureWindow(
                slots.findFreeCells(source), supplies.getSlotKilobitsPerSecond(source))
            : 0;
    boolean isIndexed = rows.get(source, IS_INDEXED);
    if ((isIndexed && window == rows.get(source, FREE_WINDOW))
        || !largeRecords.tryChargeRanges(holdings.getRangeCount(source), false, nowMs)) {
      return;
    }
    rows.set(source, FREE_WINDOW, window);
    if (isIndexed) {
      holders.updateWindow(source, window);
    } else {
      addToIndexes(source, isBusy, window);
      if (!isBusy || claims.isClaimable(source, nowMs)) {
        indexedPeers.addInt(source);
      }
    }
  }

  /**
   * Visits the peers that have become free or claimable since the previous call, and are still
   * indexed. Those that the visitor causes to be indexed wait for the next call.
   */
  public void visitIndexedPeers(IntConsumer visitor) {
    int count = indexedPeers.size();
    for (int i = 0; i < count; i++) {
      if (rows.get(indexedPeers.getInt(i), IS_INDEXED)) {
        visitor.accept(indexedPeers.getInt(i));
      }
    }
    for (int i = count; i < indexedPeers.size(); i++) {
      indexedPeers.setInt(i - count, indexedPeers.getInt(i));
    }
    for (int i = 0; i < count; i++) {
      indexedPeers.popInt();
    }
  }

  public void removeFromIndexes(int source) {
    relayIndex.removePeer(source);
    if (rows.get(source, IS_INDEXED)) {
      rows.set(source, IS_INDEXED, false);
      holders.removeHolder(source, _ -> {});
    }
  }

  /** Call before {@code update} is stored. A peer whose number of ranges changes is removed. */
  public void updateIndexedRanges(int peer, HoldingsUpdate update) {
    if (update.baseSequence() == 0) {
      removeFromIndexes(peer);
    }
    for (int i = 0; i < update.holdings().size() && rows.get(peer, IS_INDEXED); i++) {
      Holding holding = update.holdings().get(i);
      RangeSet pieces = holding.items();
      if (pieces.getRangeCount() != holdings.countRanges(peer, holding.scope())) {
        removeFromIndexes(peer);
        return;
      }
      int firstIndex = holdings.findFirstIndex(peer, holding.scope());
      for (int range = 0; range < pieces.getRangeCount(); range++) {
        holders.updateRange(peer, firstIndex + range, pieces.getStart(range), pieces.getEnd(range));
      }
    }
  }

  /** Brings the peer's positions in the tries into the cache. */
  public long touchPositions(int peer) {
    return holders.touchPositions(peer);
  }

  /** Brings the leaf entry into the cache that the peer's next heartbeat probably changes. */
  public long touchEntry(int peer) {
    return holders.touchSpan(peer);
  }

  /**
   * Returns what one more slot of {@code peer} would gain for the viewers that recently lacked one.
   */
  public int findDemandWeight(int peer, long nowMs) {
    if (supplies.hasShortfall(peer, nowMs)) {
      return Shortages.SHORTFALL_WEIGHT;
    }
    int weight = Shortages.IDLE_WEIGHT;
    for (int i = 0; i < holdings.getRangeCount(peer); i++) {
      long range = holdings.getRange(peer, i);
      Shortages shortages = findShortages(range);
      if (shortages != null) {
        weight = Math.max(weight, shortages.findWeight(locator.findIspId(peer), range, nowMs));
      }
    }
    return weight;
  }

  /** Returns whether a viewer has recently found no peer for a piece that {@code peer} holds. */
  public boolean isContended(int peer, long nowMs) {
    for (int i = 0; i < holdings.getRangeCount(peer); i++) {
      long range = holdings.getRange(peer, i);
      Shortages shortages = findShortages(range);
      if (shortages != null && shortages.containsServerShortage(range, nowMs)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the load since the previous call, and drops unused swarms. */
  public ShardLoad takeLoad(int shardId, Set<Integer> splitTitleIds, long nowMs) {
    double windowMs = (double) Math.max(1, nowMs - loadWindowStartMs);
    loadWindowStartMs = nowMs;
    PriorityQueue<Swarm> busiest =
        new PriorityQueue<>(Comparator.comparingInt(Swarm::getExchangeCount));
    List<Swarm> reported = new ArrayList<>();
    long viewingMs = 0;
    long joinCount = 0;
    for (Swarm swarm : swarms.values()) {
      viewingMs += swarm.getViewingMs();
      joinCount += swarm.getJoinCount();
      if (swarm.getExchangeCount() > 0) {
        (splitTitleIds.contains(swarm.titleId) ? reported : busiest).add(swarm);
        if (busiest.size() > REPORTED_TITLE_COUNT) {
          busiest.remove();
        }
      }
    }
    reported.addAll(busiest);
    List<ShardLoad.TitleLoad> titles =
        reported.stream()
            .map(swarm -> swarm.createLoad(splitTitleIds.contains(swarm.titleId), windowMs))
            .toList();
    for (Iterator<Swarm> iterator = swarms.values().iterator(); iterator.hasNext(); ) {
      Swarm swarm = iterator.next();
      swarm.resetLoad();
      if (swarm.tryRetire(holders, nowMs - IDLE_RETENTION_MS)) {
        iterator.remove();
      }
    }
    return new ShardLoad(
        shardId, (int) (viewingMs / windowMs), joinCount * 1_000.0 / windowMs, titles);
  }

  /** An incomplete peer is indexed again, since its titles may have viewers by now. */
  private boolean isKeyOutdated(int peer) {
    return rows.get(peer, IS_INCOMPLETE)
        || rows.get(peer, LOCATIONS_VERSION) != locator.getLocationsVersion()
        || rows.get(peer, CLASS) != paths.getReachability(peer).ordinal();
  }

  private void addToIndexes(int peer, boolean isBusy, int window) {
    Reachability reachability = paths.getReachability(peer);
    rows.set(peer, IS_INDEXED, true);
    rows.set(peer, IS_BUSY, isBusy);
    rows.set(peer, IS_INCOMPLETE, false);
    rows.set(peer, CLASS, reachability.ordinal());
    rows.set(peer, LOCATIONS_VERSION, locator.getLocationsVersion());
    holders.addHolder(peer, holdings.getRangeCount(peer));
    for (int i = 0; i < holdings.getRangeCount(peer); i++) {
      long range = holdings.getRange(peer, i);
      int titleId = PieceRanges.getTitleId(range);
      if (swarms.size() >= maxSwarmCount && !swarms.containsKey(titleId)) {
        rows.set(peer, IS_INCOMPLETE, true);
        continue;
      }
      int root =
          getSwarm(titleId).getOrAddHolders(holders, members.getFamily(peer), reachability, isBusy);
      holders.addRange(root, peer, i, range, window);
    }
  }

  private @Nullable Shortages findShortages(long range) {
    Swarm swarm = swarms.get(PieceRanges.getTitleId(range));
    return swarm == null ? null : swarm.findShortages();
  }
}
