package com.sowatch.lab.baseline;

import com.sowatch.alto.Topology;
import com.sowatch.lab.workload.Geography;
import com.sowatch.lab.workload.PeerIds;
import com.sowatch.protocol.Reachability;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.agrona.collections.LongArrayList;

/** The peers that a viewer keeps across lists. journal/sticky-baseline.md has the tuning. */
final class StickyPeers {
  private static final int KEPT_COUNT = 8;
  private static final int MAX_KNOWN_COUNT = 16;

  // As in the product's ranking, the holder closest ahead is preferred.
  private static final float LEAD_WEIGHT = 0.3f;
  private static final float HALF_WEIGHT_LEAD = 100;

  /** Ranks a local peer that holds only later pieces behind those that hold due ones. */
  private static final float NOT_DUE_SCORE = 0.45f;

  /** Leaves open peers to the viewers that can use no others. */
  private static final float OPEN_SCORE = 1;

  /** A new path costs a rendezvous and may fail. */
  private static final float NEW_PATH_SCORE = 0.15f;

  private final Geography geography;
  private final int location;

  /** Best first. */
  private List<Listing> peers = List.of();

  StickyPeers(Geography geography, int location) {
    this.geography = geography;
    this.location = location;
  }

  void clear() {
    peers = List.of();
  }

  /** Returns the peers whose new pieces the viewer learns with each announcement. */
  LongArrayList listKeptIds() {
    var ids = new LongArrayList();
    for (int i = 0; i < Math.min(KEPT_COUNT, peers.size()); i++) {
      ids.addLong(peers.get(i).sourceId());
    }
    return ids;
  }

  /**
   * Merges an answer into the known peers, and returns those that hold a piece from {@code
   * firstPiece} to {@code endPiece}, or that are in the viewer's ISP and hold a later one.
   */
  List<Listing> mergePeers(
      Announcement request,
      List<Listing> answer,
      int firstPiece,
      int endPiece,
      Topology map,
      Predicate<Listing> isAvoided,
      LongPredicate hasPath) {
    List<Listing> candidates = new ArrayList<>(answer);
    // Without a new list, the rest of the previous one stays. A kept peer that is missing has left.
    for (int i = 0; request.firstPiece() < 0 && i < peers.size(); i++) {
      if (!request.keptIds().containsLong(peers.get(i).sourceId())) {
        candidates.add(peers.get(i));
      }
    }
    long[] keys = new long[candidates.size()];
    // In this loop without branches, the cache misses of all candidates overlap.
    float[] costs = new float[keys.length];
    int[] rangeCounts = new int[keys.length];
    for (int i = 0; i < keys.length; i++) {
      rangeCounts[i] = candidates.get(i).pieces().getRangeCount();
      costs[i] = map.getCost(PeerIds.getLocation(candidates.get(i).sourceId()), location);
    }
    int count = 0;
    for (int i = 0; i < keys.length; i++) {
      Listing peer = candidates.get(i);
      boolean isLocal = isInIsp(peer);
      boolean isDue = rangeCounts[i] > 0 && peer.holdsAnyPiece(firstPiece, endPiece);
      if ((isDue || (isLocal && peer.holdsAnyPiece(firstPiece, Integer.MAX_VALUE)))
          && !isAvoided.test(peer)) {
        int lead = peer.pieces().findNextAbsent(firstPiece) - firstPiece;
        float score =
            map.getCostScale().scaleCost(costs[i])
                + (hasPath.test(peer.sourceId()) ? 0 : NEW_PATH_SCORE)
                + (isDue ? LEAD_WEIGHT * lead / (lead + HALF_WEIGHT_LEAD) : NOT_DUE_SCORE)
                + (peer.reachability() == Reachability.OPEN ? OPEN_SCORE : 0);
        // The sign bit sorts local peers first.
        keys[count++] = LocationOrders.createSortKey(score, i) | (isLocal ? Long.MIN_VALUE : 0);
      }
    }
    Arrays.sort(keys, 0, count);
    peers = new ArrayList<>(Math.min(count, MAX_KNOWN_COUNT));
    for (int i = 0; i < Math.min(count, MAX_KNOWN_COUNT); i++) {
      peers.add(candidates.get((int) keys[i]));
    }
    return peers;
  }

  /** Returns how many of the first peers are in the viewer's ISP. */
  int countLocalPeers() {
    return (int) peers.stream().takeWhile(this::isInIsp).count();
  }

  private boolean isInIsp(Listing peer) {
    return geography.getIsp(PeerIds.getLocation(peer.sourceId())) == geography.getIsp(location);
  }
}
