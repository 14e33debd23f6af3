package com.sowatch.core.index;

import com.sowatch.core.ShardPolicy;
import com.sowatch.core.member.LargeRecordLimiter;
import com.sowatch.core.member.Member;
import com.sowatch.core.member.PieceRanges;
import com.sowatch.core.routing.ShardLoad;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Reachability;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The shard's swarms, the peers' entries in their indexes, and the load that they cause. */
public final class SwarmRegistry {
  private static final int REPORTED_TITLE_COUNT = 8;
  private static final int IDLE_RETENTION_MS = 30_000;

  public final RelayIndex relays = new RelayIndex();

  private final Locator locator;
  private final Int2ObjectHashMap<Swarm> swarms = new Int2ObjectHashMap<>();
  private final LargeRecordLimiter largeRecords = new LargeRecordLimiter();
  private long maxSwarmCount = Long.MAX_VALUE;
  private ShardPolicy policy = ShardPolicy.DEFAULT;
  private ServerOnlyIsps serverOnlyIsps = new ServerOnlyIsps(policy.serverOnlyIsps());
  private long loadWindowStartMs;
  private List<Member> indexedPeers = new ArrayList<>();

  public SwarmRegistry(Locator locator, long nowMs) {
    this.locator = locator;
    loadWindowStartMs = nowMs;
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

  public boolean isServerOnly(Member peer) {
    return !serverOnlyIsps.isEmpty()
        && serverOnlyIsps.containsGroup(locator.getTopology(), locator.locateMember(peer));
  }

  /** Such peers stay out of the indexes, where they would exhaust a search. */
  public boolean isDisabled(Member peer) {
    return isServerOnly(peer) || policy.excludesSource(peer.peerId);
  }

  public Swarm getSwarm(int titleId) {
    return swarms.computeIfAbsent(titleId, Swarm::new);
  }

  public @Nullable Swarm findSwarm(int titleId) {
    return swarms.get(titleId);
  }

  public int getSwarmCount() {
    return swarms.size();
  }

  /**
   * Keeps a peer in the indexes exactly while it has a free cell or a claimable slot. After a
   * change of locations, each peer moves to its new key here, which spreads the work over one
   * heartbeat.
   */
  public void updateIndexes(Member source, long nowMs) {
    boolean isBusy = !source.hasFreeSlot();
    boolean isIndexed =
        !source.isServer
            && source.path.reachability != Reachability.UDP_BLOCKED
            && source.isListable(nowMs)
            && (!isBusy || source.isClaimable(nowMs) || source.hasFreeRun(1))
            && !isDisabled(source);
    if (isIndexed) {
      locator.locateMember(source);
    }
    if (!isIndexed
        || isBusy != source.index.isIndexedAsClaimable
        || source.index.isIndexKeyOutdated) {
      removeFromIndexes(source);
    }
    relays.updatePeer(source, isIndexed && !isBusy, nowMs);
    updateFreeWindow(source, isIndexed && isBusy ? FreeWindow.measureWindow(source) : 0, nowMs);
    if (isIndexed
        && source.index.indexEntries == null
        && largeRecords.tryChargeRanges(source.record.ranges.length, false, nowMs)) {
      source.index.isIndexedAsClaimable = isBusy;
      source.index.isIndexKeyOutdated = false;
      HolderIndex.Entry[] entries = new HolderIndex.Entry[source.record.ranges.length];
      for (int i = 0; i < entries.length; i++) {
        long range = source.record.ranges[i];
        if (swarms.size() >= maxSwarmCount && !swarms.containsKey(PieceRanges.getTitleId(range))) {
          // The next call tries again, since the title may have a viewer by then.
          source.index.isIndexKeyOutdated = true;
          continue;
        }
        entries[i] =
            getSwarm(PieceRanges.getTitleId(range))
                .getHolders(source.family, source.path.reachability, isBusy)
                .addRange(source, PieceRanges.getStart(range), PieceRanges.getEnd(range));
      }
      source.index.indexEntries = entries;
      if (!isBusy || source.isClaimable(nowMs)) {
        indexedPeers.add(source);
      }
    }
  }

  /** Returns the peers that have become free or claimable since the previous call. */
  public List<Member> takeIndexedPeers() {
    if (indexedPeers.isEmpty()) {
      return List.of();
    }
    List<Member> taken = indexedPeers;
    indexedPeers = new ArrayList<>();
    return taken;
  }

  private void updateFreeWindow(Member peer, int window, long nowMs) {
    HolderIndex.Entry[] entries = peer.index.indexEntries;
    if (entries == null) {
      peer.index.freeWindow = window;
    } else if (window != peer.index.freeWindow
        && largeRecords.tryChargeRanges(entries.length, false, nowMs)) {
      peer.index.freeWindow = window;
      for (HolderIndex.Entry entry : entries) {
        HolderIndex.updateWindow(entry, window);
      }
    }
  }

  public void removeFromIndexes(Member source) {
    RelayIndex.removePeer(source);
    if (source.index.indexEntries != null) {
      for (HolderIndex.Entry entry : source.index.indexEntries) {
        HolderIndex.removeRange(entry);
      }
      source.index.indexEntries = null;
    }
  }

  /** Moves the entries of a holding that has kept its range count. */
  public static void updateIndexedRanges(Member peer, Holding holding) {
    if (peer.index.indexEntries != null) {
      RangeSet pieces = holding.items();
      int firstIndex = PieceRanges.findFirstIndex(peer.record.ranges, holding.scope());
      for (int i = 0; i < pieces.getRangeCount(); i++) {
        HolderIndex.updateRange(
            peer.index.indexEntries[firstIndex + i], pieces.getStart(i), pieces.getEnd(i));
      }
    }
  }

  /**
   * Returns what one more slot of {@code peer} would gain for the viewers that recently lacked one.
   */
  public int findDemandWeight(Member peer, long nowMs) {
    int weight = Shortages.IDLE_WEIGHT;
    for (long range : peer.record.ranges) {
      Swarm swarm = swarms.get(PieceRanges.getTitleId(range));
      if (swarm != null && swarm.shortages != null) {
        weight =
            Math.max(
                weight,
                swarm.shortages.findWeight(
                    locator.findIspName(peer),
                    PieceRanges.getStart(range),
                    PieceRanges.getEnd(range),
                    nowMs));
      }
    }
    return weight;
  }

  /** Returns whether a viewer has recently found no peer for a piece that {@code peer} holds. */
  public boolean isContended(Member peer, long nowMs) {
    for (long range : peer.record.ranges) {
      Swarm swarm = swarms.get(PieceRanges.getTitleId(range));
      if (swarm != null
          && swarm.shortages != null
          && swarm.shortages.containsServerShortage(
              PieceRanges.getStart(range), PieceRanges.getEnd(range), nowMs)) {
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
        new PriorityQueue<>(Comparator.comparingInt(swarm -> swarm.exchangeCount));
    List<Swarm> reported = new ArrayList<>();
    long viewingMs = 0;
    long joinCount = 0;
    for (Swarm swarm : swarms.values()) {
      viewingMs += swarm.viewingMs;
      joinCount += swarm.joinCount;
      if (swarm.exchangeCount > 0) {
        (splitTitleIds.contains(swarm.titleId) ? reported : busiest).add(swarm);
        if (busiest.size() > REPORTED_TITLE_COUNT) {
          busiest.remove();
        }
      }
    }
    reported.addAll(busiest);
    List<ShardLoad.TitleLoad> titles =
        reported.stream()
            .map(swarm ->
                new ShardLoad.TitleLoad(
                    swarm.titleId,
                    (int) (swarm.viewingMs / windowMs),
                    swarm.joinCount * 1_000.0 / windowMs,
                    swarm.getSampleKeys()))
            .toList();
    for (Iterator<Swarm> iterator = swarms.values().iterator(); iterator.hasNext(); ) {
      Swarm swarm = iterator.next();
      swarm.exchangeCount = 0;
      swarm.viewingMs = 0;
      swarm.joinCount = 0;
      if (swarm.lastDemandMs < nowMs - IDLE_RETENTION_MS && !swarm.hasHolders()) {
        iterator.remove();
      }
    }
    return new ShardLoad(
        shardId, (int) (viewingMs / windowMs), joinCount * 1_000.0 / windowMs, titles);
  }
}
