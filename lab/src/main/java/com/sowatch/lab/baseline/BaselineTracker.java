package com.sowatch.lab.baseline;

import com.sowatch.alto.Topology;
import com.sowatch.lab.workload.PeerIds;
import com.sowatch.lab.workload.World;
import com.sowatch.protocol.Reachability;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * An ideal conventional tracker for some titles: it never fails or refuses, lists only peers that
 * can upload to the viewer's class of router, and notices a silent one as soon as the product does.
 */
public final class BaselineTracker {
  private static final int LIST_SIZE = 50;
  private static final int SILENCE_MS = 6_000;

  /** Above this size, walking locations in order of cost is faster than scanning the swarm. */
  private static final int MAX_SCANNED_SWARM_SIZE = 1_000;

  private static final class Member {
    final long id;
    Listing listing;
    Reachability reachability = Reachability.UNKNOWN;
    long heardMs;
    int endPiece;
    int index;

    Member(Listing listing) {
      this.listing = listing;
      id = listing.sourceId();
    }
  }

  private static final class Swarm {
    final List<Member> members = new ArrayList<>();
    final Long2ObjectHashMap<Member> membersById = new Long2ObjectHashMap<>();
    final Int2ObjectHashMap<List<Member>> membersByLocation = new Int2ObjectHashMap<>();
    long sweptMs;

    void updateMember(Listing listing, long nowMs) {
      Member member = membersById.get(listing.sourceId());
      if (listing.pieces().isEmpty()) {
        if (member != null) {
          removeMember(member);
        }
        return;
      }
      if (member == null) {
        member = new Member(listing);
        member.index = members.size();
        members.add(member);
        membersById.put(listing.sourceId(), member);
        getNeighbours(member).add(member);
      }
      member.listing = listing;
      member.reachability = listing.reachability();
      member.heardMs = nowMs;
      member.endPiece = listing.pieces().getEnd(listing.pieces().getRangeCount() - 1);
    }

    void removeSilentMembers(long nowMs) {
      sweptMs = nowMs;
      for (int i = members.size() - 1; i >= 0; i--) {
        if (nowMs - members.get(i).heardMs > SILENCE_MS) {
          removeMember(members.get(i));
        }
      }
    }

    void swapMembers(int firstIndex, int secondIndex) {
      Member first = members.get(firstIndex);
      Member second = members.set(secondIndex, first);
      members.set(firstIndex, second);
      first.index = secondIndex;
      second.index = firstIndex;
    }

    private void removeMember(Member member) {
      swapMembers(member.index, members.size() - 1);
      members.removeLast();
      membersById.remove(member.listing.sourceId());
      getNeighbours(member).remove(member);
    }

    private List<Member> getNeighbours(Member member) {
      return membersByLocation.computeIfAbsent(
          PeerIds.getLocation(member.listing.sourceId()), (int _) -> new ArrayList<>(1));
    }
  }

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
  public @Nullable List<Listing> handleAnnouncement(Announcement announcement, long nowMs) {
    Swarm swarm = swarms.computeIfAbsent(announcement.titleId(), (int _) -> new Swarm());
    swarm.updateMember(announcement.listing(), nowMs);
    if (announcement.firstPiece() < 0 && announcement.keptIds().isEmpty()) {
      return null;
    }
    List<Listing> answer = new ArrayList<>(LIST_SIZE / 2);
    if (announcement.firstPiece() >= 0) {
      if (nowMs - swarm.sweptMs > 5 * SILENCE_MS) {
        swarm.removeSilentMembers(nowMs);
      }
      answer.addAll(
          policy == Policy.NEAREST
              ? findNearestHolders(swarm, announcement, nowMs)
              : sampleMembers(swarm, announcement, nowMs));
    }
    for (int i = 0; i < announcement.keptIds().size(); i++) {
      Member member = swarm.membersById.get(announcement.keptIds().getLong(i));
      if (member != null && isListable(member, announcement, nowMs)) {
        answer.add(member.listing);
      }
    }
    return answer;
  }

  /**
   * A partial Fisher-Yates shuffle. To save time, it omits the drawn members that the viewer keeps,
   * or would discard for holding no later piece.
   */
  private List<Listing> sampleMembers(Swarm swarm, Announcement request, long nowMs) {
    List<Listing> list = new ArrayList<>(LIST_SIZE);
    int drawnCount = 0;
    for (int i = 0; i < swarm.members.size() && drawnCount < LIST_SIZE; i++) {
      swarm.swapMembers(i, random.nextInt(i, swarm.members.size()));
      Member member = swarm.members.get(i);
      if (isListable(member, request, nowMs)) {
        drawnCount++;
        if (member.endPiece > request.firstPiece() && !request.keptIds().containsLong(member.id)) {
          list.add(member.listing);
        }
      }
    }
    return list;
  }

  private List<Listing> findNearestHolders(Swarm swarm, Announcement request, long nowMs) {
    Topology map = world.getMap(nowMs);
    int viewerLocation = PeerIds.getLocation(request.listing().sourceId());
    List<Listing> holders = new ArrayList<>(LIST_SIZE);
    if (swarm.members.size() <= MAX_SCANNED_SWARM_SIZE) {
      addHolders(swarm.members, request, holders, Integer.MAX_VALUE, nowMs);
      List<Listing> ranked = rankListings(holders, map, viewerLocation);
      return ranked.subList(0, Math.min(LIST_SIZE, ranked.size()));
    }
    char[] order = locationOrders.getOrder(map, viewerLocation);
    for (int i = 0; i < order.length && holders.size() < LIST_SIZE; i++) {
      List<Member> members = swarm.membersByLocation.get(order[i]);
      if (members != null) {
        addHolders(members, request, holders, LIST_SIZE, nowMs);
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

  private static void addHolders(
      List<Member> members, Announcement request, List<Listing> holders, int maxCount, long nowMs) {
    for (int i = 0; i < members.size() && holders.size() < maxCount; i++) {
      Member member = members.get(i);
      if (isListable(member, request, nowMs)
          && member.listing.pieces().contains(request.firstPiece())) {
        holders.add(member.listing);
      }
    }
  }

  private static boolean isListable(Member member, Announcement request, long nowMs) {
    return nowMs - member.heardMs <= SILENCE_MS
        && member.id != request.listing().sourceId()
        && request.listing().reachability().canFetchFrom(member.reachability);
  }
}
