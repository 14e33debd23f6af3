package com.sowatch.core.ranking;

import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.alto.CostScale;
import com.sowatch.core.index.HolderIndex;
import com.sowatch.core.index.Indexes;
import com.sowatch.core.index.Locator;
import com.sowatch.core.index.RelayIndex;
import com.sowatch.core.lease.Availability;
import com.sowatch.core.lease.Claims;
import com.sowatch.core.lease.RelayWindows;
import com.sowatch.core.lease.Windows;
import com.sowatch.core.member.Members;
import com.sowatch.core.reachability.PairRules;
import com.sowatch.core.reachability.Relays;
import com.sowatch.core.state.MemberTables;
import org.agrona.collections.IntArrayList;

/**
 * Finds open peers that can forward the bytes of a holder that the viewer of the {@link Ranker}'s
 * request cannot connect to. A relay is in the ISP of one end, so it adds no crossing. A search
 * takes the nearest relay whose window is timely and complete, or else the best of a bounded
 * number. See journal/relays.md.
 */
public final class RelaySearch implements HolderIndex.Visitor {
  /** What a second slot, on a peer that other viewers depend on, adds to a source's score. */
  static final float NEAR_PRICE = 0.4f;

  /** By default, a distant holder is worth a relay only in place of a server outside the ISP. */
  private static final float DISTANT_PRICE = 1.3f;

  private static final int MAX_RELAY_COUNT = 12;

  /** Above the score of any relay in a suitable ISP. A finite limit bounds an index's search. */
  private static final float MAX_RELAY_SCORE = 2 * CostScale.MAX_SCORE;

  private final Members members;
  private final Relays relays;
  private final PairRules pairRules;
  private final Claims claims;
  private final Availability availability;
  private final RelayWindows relayWindows;
  private final Locator locator;
  private final RelayIndex index;
  private final Ranker ranker;
  private final WindowPlanner windows;
  private final IntArrayList staleRelays = new IntArrayList();

  // The search in progress.
  private int source;
  private int ispId;
  private int relayCount;
  private int bestRelay;
  private float bestPrice;

  RelaySearch(MemberTables tables, Indexes indexes, Ranker ranker) {
    members = tables.members;
    relays = tables.relays;
    pairRules = tables.pairRules;
    claims = tables.claims;
    availability = tables.availability;
    relayWindows = tables.relayWindows;
    locator = indexes.locator();
    index = indexes.swarms().getRelayIndex();
    this.ranker = ranker;
    windows = ranker.getWindowPlanner();
  }

  /**
   * Returns a relay that shares the sought window with {@code holder}, or {@link
   * com.sowatch.core.flat.Rows#NONE}.
   */
  public int findRelay(int holder) {
    if (!ranker.allowsRelay()
        || members.isServer(holder)
        || !pairRules.canSendRelayNotice(holder)
        || !ranker.isAllowed(holder, true)) {
      return NONE;
    }
    int relay = searchIsp(ranker.getViewer(), holder);
    return relay != NONE || locator.findIspId(holder) == locator.findIspId(ranker.getViewer())
        ? relay
        : searchIsp(holder, holder);
  }

  /**
   * Returns whether the viewer's ISP has a relay with time for a piece, for a source yet unknown.
   */
  public boolean hasFreeRelay() {
    return ranker.allowsRelay() && searchIsp(ranker.getViewer(), NONE) != NONE;
  }

  /**
   * Returns what a relay adds to the score of a source that is {@code isCostly} by its location.
   */
  public static float getPrice(boolean isCostly) {
    return isCostly ? DISTANT_PRICE : NEAR_PRICE;
  }

  @Override
  public float scoreRange(int group, int endPiece) {
    return locator.getIspId(group) == ispId ? ranker.scoreGroup(group) : MAX_RELAY_SCORE;
  }

  @Override
  public float getScoreLimit() {
    return bestPrice > 0 && relayCount < MAX_RELAY_COUNT ? MAX_RELAY_SCORE : 0;
  }

  @Override
  public boolean visitRange(int relay, float score) {
    long nowMs = ranker.getNowMs();
    if (!availability.isListable(relay, nowMs) || relays.isSuspended(relay, nowMs)) {
      staleRelays.addInt(relay);
      return true;
    }
    relayCount++;
    if (relay != source
        && availability.hasFreeSlot(relay)
        && ranker.isEligible(relay)
        && !claims.isKeptFrom(relay, ranker.getViewer(), nowMs)) {
      float price = priceRelay(relay);
      if (price < bestPrice) {
        bestRelay = relay;
        bestPrice = price;
      }
    }
    return true;
  }

  /** Searches the ISP of {@code end}. */
  private int searchIsp(int end, int newSource) {
    source = newSource;
    ispId = locator.findIspId(end);
    relayCount = 0;
    bestRelay = NONE;
    bestPrice = Float.POSITIVE_INFINITY;
    index.search(members.getFamily(ranker.getViewer()), locator.findLocalityKey(end), this);
    for (int i = 0; i < staleRelays.size(); i++) {
      index.removePeer(staleRelays.getInt(i));
    }
    staleRelays.clear();
    return bestRelay;
  }

  private float priceRelay(int relay) {
    if (source == NONE) {
      long freeCells = relayWindows.findFreeCells(relay, relay);
      return Windows.findRuns(freeCells, windows.countCells(relay, 1)) != 0
          ? 0
          : Float.POSITIVE_INFINITY;
    }
    return pairRules.canConnect(source, relay, ranker.getNowMs())
        ? windows.priceRelayedWindow(source, relay)
        : Float.POSITIVE_INFINITY;
  }
}
