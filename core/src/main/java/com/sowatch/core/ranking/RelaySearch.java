package com.sowatch.core.ranking;

import com.sowatch.alto.CostScale;
import com.sowatch.core.index.HolderIndex;
import com.sowatch.core.index.Locator;
import com.sowatch.core.index.RelayIndex;
import com.sowatch.core.index.Swarm;
import com.sowatch.core.index.SwarmRegistry;
import com.sowatch.core.lease.RelayWindows;
import com.sowatch.core.member.Member;
import com.sowatch.core.reachability.PairRules;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.Relay;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds holders that the viewer of the {@link Ranker}'s request cannot connect to, and open peers
 * that can forward their bytes. A relay is in the ISP of one end, so it adds no crossing. The
 * search runs only when no near holder connects directly, and reads a bounded number of holders and
 * relays. See journal/relays.md.
 */
public final class RelaySearch {
  /** What a second slot, on a peer that other viewers depend on, adds to a source's score. */
  public static final float RELAY_PRICE = 0.4f;

  private static final int MAX_HOLDER_COUNT = 3;
  private static final int MAX_RELAY_COUNT = 12;

  /** Above the score of any relay in a suitable ISP. A finite limit bounds an index's search. */
  private static final float MAX_RELAY_SCORE = 2 * CostScale.MAX_SCORE;

  private final Ranker ranker;
  private final PairRules pairRules;
  private final Locator locator;
  private final SwarmRegistry swarms;
  private final HolderVisitor holders = new HolderVisitor();
  private final RelayVisitor relays = new RelayVisitor();
  private Member viewer = new Member(0, 0);
  private boolean isEnabled;
  private long nowMs;

  RelaySearch(Ranker ranker, PairRules pairRules, Locator locator, SwarmRegistry swarms) {
    this.ranker = ranker;
    this.pairRules = pairRules;
    this.locator = locator;
    this.swarms = swarms;
  }

  void beginRequest(Member newViewer, Demand demand, long newNowMs) {
    viewer = newViewer;
    nowMs = newNowMs;
    isEnabled =
        pairRules.canUseRelay(viewer)
            && !viewer.cache.isCopier
            && !demand.isUrgent()
            && demand.getMaxListSize() <= Relay.MAX_LIST_SIZE
            && !swarms.relays.isEmpty(viewer.family);
  }

  /** Finds nothing more for this request, whose list has no room for another relay. */
  public void disable() {
    isEnabled = false;
  }

  boolean isEnabled() {
    return isEnabled;
  }

  /** Returns whether {@code relay} may go on forwarding from {@code source} to the viewer. */
  boolean isRenewable(Member source, Member relay) {
    return pairRules.canUseRelay(viewer)
        && pairRules.canUseRelay(source)
        && relay.relay.slotCount > 0
        && relay.path.reachability == Reachability.OPEN
        && ranker.isAllowed(relay);
  }

  /** Returns a relay that shares the sought window with {@code source}, or null. */
  public @Nullable Member findRelay(Member source) {
    if (!isEnabled
        || source.isServer
        || !pairRules.canSendRelayNotice(source)
        || !ranker.isAllowed(source)) {
      return null;
    }
    Member relay = relays.search(viewer, source);
    return relay != null || locator.findIspName(source).equals(locator.findIspName(viewer))
        ? relay
        : relays.search(source, source);
  }

  /**
   * Returns whether the viewer's ISP has a relay with time for a piece, for a source yet unknown.
   */
  public boolean hasFreeRelay() {
    return isEnabled && relays.search(viewer, null) != null;
  }

  /** Returns whether the viewer could be given the dormant {@code peer} through a relay. */
  public boolean isWorthWaking(Member peer) {
    return pairRules.canUseRelay(peer)
        && peer.cache.reachability != Reachability.UDP_BLOCKED
        && ranker.isAllowedOnceAwake(peer);
  }

