package com.sowatch.lab.workload;

import com.sowatch.lab.scenario.Network;
import com.sowatch.launcher.RouterKind;
import com.sowatch.protocol.Hashing;
import com.sowatch.protocol.Reachability;

/** The true reachability of hosts: a function of their ids, so that it needs no memory. */
public final class Routers {
  private static final RouterKind[] KINDS = RouterKind.values();

  private final Network.Reachability settings;
  private final long kindSeed;
  private final long pairSeed;
  private final long browserSeed;

  Routers(Network.Reachability settings, Seeds seeds) {
    this.settings = settings;
    kindSeed = seeds.createRandom("routers", 0).nextLong();
    pairSeed = seeds.createRandom("failed pairs", 0).nextLong();
    browserSeed = seeds.createRandom("browsers", 0).nextLong();
  }

  /** Servers are open. */
  public RouterKind getKind(long peerId) {
    if (PeerIds.isServer(peerId)) {
      return RouterKind.OPEN;
    }
    double remainder = toFraction(kindSeed + peerId);
    for (RouterKind kind : KINDS) {
      remainder -= settings.getShare(kind);
      if (remainder < 0) {
        return kind;
      }
    }
    return RouterKind.OPEN;
  }

  public boolean isBrowser(long peerId) {
    return !PeerIds.isServer(peerId) && toFraction(browserSeed + peerId) < settings.browserShare();
  }

  /** Returns the class that STUN shows a browser. */
  public Reachability getBrowserClass(long peerId) {
    RouterKind kind = getKind(peerId);
    return kind == RouterKind.DEPENDENT_MAPPING || kind == RouterKind.UDP_BLOCKED
        ? Reachability.SERVERS_ONLY
        : Reachability.WEBRTC;
  }

  /** Returns whether no packet passes between two peers, whatever their routers. */
  public boolean isFailedPair(long firstId, long secondId) {
    return settings.failedPairShare() > 0
        && !PeerIds.isServer(firstId)
        && !PeerIds.isServer(secondId)
        && toFraction(
                Hashing.mixBits(pairSeed + Math.min(firstId, secondId))
                    + Math.max(firstId, secondId))
            < settings.failedPairShare();
  }

  /** Returns whether perfect NAT traversal would connect the viewer to the source. */
  public boolean canConnect(long sourceId, long viewerId) {
    return getKind(sourceId).canServe(getKind(viewerId)) && !isFailedPair(sourceId, viewerId);
  }

  private static double toFraction(long value) {
    return (Hashing.mixBits(value) >>> 11) * 0x1p-53;
  }
}
