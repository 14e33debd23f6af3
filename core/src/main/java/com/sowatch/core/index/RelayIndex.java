package com.sowatch.core.index;

import com.sowatch.core.member.Member;
import com.sowatch.protocol.AddressFamily;
import com.sowatch.protocol.Reachability;

/** The open peers that offer to relay and have a free slot, whatever they hold, by locality. */
public final class RelayIndex {
  // Each relay has the range of piece 0.
  private final HolderIndex ipv4Relays = new HolderIndex();
  private final HolderIndex ipv6Relays = new HolderIndex();

  /** Visits the relays nearest to {@code localityKey}. */
  public void search(AddressFamily family, long localityKey, HolderIndex.Visitor visitor) {
    getIndex(family).search(localityKey, 0, 1, visitor);
  }

  public boolean isEmpty(AddressFamily family) {
    return getIndex(family).isEmpty();
  }

  /** {@code isFree} is whether the peer is located, can be listed and has a free slot. */
  void updatePeer(Member peer, boolean isFree, long nowMs) {
    if (!isFree
        || peer.relay.slotCount == 0
        || peer.path.reachability != Reachability.OPEN
        || peer.supply.slotKilobitsPerSecond == 0
        || peer.relay.isSuspended(nowMs)) {
      removePeer(peer);
    } else if (peer.index.relayEntry == null) {
      peer.index.relayEntry = getIndex(peer.family).addRange(peer, 0, 1);
    }
  }

  public static void removePeer(Member peer) {
    if (peer.index.relayEntry != null) {
      HolderIndex.removeRange(peer.index.relayEntry);
      peer.index.relayEntry = null;
    }
  }

  private HolderIndex getIndex(AddressFamily family) {
    return family == AddressFamily.IPV4 ? ipv4Relays : ipv6Relays;
  }
}
