package com.sowatch.lab.baseline;

import com.sowatch.alto.Topology;
import com.sowatch.lab.workload.PeerIds;
import com.sowatch.lab.workload.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * An ideal conventional tracker for some titles: it never fails or refuses, lists only peers that
 * can upload to the viewer's class of router, and notices a silent one as soon as the product does.
 */
public final class BaselineTracker {
  private static final int LIST_SIZE = 50;
  private static final int SWEEP_INTERVAL_MS = 30_000;

  /** Above this size, walking locations in order of cost is faster than scanning the swarm. */
  private static final int MAX_SCANNED_SWARM_SIZE = 1_000;

  private final World world;
  private final Policy policy;
  private final LocationOrders locationOrders;
  private final RandomGenerator random;
  private final Int2ObjectHashMap<Swarm> swarms = new Int2ObjectHashMap<>();

  public BaselineTracker(
      World world, Policy policy, LocationOrders locationOrders, RandomGenerator random) {
    this.world = world;
    this.policy = policy;
    this.locationOrders = locationOrders;
    this.random = random;
  }

  /** Returns the list and the live kept peers, or null if neither was asked for. */
  public @Nullable List<Listing> handleAnnouncement(Announcement request, long nowMs) {
    Swarm swarm = swarms.get(request.titleId());
    if (swarm == null) {
      swarm = new Swarm(policy == Policy.NEAREST);
      swarms.put(request.titleId(), swarm);
    }
    swarm.updateMember(request.listing(), getIsp(request), request.expiryMs(), random);
    if (request.firstPiece() < 0 && request.keptIds().isEmpty()) {
      return null;
    }
    List<Listing> answer = new ArrayList<>(LIST_SIZE / 2);
    if (request.firstPiece() >= 0) {
      if (nowMs - swarm.sweptMs > SWEEP_INTERVAL_MS) {
        swarm.removeExpiredMembers(nowMs);
      }
      if (policy == Policy.NEAREST) {
        answer.addAll(findNearestHolders(swarm, request, nowMs));
      } else {
        sampleMembers(swarm, request, answer, nowMs);
      }
    }
    for (int i = 0; i < request.keptIds().size(); i++) {
      int index = swarm.findIndex(request.keptIds().getLong(i));
      if (index >= 0 && isListable(swarm, index, request, nowMs)) {
        answer.add(swarm.getListing(index));
      }
    }
    return answer;
  }

  /** To save time, it omits the drawn members that the viewer keeps, or would discard. */
  private void sampleMembers(Swarm swarm, Announcement request, List<Listing> list, long nowMs) {
    int size = swarm.getSize();
    int ownIndex = swarm.findIndex(request.listing().sourceId());
    int viewerIsp = getIsp(request);
    int endPiece =
        BaselineViewer.findEndPiece(
            world.titles().getTitle(request.titleId()), request.firstPiece());
    int index = size == 0 ? 0 : random.nextInt(size);
    for (int i = 0, drawnCount = 0; i < size && drawnCount < LIST_SIZE; i++) {
      index = index + 1 == size ? 0 : index + 1;
      if (index != ownIndex && isListable(swarm, index, request, nowMs)) {
        drawnCount++;
        int usefulEnd = swarm.getIsp(index) == viewerIsp ? Integer.MAX_VALUE : endPiece;
        if (swarm.mayHoldPieces(index, request.firstPiece(), usefulEnd)
            && !request.keptIds().containsLong(swarm.getId(index))) {
          list.add(swarm.getListing(index));
        }
      }
    }
  }

  private List<Listing> findNearestHolders(Swarm swarm, Announcement request, long nowMs) {
    Topology map = world.getMap(nowMs);
    int viewerLocation = PeerIds.getLocation(request.listing().sourceId());
    List<Listing> holders = new ArrayList<>(LIST_SIZE);
    if (swarm.getSize() <= MAX_SCANNED_SWARM_SIZE) {
      for (int index = 0; index < swarm.getSize(); index++) {
        addIfHolder(swarm, index, request, holders, nowMs);
      }
      List<Listing> ranked = rankListings(holders, map, viewerLocation);
      return ranked.subList(0, Math.min(LIST_SIZE, ranked.size()));
    }
    char[] order = locationOrders.getOrder(map, viewerLocation);
    for (int i = 0; i < order.length && holders.size() < LIST_SIZE; i++) {
      LongArrayList ids = swarm.findIdsAt(order[i]);
      for (int j = 0; ids != null && j < ids.size() && holders.size() < LIST_SIZE; j++) {
        addIfHolder(swarm, swarm.findIndex(ids.getLong(j)), request, holders, nowMs);
      }
    }
    return holders;
  }

  /** Returns {@code listings} in order of their cost to the viewer. */
  static List<Listing> rankListings(List<Listing> listings, Topology map, int viewerLocation) {
    long[] keys = new long[listings.size()];
    for (int i = 0; i < keys.length; i++) {
      int location = PeerIds.getLocation(listings.get(i).sourceId());
      keys[i] = LocationOrders.createSortKey(map.getCost(location, viewerLocation), i);
    }
    Arrays.sort(keys);
    List<Listing> ranked = new ArrayList<>(keys.length);
    for (long key : keys) {
      ranked.add(listings.get((int) key));
    }
    return ranked;
  }

  private static void addIfHolder(
      Swarm swarm, int index, Announcement request, List<Listing> holders, long nowMs) {
    int piece = request.firstPiece();
    if (isListable(swarm, index, request, nowMs) && swarm.mayHoldPieces(index, piece, piece + 1)) {
      Listing peer = swarm.getListing(index);
      if (peer.sourceId() != request.listing().sourceId() && peer.pieces().contains(piece)) {
        holders.add(peer);
      }
    }
  }

  private static boolean isListable(Swarm swarm, int index, Announcement request, long nowMs) {
    return swarm.isLive(index, nowMs)
        && request.listing().reachability().canFetchFrom(swarm.getReachability(index));
  }

  private int getIsp(Announcement request) {
    return world.geography().getIsp(PeerIds.getLocation(request.listing().sourceId()));
  }
}