  /**
   * Offers the ranker the free holders that need a relay and have one.
   *
   * @param includesFailedPairs whether to search the classes that the viewer connects to as well
   */
  void searchHolders(Swarm swarm, Demand demand, boolean includesFailedPairs) {
    holders.holderCount = 0;
    Reachability viewerClass = viewer.path.getViewerClass(nowMs);
    for (Reachability sourceClass : Ranker.SOURCE_CLASSES) {
      HolderIndex index = swarm.findHolders(viewer.family, sourceClass, false);
      if (index != null && (includesFailedPairs || !pairRules.canPair(viewerClass, sourceClass))) {
        index.search(
            viewer.location.localityKey, demand.firstPiece(), demand.getEndPiece(), holders);
      }
    }
  }

  private final class HolderVisitor implements HolderIndex.Visitor {
    private int holderCount;

    @Override
    public float scoreRange(HolderIndex.Entry entry, int location, int endPiece) {
      return ranker.scoreGroup(locator.getGroup(location, entry))
          + ranker.scoreLead(endPiece)
          + RELAY_PRICE;
    }

    @Override
    public float getScoreLimit() {
      return holderCount < MAX_HOLDER_COUNT ? ranker.getScoreLimit() : 0;
    }

    @Override
    public boolean visitRange(HolderIndex.Entry entry, float score) {
      Member holder = entry.holder;
      WindowPlanner windows = ranker.getWindowPlanner();
      if (ranker.isFreeHolder(holder)
          && pairRules.canSendRelayNotice(holder)
          && !pairRules.canConnect(viewer, holder, nowMs)
          && windows.findWindow(holder) != null) {
        holderCount++;
        Member relay = findRelay(holder);
        if (relay != null) {
          windows.setRelay(relay);
          ranker.offerPeer(holder, score + Ranker.scoreLoad(holder) + windows.priceWindow(holder));
          windows.setRelay(null);
        }
      }
      return true;
    }
  }

  /**
   * Takes the nearest relay whose window is timely and complete, or else the best that it meets.
   */
  private final class RelayVisitor implements HolderIndex.Visitor {
    private final List<Member> staleRelays = new ArrayList<>();
    private @Nullable Member source;
    private String ispName = "";
    private int relayCount;
    private @Nullable Member bestRelay;
    private float bestPrice;

    /** Searches the ISP of {@code end}. */
    @Nullable Member search(Member end, @Nullable Member newSource) {
      source = newSource;
      ispName = locator.findIspName(end);
      relayCount = 0;
      bestRelay = null;
      bestPrice = Float.POSITIVE_INFINITY;
      swarms.relays.search(viewer.family, end.location.localityKey, this);
      staleRelays.forEach(RelayIndex::removePeer);
      staleRelays.clear();
      return bestRelay;
    }

    @Override
    public float scoreRange(HolderIndex.Entry entry, int location, int endPiece) {
      int group = locator.getGroup(location, entry);
      return locator.getTopology().getIspName(group).equals(ispName)
          ? ranker.scoreGroup(group)
          : MAX_RELAY_SCORE;
    }

    @Override
    public float getScoreLimit() {
      return bestPrice > 0 && relayCount < MAX_RELAY_COUNT ? MAX_RELAY_SCORE : 0;
    }

    @Override
    public boolean visitRange(HolderIndex.Entry entry, float score) {
      Member relay = entry.holder;
      if (!relay.isListable(nowMs) || relay.relay.isSuspended(nowMs)) {
        staleRelays.add(relay);
        return true;
      }
      relayCount++;
      if (relay != source
          && relay.hasFreeSlot()
          && ranker.isEligible(relay)
          && !relay.isKeptFrom(viewer, nowMs)) {
        float price = priceRelay(relay);
        if (price < bestPrice) {
          bestRelay = relay;
          bestPrice = price;
        }
      }
      return true;
    }

    private float priceRelay(Member relay) {
      WindowPlanner windows = ranker.getWindowPlanner();
      if (source == null) {
        long freeCells = RelayWindows.findFreeCells(relay, relay);
        return WindowPlanner.findRuns(freeCells, windows.countCells(relay, 1)) != 0
            ? 0
            : Float.POSITIVE_INFINITY;
      }
      if (!pairRules.canConnect(source, relay, nowMs)) {
        return Float.POSITIVE_INFINITY;
      }
      windows.setRelay(relay);
      float price = windows.priceWindow(source);
      windows.setRelay(null);
      return price;
    }
  }
}
