package com.sowatch.core.reachability;

import com.sowatch.core.Traversal;
import com.sowatch.core.member.Member;
import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.PathKind;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.Ticket;
import java.util.Objects;

/** Decides which peers a viewer can connect to, how, and what each class of peer is worth. */
public final class PairRules {
  /** What a viewer with a choice pays for an open peer, once as many viewers need one as exist. */
  private static final float OPEN_PEER_PRICE = 0.3f;

  private final PathRegistry registry;
  private Traversal traversal = Traversal.ON;

  public PairRules(PathRegistry registry) {
    this.registry = registry;
  }

  public void setTraversal(Traversal newTraversal) {
    traversal = newTraversal;
  }

  /** Returns whether viewers of one class may be given sources of another. */
  public boolean canPair(Reachability viewer, Reachability source) {
    return switch (traversal) {
      case ON -> viewer.canFetchFrom(source);
      case OFF -> Reachability.UDP_BLOCKED.canFetchFrom(source);
      case BLIND -> source != Reachability.UDP_BLOCKED;
    };
  }

  /** Returns whether {@code viewer} may get a new lease on the peer {@code source}. */
  public boolean canConnect(Member viewer, Member source, long nowMs) {
    return (canPair(viewer.path.getViewerClass(nowMs), source.path.reachability)
            || canPairLocally(viewer, source))
        && !FailedPairs.hasFailed(viewer, source, nowMs);
  }

  /** Returns whether {@code end} may be the viewer or the source of a relayed path. */
  public boolean canUseRelay(Member end) {
    return traversal == Traversal.ON && end.relay.canDial;
  }

  /** Returns whether the shard can tell {@code source} to dial a relay. */
  public boolean canSendRelayNotice(Member source) {
    return canUseRelay(source) && source.path.isOriginAddressProved;
  }

  /** Returns whether a lease may be renewed. Failures with other sources do not end it. */
  public boolean canStayConnected(Member viewer, Member source) {
    Reachability viewerClass =
        viewer.path.isTcpOnly ? Reachability.UDP_BLOCKED : viewer.path.reported;
    Reachability sourceClass = source.path.reachability;
    return canPair(viewerClass, sourceClass) || canPairLocally(viewer, source);
  }

  private boolean canPairLocally(Member viewer, Member source) {
    return traversal != Traversal.OFF && isBehindSameRouter(viewer, source);
  }

  /** Returns what a source's class adds to its score: the loss to the viewers that need it more. */
  public float getClassPrice(Reachability viewer, Reachability source) {
    if (traversal != Traversal.ON || source != Reachability.OPEN || viewer.needsOpenSource()) {
      return 0;
    }
    float dependentCount =
        registry.getViewerCount(Reachability.DEPENDENT_MAPPING)
            + registry.getViewerCount(Reachability.UDP_BLOCKED);
    int openCount = Math.max(1, registry.getViewerCount(Reachability.OPEN));
    return OPEN_PEER_PRICE * Math.min(1, dependentCount / openCount);
  }

  /** A token may attest any address, so the origins must match too. */
  public static boolean isBehindSameRouter(Member viewer, Member source) {
    PathState first = viewer.path;
    PathState second = source.path;
    return first.addressKey == second.addressKey
        && first.localEndpoint != null
        && second.localEndpoint != null
        && !first.isTcpOnly
        && !second.isTcpOnly
        && first.originLow == second.originLow
        && first.originHigh == second.originHigh;
  }

  /** Tells {@code viewer} how to connect to {@code source}. */
  public static Assignment createAssignment(
      Member viewer, Member source, int endPiece, Ticket ticket) {
    PathKind kind = selectPathKind(viewer, source);
    Endpoint endpoint = Objects.requireNonNull(source.findEndpoint(viewer.family));
    return new Assignment(
        source.peerId,
        source.isServer,
        kind == PathKind.TCP ? endpoint : endpoint.withPort(source.path.originPort),
        endPiece,
        ticket,
        kind,
        isBehindSameRouter(viewer, source) ? source.path.localEndpoint : null,
        source.path.keyFingerprint);
  }

  /** An open peer behind a NAT may still filter by address, which one tracker cannot test. */
  boolean needsNotice(Member viewer, Member source) {
    PathKind kind = selectPathKind(viewer, source);
    return traversal != Traversal.OFF
        && (kind == PathKind.RENDEZVOUS
            || (kind == PathKind.DIRECT && source.path.localEndpoint != null));
  }

  private static PathKind selectPathKind(Member viewer, Member source) {
    if (viewer.path.isTcpOnly
        || source.path.isTcpOnly
        || source.path.reachability == Reachability.UNKNOWN) {
      return PathKind.TCP;
    }
    return source.path.reachability == Reachability.OPEN ? PathKind.DIRECT : PathKind.RENDEZVOUS;
  }
}
