package com.sowatch.core.member;

import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.flat.FlagColumn;
import com.sowatch.core.flat.HashIndex;
import com.sowatch.core.flat.IntColumn;
import com.sowatch.core.flat.LongColumn;
import com.sowatch.core.flat.Rows;
import com.sowatch.protocol.AddressFamily;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Role;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The peers and servers that a leader knows. A member is the index of a row, whose other columns
 * belong to the classes that {@link MemberLayout} names. Its {@link Holdings} and leases are
 * durable; everything else is restated by each exchange.
 */
public final class Members {
  /** Leaves an index for {@link Rows#NONE}, and one for a transient member. */
  private static final int MAX_COUNT = (1 << MemberLayout.MEMBER_BITS) - 2;

  /** Viewers cannot take these last indexes. */
  private static final int SERVER_RESERVE = 1 << 20;

  private static final int RESERVED_BATCH_COUNT = 128;

  public static final int NO_TITLE = -1;

  private static final LongColumn PEER_ID = MemberLayout.MEMBERS.addLong();
  private static final IntColumn WATCHED_TITLE_ID = MemberLayout.MEMBERS.addInt(21, NO_TITLE);
  private static final FlagColumn IS_SERVER = MemberLayout.MEMBERS.addFlag();
  private static final FlagColumn IS_IPV6 = MemberLayout.MEMBERS.addFlag();
  private static final FlagColumn HAS_ID = MemberLayout.MEMBERS.addFlag();
  private static final LongColumn ADDRESS_HIGH = MemberLayout.MEMBERS_ADDRESS.addLong();
  private static final LongColumn ADDRESS_LOW = MemberLayout.MEMBERS_ADDRESS.addLong();

  private final Rows rows;
  private final HashIndex membersById;

  /** By member, during {@link #reserveMembers}. */
  private long @Nullable [] reservedIds;

  public Members(Rows rows, int expectedCount) {
    this.rows = rows;
    membersById =
        new HashIndex(
            expectedCount,
            member -> reservedIds == null ? getPeerId((int) member) : reservedIds[(int) member]);
  }

  public int getCount() {
    return membersById.getSize();
  }

  /** Returns whether no index is left for a new member with {@code role}. */
  public boolean isFull(Role role) {
    return getCount() >= MAX_COUNT - (role == Role.SERVER ? 0 : SERVER_RESERVE);
  }

  /** Returns {@link Rows#NONE} if there is none. */
  public int findMember(long peerId) {
    return (int) membersById.findLocation(peerId);
  }

  /**
   * Looks up the first {@code count} ids together, for prefetching. It reads no row, so a result
   * may be another member. Returns how many it has stored in {@code results}.
   */
  public int guessMembers(long[] peerIds, int count, int[] results) {
    for (int i = 0; i < count; i++) {
      results[i] = (int) membersById.touchSlot(peerIds[i]);
    }
    int foundCount = 0;
    for (int i = 0; i < count; i++) {
      results[foundCount] = (int) membersById.guessLocation(peerIds[i]);
      foundCount += results[foundCount] == NONE ? 0 : 1;
    }
    return foundCount;
  }

  /** {@code peerId} must be new. */
  public int addMember(long peerId) {
    int member = addReservedMember(peerId);
    membersById.putLocation(peerId, member);
    return member;
  }

  /**
   * Returns the member of each of the first {@code count} ids, in a table that has none yet. New
   * ids are numbered in order. Call {@link #addReservedMember} for each before any other method.
   */
  public int[] reserveMembers(long[] peerIds, int count) {
    long[] ids = new long[count + 1];
    reservedIds = ids;
    int[] results = new int[count];
    for (int start = 0; start < count; start += RESERVED_BATCH_COUNT) {
      int end = Math.min(count, start + RESERVED_BATCH_COUNT);
      // The first two loops only let the cache misses overlap.
      for (int i = start; i < end; i++) {
        results[i] = (int) membersById.touchSlot(peerIds[i]);
      }
      for (int i = start; i < end; i++) {
        results[i] = (int) ids[(int) membersById.guessLocation(peerIds[i])];
      }
      for (int i = start; i < end; i++) {
        results[i] = findMember(peerIds[i]);
        if (results[i] == NONE) {
          results[i] = getCount() + 1;
          ids[results[i]] = peerIds[i];
          membersById.putLocation(peerIds[i], results[i]);
        }
      }
    }
    reservedIds = null;
    return results;
  }

  /** Adds the row of the next id that {@link #reserveMembers} has numbered. */
  public int addReservedMember(long peerId) {
    int member = Objects.checkIndex(rows.addRow(), MAX_COUNT + 2);
    rows.set(member, PEER_ID, peerId);
    rows.set(member, HAS_ID, true);
    return member;
  }

  /** Adds a viewer that no id finds. The caller removes it before the shard's next call. */
  public int addTransientMember(Endpoint address) {
    int member = rows.addRow();
    replaceAddress(member, address);
    return member;
  }

  public boolean isTransient(int member) {
    return !rows.get(member, HAS_ID);
  }

  /** Nothing but a {@link #getReference reference} may name the member any longer. */
  public void removeMember(int member) {
    if (rows.get(member, HAS_ID)) {
      membersById.removeKey(getPeerId(member));
    }
    rows.removeRow(member);
  }

  public void forEachMember(IntConsumer action) {
    for (int member = NONE + 1; member < rows.getEndRow(); member++) {
      if (rows.get(member, HAS_ID)) {
        action.accept(member);
      }
    }
  }

  /** See {@link Rows#getReference}. */
  public long getReference(int member) {
    return rows.getReference(member);
  }

  public int resolveReference(long reference) {
    return rows.resolveReference(reference);
  }

  public long getPeerId(int member) {
    return rows.get(member, PEER_ID);
  }

  public boolean isServer(int member) {
    return rows.get(member, IS_SERVER);
  }

  public void setServer(int member, boolean isServer) {
    rows.set(member, IS_SERVER, isServer);
  }

  /** Returns the title of its latest exchange's demand, or {@link #NO_TITLE}. */
  public int getWatchedTitleId(int member) {
    return rows.get(member, WATCHED_TITLE_ID);
  }

  public void setWatchedTitleId(int member, int titleId) {
    rows.set(member, WATCHED_TITLE_ID, titleId);
  }

  /** Returns that of the address that the member sends from. */
  public AddressFamily getFamily(int member) {
    return rows.get(member, IS_IPV6) ? AddressFamily.IPV6 : AddressFamily.IPV4;
  }

  /** For a member that this leader has heard, or a dormant peer that an earlier one has logged. */
  public Endpoint getEndpoint(int member, int port) {
    return new Endpoint(rows.get(member, ADDRESS_HIGH), rows.get(member, ADDRESS_LOW), port);
  }

  public boolean hasAddress(int member, Endpoint address) {
    return rows.get(member, ADDRESS_LOW) == address.addressLow()
        && rows.get(member, ADDRESS_HIGH) == address.addressHigh();
  }

  /** Returns whether the member had another address. */
  public boolean replaceAddress(int member, Endpoint address) {
    boolean isChanged = !hasAddress(member, address);
    rows.set(member, ADDRESS_HIGH, address.addressHigh());
    rows.set(member, ADDRESS_LOW, address.addressLow());
    rows.set(member, IS_IPV6, address.getFamily() == AddressFamily.IPV6);
    return isChanged;
  }
}
