package com.sowatch.core.reachability;

import com.sowatch.core.Traversal;
import com.sowatch.core.member.Members;
import com.sowatch.core.member.Supplies;
import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.PathKind;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.Ticket;

/** Decides which peers a viewer can connect to, how, and what each class of peer is worth. */
public final class PairRules {
  /** What a viewer with a choice pays for an open peer, once as many viewers need one as exist. */
  private static final float OPEN_PEER_PRICE = 0.3f;

  private final Members members;
  private final Supplies supplies;
  private final Paths paths;
  private final Relays relays;
  private final FailedPairs failedPairs;
  private Traversal traversal = Traversal.ON;

  public PairRules(
      Members members, Supplies supplies, Paths paths, Relays relays, FailedPairs failedPairs) {
    this.members = members;
    this.supplies = supplies;
    this.paths = paths;
    this.relays = relays;
    this.failedPairs = failedPairs;
  }

  public void setTraversal(Traversal newTraversal) {
    traversal = newTraversal;
  }

  /** Returns whether viewers of one class may be given sources of another. */
  public boolean canPair(Reachability viewer, Reachability source) {
    if (viewer.isBrowser() || source.isBrowser()) {
      return traversal != Traversal.OFF && viewer.canFetchFrom(source);
    }
    return switch (traversal) {
      case ON -> viewer.canFetchFrom(source);
      case OFF -> Reachability.UDP_BLOCKED.canFetchFrom(source);
      case BLIND -> source != Reachability.UDP_BLOCKED;
    };
  }

  /** Returns whether {@code viewer} may get a new lease on the peer {@code source}. */
  public boolean canConnect(int viewer, int source, long nowMs) {
    return (canPair(paths.getViewerClass(viewer, nowMs), paths.getReachability(source))
            || canPairLocally(viewer, source))
        && !hasFailed(viewer, source, nowMs);
  }

  /** Returns whether no path has recently opened from the viewer's address to {@code source}. */
  public boolean hasFailed(int viewer, int source, long nowMs) {
    return failedPairs.hasFailed(paths.getAddressKey(viewer), source, nowMs);
  }

  /** Returns whether {@code end} may be the viewer or the source of a relayed path. */
  public boolean canUseRelay(int end) {
    return traversal == Traversal.ON
        && relays.canDial(end)
        && !paths.getReachability(end).isBrowser();
  }

  /** Returns whether the shard can tell {@code source} to dial a relay. */
  public boolean canSendRelayNotice(int source) {
    return canUseRelay(source) && paths.isOriginAddressProved(source);
  }

  /** Returns whether a lease may be renewed. Failures with other sources do not end it. */
  public boolean canStayConnected(int viewer, int source) {
    Reachability viewerClass = paths.getUsableClass(viewer);
    Reachability sourceClass = paths.getReachability(source);
    // A new leader has not heard the source of an inherited lease yet.
    return canPair(viewerClass, sourceClass)
        || (viewerClass == Reachability.WEBRTC && sourceClass == Reachability.UNKNOWN)
        || canPairLocally(viewer, source);
  }

  /** Records that no path opened, and returns whether that counts against {@code source}. */
  public boolean recordFailure(int viewer, int source, long nowMs) {
    long addressKey = paths.getAddressKey(viewer);
    return !failedPairs.hasFailed(addressKey, source, nowMs)
        && paths.findPathResetMs(viewer, source) < nowMs - FailedPairs.MAX_ATTEMPT_MS
        && failedPairs.recordFailure(
            viewer,
            members.getPeerId(viewer),
            addressKey,
            source,
            paths.computeOriginKey(source),
            nowMs);
  }

  /** Returns what a source's class adds to its score: the loss to the viewers that need it more. */
  public float getClassPrice(Reachability viewer, Reachability source) {
    if (traversal != Traversal.ON || source != Reachability.OPEN || viewer.needsOpenSource()) {
      return 0;
    }
    float dependentCount =
        paths.getViewerCount(Reachability.DEPENDENT_MAPPING)
            + paths.getViewerCount(Reachability.UDP_BLOCKED);
    int openCount = Math.max(1, paths.getViewerCount(Reachability.OPEN));
    return OPEN_PEER_PRICE * Math.min(1, dependentCount / openCount);
  }

  /** Tells {@code viewer} how to connect to {@code source}. */
  public Assignment createAssignment(int viewer, int source, int endPiece, Ticket ticket) {
    PathKind kind = selectPathKind(viewer, source);
    Endpoint endpoint = supplies.getEndpoint(source, members.getFamily(viewer));
    return new Assignment(
        members.getPeerId(source),
        members.isServer(source),
        kind == PathKind.TCP ? endpoint : endpoint.withPort(paths.getOriginPort(source)),
        endPiece,
        ticket,
        kind,
        paths.isBehindSameRouter(viewer, source) ? paths.getLocalEndpoint(source) : null,
        paths.findKeyFingerprint(source));
  }

  /**
   * An open peer behind a NAT may still filter by address, which one tracker cannot test. A browser
   * gets the viewer's signal instead.
   */
  public boolean needsNotice(int viewer, int source) {
    PathKind kind = selectPathKind(viewer, source);
    return traversal != Traversal.OFF
        && !paths.getReachability(source).isBrowser()
        && (kind == PathKind.RENDEZVOUS
            || (kind == PathKind.DIRECT && paths.hasLocalEndpoint(source)));
  }

  private boolean canPairLocally(int viewer, int source) {
    return traversal != Traversal.OFF && paths.isBehindSameRouter(viewer, source);
  }

  private PathKind selectPathKind(int viewer, int source) {
    Reachability sourceClass = paths.getReachability(source);
    if (paths.isTcpOnly(viewer) || paths.isTcpOnly(source) || sourceClass == Reachability.UNKNOWN) {
      return PathKind.TCP;
    }
    return sourceClass == Reachability.OPEN ? PathKind.DIRECT : PathKind.RENDEZVOUS;
  }
}
