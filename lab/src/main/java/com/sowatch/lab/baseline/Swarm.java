package com.sowatch.lab.baseline;

import com.sowatch.lab.workload.PeerIds;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Reachability;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The uploaders of one title, in uniformly random order. Consecutive members are therefore a random
 * sample, which is read without a cache miss for each.
 */
final class Swarm {
  private static final Reachability[] CLASSES = Reachability.values();

  // The fields of a member's record.
  private static final int EXPIRY_MS = 0;
  private static final int START_PIECE = 1;
  private static final int END_PIECE = 2;
  private static final int ISP_AND_CLASS = 3;
  private static final int FIELD_COUNT = 4;

  private final List<Listing> listings = new ArrayList<>();
  private final LongArrayList ids = new LongArrayList();
  private final Long2LongHashMap indexesById = new Long2LongHashMap(-1);
  private final @Nullable Int2ObjectHashMap<LongArrayList> idsByLocation;
  private int[] records = new int[FIELD_COUNT];
  long sweptMs;

  Swarm(boolean isIndexedByLocation) {
    idsByLocation = isIndexedByLocation ? new Int2ObjectHashMap<>() : null;
  }

  /** A listing without pieces removes its member. */
  @SuppressWarnings("EnumOrdinal") // Never stored outside this process.
  void updateMember(Listing listing, int isp, long expiryMs, RandomGenerator random) {
    int index = findIndex(listing.sourceId());
    RangeSet pieces = listing.pieces();
    if (pieces.isEmpty()) {
      if (index >= 0) {
        removeMember(index);
      }
      return;
    }
    if (index < 0) {
      index = insertMember(listing, random);
    }
    listings.set(index, listing);
    int offset = index * FIELD_COUNT;
    records[offset + EXPIRY_MS] = (int) Math.min(expiryMs, Integer.MAX_VALUE);
    records[offset + START_PIECE] = pieces.getStart(0);
    records[offset + END_PIECE] = pieces.getEnd(pieces.getRangeCount() - 1);
    records[offset + ISP_AND_CLASS] = isp << Byte.SIZE | listing.reachability().ordinal();
  }

  void removeExpiredMembers(long nowMs) {
    sweptMs = nowMs;
    for (int index = getSize() - 1; index >= 0; index--) {
      if (!isLive(index, nowMs)) {
        removeMember(index);
      }
    }
  }

  int getSize() {
    return listings.size();
  }

  /** Returns -1 if the peer is no member. */
  int findIndex(long peerId) {
    return (int) indexesById.get(peerId);
  }

  @Nullable LongArrayList findIdsAt(int location) {
    return idsByLocation == null ? null : idsByLocation.get(location);
  }

  long getId(int index) {
    return ids.getLong(index);
  }

  Listing getListing(int index) {
    return listings.get(index);
  }

  boolean isLive(int index, long nowMs) {
    return nowMs <= records[index * FIELD_COUNT + EXPIRY_MS];
  }

  /** Returns false only if the member holds no piece from {@code start} to {@code end}. */
  boolean mayHoldPieces(int index, int start, int end) {
    int offset = index * FIELD_COUNT;
    return records[offset + START_PIECE] < end && start < records[offset + END_PIECE];
  }

  int getIsp(int index) {
    return records[index * FIELD_COUNT + ISP_AND_CLASS] >> Byte.SIZE;
  }

  Reachability getReachability(int index) {
    return CLASSES[(byte) records[index * FIELD_COUNT + ISP_AND_CLASS]];
  }

  private int insertMember(Listing listing, RandomGenerator random) {
    int lastIndex = getSize();
    if (lastIndex * FIELD_COUNT == records.length) {
      records = Arrays.copyOf(records, 2 * records.length);
    }
    listings.add(listing);
    ids.addLong(listing.sourceId());
    int index = random.nextInt(getSize());
    moveMember(index, lastIndex);
    ids.setLong(index, listing.sourceId());
    indexesById.put(listing.sourceId(), index);
    if (idsByLocation != null) {
      idsByLocation
          .computeIfAbsent(PeerIds.getLocation(listing.sourceId()), (int _) -> new LongArrayList())
          .addLong(listing.sourceId());
    }
    return index;
  }

  private void removeMember(int index) {
    long peerId = getId(index);
    moveMember(getSize() - 1, index);
    listings.removeLast();
    ids.popLong();
    indexesById.remove(peerId);
    LongArrayList neighbourIds = findIdsAt(PeerIds.getLocation(peerId));
    if (neighbourIds != null) {
      neighbourIds.removeLong(peerId);
    }
  }

  private void moveMember(int fromIndex, int toIndex) {
    listings.set(toIndex, listings.get(fromIndex));
    ids.setLong(toIndex, getId(fromIndex));
    indexesById.put(getId(toIndex), toIndex);
    System.arraycopy(records, fromIndex * FIELD_COUNT, records, toIndex * FIELD_COUNT, FIELD_COUNT);
  }
}
