package com.sowatch.core.ranking;

import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.index.HolderIndex;
import com.sowatch.core.index.Indexes;
import com.sowatch.core.index.SwarmRegistry;
import com.sowatch.core.lease.Availability;
import com.sowatch.core.lease.Claims;
import com.sowatch.core.lease.Leases;
import com.sowatch.core.member.Members;
import com.sowatch.core.reachability.PairRules;
import com.sowatch.core.reachability.Paths;
import com.sowatch.core.state.MemberTables;
import com.sowatch.protocol.AddressFamily;
import com.sowatch.protocol.Cadence;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Reachability;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.IntArrayList;

/**
 * Finds the best source for the {@link Ranker}'s request, with the window that its planner seeks.
 * Each method returns {@link com.sowatch.core.flat.Rows#NONE} if there is none.
 */
public final class SourceSearch {
  /** The classes by which holders are indexed, from the one that the fewest viewers can use. */
  private static final Reachability[] SOURCE_CLASSES = {
    Reachability.DEPENDENT_MAPPING, Reachability.INDEPENDENT_MAPPING, Reachability.OPEN
  };

  private static final Reachability[] BROWSER_CLASSES = {Reachability.WEBRTC};

  /** Bounds the search behind one public address, which a carrier's NAT shares among many homes. */
  private static final int MAX_NEIGHBOUR_COUNT = 16;

  /** Bounds the holders for which a relay is sought. */
  private static final int MAX_RELAYED_HOLDER_COUNT = 3;

  private static final float NEAR_GROUP_LIMIT = Math.nextUp(Ranker.COSTLY_SCORE);

  /** How far above the lowest the score of a second choice may be. It only sets a price. */
  private static final float PRICE_TOLERANCE = 0.3f;

  private final Leases leases;
  private final Members members;
  private final Paths paths;
  private final PairRules pairRules;
  private final Claims claims;
  private final Availability availability;
  private final SwarmRegistry swarms;
  private final HolderIndex holders;
  private final Ranker ranker;
  private final WindowPlanner windows;
  private final ServerSearch serverSearch;
  private final RelaySearch relaySearch;
  private final RelayedPeerVisitor relayedVisitor = new RelayedPeerVisitor();
  private final HolderIndex.Visitor visitor = new PeerVisitor();
  private final IntArrayList staleHolders = new IntArrayList();

  // The search in progress.
  private int skippedPeer;
  private int bestPeer;
  private float bestScore;

  /** The score that a holder must be below to be read. At most {@link #bestScore}. */
  private float visitLimit;

  /** A result with at least this score is not leased, so it need not be the best. */
  private float leaseLimit = Float.POSITIVE_INFINITY;

  /** Groups with at least this score may be left out. */
  private float groupLimit = Float.POSITIVE_INFINITY;

  private int firstPiece;

  /** That of the trie being searched. */
  private float classPrice;

  /** Whether the search has passed over a holder whose class the viewer could connect to. */
  private boolean hasMetIneligibleHolder;

  private final class PeerVisitor implements HolderIndex.Visitor {
    @Override
    public void prefetchGroups(int[] groups, int count) {
      ranker.prefetchCosts(groups, count);
    }

    @Override
    public float scoreRange(int group, int endPiece) {
      return ranker.scoreGroup(group) + classPrice + Ranker.scoreLead(endPiece - firstPiece);
    }

    @Override
    public float getScoreLimit() {
      return visitLimit;
    }

    @Override
    public int findMinSharedBitCount(float scoreLimit) {
      return ranker.findMinSharedBitCount(Math.min(groupLimit, scoreLimit - classPrice));
    }

    @Override
    public boolean visitRange(int holder, float rangeScore) {
      considerHolder(holder, rangeScore);
      return bestScore < Float.POSITIVE_INFINITY;
    }
  }

  /** Considers the free holders that need a relay and have one. */
  private final class RelayedPeerVisitor implements HolderIndex.Visitor {
    private int holderCount;

