package com.sowatch.core.index;

import com.sowatch.core.flat.ListColumn;
import com.sowatch.core.member.MemberLayout;
import com.sowatch.core.member.PieceRanges;
import com.sowatch.core.state.MemberTables;
import com.sowatch.protocol.AddressFamily;
import com.sowatch.protocol.Reachability;

/** The open peers that offer to relay and have a free slot, whatever they hold, by locality. */
public final class RelayIndex {
  private static final ListColumn POSITIONS = MemberLayout.RELAY_INDEX.addList(1);

  /** Each relay has the range of piece 0. */
  private static final long RANGE = PieceRanges.packRange(0, 0, 1);

  /** A search scores every relay of a leaf, and usually takes one of the first five. */
  private static final int MAX_LEAF_SIZE = 16;

  private final MemberTables tables;
  private final HolderIndex holders;
  private final int ipv4Root;
  private final int ipv6Root;

  RelayIndex(MemberTables tables, Locator locator) {
    this.tables = tables;
    holders = new HolderIndex(tables.rows, POSITIONS, locator, MAX_LEAF_SIZE);
    ipv4Root = holders.addTrie(0);
    ipv6Root = holders.addTrie(0);
  }

  /** Visits the relays nearest to {@code localityKey}. */
  public void search(AddressFamily family, long localityKey, HolderIndex.Visitor visitor) {
    holders.search(getRoot(family), localityKey, 0, 1, visitor);
  }

  public boolean isEmpty(AddressFamily family) {
    return holders.isEmpty(getRoot(family));
  }

  public void removePeer(int peer) {
    if (tables.rows.getLength(peer, POSITIONS) > 0) {
      holders.removeHolder(peer, _ -> {});
    }
  }

  /** {@code isFree} is whether the peer can be listed and has a free slot. */
  void updatePeer(int peer, boolean isFree, long nowMs) {
    if (!isFree
        || tables.relays.getSlotCount(peer) == 0
        || tables.paths.getReachability(peer) != Reachability.OPEN
        || tables.supplies.getSlotKilobitsPerSecond(peer) == 0
        || tables.relays.isSuspended(peer, nowMs)) {
      removePeer(peer);
    } else if (holders.getRangeCount(peer) == 0) {
      holders.addHolder(peer, 1);
      holders.addRange(getRoot(tables.members.getFamily(peer)), peer, 0, RANGE, 0);
    }
  }

  private int getRoot(AddressFamily family) {
    return family == AddressFamily.IPV4 ? ipv4Root : ipv6Root;
  }
}