    @Override
    public float scoreRange(int group, int endPiece) {
      float cost = ranker.scoreGroup(group);
      return cost
          + Ranker.scoreLead(endPiece - firstPiece)
          + RelaySearch.getPrice(cost > Ranker.COSTLY_SCORE);
    }

    @Override
    public float getScoreLimit() {
      return holderCount < MAX_RELAYED_HOLDER_COUNT ? visitLimit : 0;
    }

    @Override
    public int findMinSharedBitCount(float scoreLimit) {
      return ranker.findMinSharedBitCount(
          Math.max(
              Math.min(NEAR_GROUP_LIMIT, scoreLimit - RelaySearch.getPrice(false)),
              scoreLimit - RelaySearch.getPrice(true)));
    }

    @Override
    public boolean visitRange(int holder, float score) {
      if (holder != skippedPeer
          && availability.hasFreeSlot(holder)
          && ranker.isAllowed(holder, true)
          && !claims.isKeptFrom(holder, ranker.getViewer(), ranker.getNowMs())
          && pairRules.canSendRelayNotice(holder)
          && !ranker.isEligible(holder)
          && windows.findWindow(holder) != null) {
        holderCount++;
        if (score >= leaseLimit) {
          offerPeer(holder, score + ranker.scoreLoad(holder));
          return true;
        }
        int relay = relaySearch.findRelay(holder);
        if (relay != NONE) {
          offerPeer(
              holder, score + ranker.scoreLoad(holder) + windows.priceRelayedWindow(holder, relay));
        } else if (!ranker.isCostly(holder)) {
          ranker.recordMissingRelay();
        }
      }
      return true;
    }
  }

  public SourceSearch(MemberTables tables, Indexes indexes, Ranker ranker) {
    leases = tables.leases;
    members = tables.members;
    paths = tables.paths;
    pairRules = tables.pairRules;
    claims = tables.claims;
    availability = tables.availability;
    swarms = indexes.swarms();
    holders = swarms.getHolders();
    this.ranker = ranker;
    windows = ranker.getWindowPlanner();
    serverSearch = new ServerSearch(tables, indexes.servers(), ranker);
    relaySearch = new RelaySearch(tables, indexes, ranker);
  }

  public RelaySearch getRelaySearch() {
    return relaySearch;
  }

  /** Returns the best source with a free slot whose score is below {@code scoreLimit}. */
  public int findSource(float scoreLimit) {
    return preferServer(findPeer(scoreLimit));
  }

  /**
   * Returns the best source with a free slot, apart from the peer of {@code lease}, if it scores
   * below {@code switchLimit}. Otherwise the result is an estimate: a peer within {@link
   * #PRICE_TOLERANCE} of the best, whose relay has not been sought, or a server of the nearest
   * site.
   */
  public int findOtherSource(int lease, float switchLimit) {
    skippedPeer = leases.getSource(lease);
    leaseLimit = switchLimit;
    int peer =
        ranker.isCostly(skippedPeer) || leases.findRelay(lease) != NONE
            ? findPeer(Float.POSITIVE_INFINITY)
            : searchHolders(false, Float.POSITIVE_INFINITY);
    skippedPeer = NONE;
    leaseLimit = Float.POSITIVE_INFINITY;
    if (switchLimit > ranker.getServerPrice()) {
      return preferServer(peer);
    }
    int server =
        bestScore <= ranker.getServerPrice() ? NONE : serverSearch.findNearestServer(bestScore);
    return server == NONE ? peer : server;
  }

  /** Returns the best peer with a free slot that is not {@link Ranker#isCostly costly}. */
  public int findNearPeer() {
    groupLimit = NEAR_GROUP_LIMIT;
    int peer = findPeer(Ranker.DISTANT_SCORE);
    groupLimit = Float.POSITIVE_INFINITY;
    return peer == NONE || ranker.isCostly(peer) ? NONE : peer;
  }

  /**
   * Returns the best peer with a free slot. It needs a relay unless it is {@link Ranker#isEligible
   * eligible}. Relays are sought only when no near holder connects directly.
   */
  public int findPeer(float scoreLimit) {
    hasMetIneligibleHolder = false;
    int direct = searchHolders(false, scoreLimit);
    if (ranker.allowsRelay()
        && visitLimit > RelaySearch.NEAR_PRICE
        && (direct == NONE || ranker.isCostly(direct))) {
      searchRelayedHolders();
    }
    return bestPeer;
  }

  public int findServer(float scoreLimit) {
    // No server scores below its price, and most refreshes already have a peer that does.
    return scoreLimit <= ranker.getServerPrice() ? NONE : serverSearch.findServer(scoreLimit);
  }

  /** Returns the lowest score of a free peer with a later {@code piece}, or {@code scoreLimit}. */
  public float findPeerScore(int piece, float scoreLimit) {
    Demand demand = ranker.getDemand();
    ranker.replacePieces(new Demand(demand.titleId(), piece, 1, 1, 0, false, false));
    findPeer(scoreLimit);
    ranker.replacePieces(demand);
    return bestScore;
  }

  /** Returns the best busy peer whose score plus claim price is below {@code scoreLimit}. */
  public int findClaimablePeer(float scoreLimit) {
    return searchHolders(true, scoreLimit);
  }

  /** Returns a peer that is busy for the pieces of its latest lease, but has the sought window. */
  public int findBusyPeerWithWindow() {
    Demand demand = ranker.getDemand();
    Cadence cadence = demand.cadence();
    for (Reachability sourceClass : getSourceClasses()) {
      int root = findUsableHolders(sourceClass, true);
      if (cadence != null && root != NONE) {
        int peer =
            holders.findWindow(root, ranker.getViewerKey(), demand, cadence, this::hasWindow);
        if (peer != NONE) {
          return peer;
        }
      }
    }
    return NONE;
  }

  /** Returns the title's ranges at peers with a free slot that the viewer's class can use. */
  int countFreeRanges() {
    return Arrays.stream(getSourceClasses())
        .mapToInt(sourceClass -> findUsableHolders(sourceClass, false))
        .map(root -> root == NONE ? 0 : holders.countRanges(root))
        .sum();
  }

  /** Returns the eligible sources that a search would meet, with one server for each site. */
  List<Integer> listCandidates() {
    List<Integer> candidates = new ArrayList<>();
    for (Reachability sourceClass : getSourceClasses()) {
      searchTrie(
          findUsableHolders(sourceClass, false),
          (holder, _) ->
              ranker.isEligible(holder) ? candidates.add(holder) : !candidates.isEmpty());
    }
    candidates.addAll(serverSearch.listCandidates());
    candidates.sort(Comparator.comparingDouble(ranker::scoreSource));
    return candidates;
  }

  /** Returns a server if one beats {@code peer}, the result of the latest search. */
  private int preferServer(int peer) {
    int server = findServer(bestScore);
    return server == NONE ? peer : server;
  }

  private void searchRelayedHolders() {
    relayedVisitor.holderCount = 0;
    AddressFamily family = members.getFamily(ranker.getViewer());
    for (Reachability sourceClass : getSourceClasses()) {
      if (hasMetIneligibleHolder || !pairRules.canPair(ranker.getViewerClass(), sourceClass)) {
        searchTrie(ranker.getSwarm().findHolders(family, sourceClass, false), relayedVisitor);
      }
    }
  }

  private int searchHolders(boolean isClaimable, float scoreLimit) {
    bestPeer = NONE;
    bestScore = scoreLimit;
    visitLimit = scoreLimit;
    firstPiece = ranker.getDemand().firstPiece();
    if (ranker.isViewerServerOnly()) {
      return NONE;
    }
    if (!isClaimable) {
      searchNeighbours();
    }
    for (Reachability sourceClass : getSourceClasses()) {
      int root = findUsableHolders(sourceClass, isClaimable);
      if (root != NONE) {
        classPrice = ranker.getClassPrice(sourceClass);
        searchTrie(classPrice < visitLimit ? root : NONE, visitor);
      }
    }
    // Silence is noticed here, not by a timer for each peer.
    for (int i = 0; i < staleHolders.size(); i++) {
      swarms.removeFromIndexes(staleHolders.getInt(i));
    }
    staleHolders.clear();
    return bestPeer;
  }

  private Reachability[] getSourceClasses() {
    return ranker.getViewerClass().isBrowser() ? BROWSER_CLASSES : SOURCE_CLASSES;
  }

  private int findUsableHolders(Reachability sourceClass, boolean isClaimable) {
    AddressFamily family = members.getFamily(ranker.getViewer());
    return pairRules.canPair(ranker.getViewerClass(), sourceClass)
        ? ranker.getSwarm().findHolders(family, sourceClass, isClaimable)
        : NONE;
  }

  private void searchTrie(int root, HolderIndex.Visitor trieVisitor) {
    if (root != NONE) {
      Demand demand = ranker.getDemand();
      holders.search(
          root, ranker.getViewerKey(), demand.firstPiece(), demand.getEndPiece(), trieVisitor);
    }
  }

  /** Peers behind the viewer's router connect whatever their class, so no index leads to them. */
  private void searchNeighbours() {
    int viewer = ranker.getViewer();
    int peer = paths.getNextNeighbour(viewer);
    for (int i = 0; i < MAX_NEIGHBOUR_COUNT && peer != NONE && peer != viewer; i++) {
      if (ranker.findEndPiece(peer) >= ranker.getDemand().getEndPiece()
          && availability.hasFreeSlot(peer)
          && isOpenToViewer(peer)
          && ranker.scoreSource(peer) < bestScore
          && windows.findWindow(peer) != null) {
        offerPeer(peer, ranker.scoreSource(peer));
      }
      peer = paths.getNextNeighbour(peer);
    }
  }

  private void considerHolder(int holder, float rangeScore) {
    long nowMs = ranker.getNowMs();
    // A holder also loses its free slot to a lease on another source at the same endpoint.
    boolean isBusy = swarms.isIndexedAsBusy(holder);
    boolean isCandidate =
        isBusy ? claims.isClaimable(holder, nowMs) : availability.hasFreeSlot(holder);
    if (!availability.isListable(holder, nowMs)
        || swarms.isServerOnly(holder)
        || !(isCandidate || (isBusy && availability.hasFreeRun(holder, 1)))) {
      staleHolders.addInt(holder);
      return;
    }
    if (!isCandidate || holder == skippedPeer) {
      return;
    }
    float slotScore =
        isBusy ? claims.getSlotPrice(holder) : ranker.scoreFreeSlot(holder, rangeScore);
    float score = rangeScore + (ranker.scoreLoad(holder) + slotScore);
    if (score < visitLimit && !claims.isKeptFrom(holder, ranker.getViewer(), nowMs)) {
      if (ranker.isEligible(holder)) {
        offerPeer(holder, score + (isBusy ? 0 : windows.priceWindow(holder)));
      } else {
        hasMetIneligibleHolder |= holder != ranker.getViewer();
      }
    }
  }

  /** Makes {@code peer} the search's result if it has the best score so far. */
  private void offerPeer(int peer, float score) {
    if (score < bestScore) {
      bestPeer = peer;
      bestScore = score;
      visitLimit = Math.min(visitLimit, Math.clamp(leaseLimit, score - PRICE_TOLERANCE, score));
    }
  }

  private boolean hasWindow(int peer) {
    return availability.hasFreeRun(peer, 1)
        && windows.findWindow(peer) != null
        && isOpenToViewer(peer);
  }

  private boolean isOpenToViewer(int peer) {
    return ranker.isEligible(peer)
        && !claims.isKeptFrom(peer, ranker.getViewer(), ranker.getNowMs());
  }
}
