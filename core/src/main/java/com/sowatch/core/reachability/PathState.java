package com.sowatch.core.reachability;

import com.sowatch.core.member.Member;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.Reachability;
import org.jspecify.annotations.Nullable;

/** How to reach a member. Each exchange restates it, so only the failed pairs are logged. */
public final class PathState {
  /** The class by which it is indexed, if it is a source. */
  public Reachability reachability = Reachability.UNKNOWN;

  /** The class that it last reported, which an exchange over HTTPS does not change. */
  Reachability reported = Reachability.UNKNOWN;

  boolean isTcpOnly;
  boolean isCounted;

  /** A hash of the public address, never 0 once it is known. */
  long addressKey;

  // The origin of its latest datagram. The fields are flat, because each exchange compares them.
  long originHigh;
  long originLow;
  int originPort = -1;
  long mappingCookie;

  /** When this leader last saw that origin change. */
  long originChangedMs = Member.NEVER;

  /** Whether the latest exchange showed that the member receives at that origin. */
  boolean isOriginProved;

  /** Whether it showed at least that the member receives at that address. */
  boolean isOriginAddressProved;

  @Nullable Endpoint localEndpoint;
  @Nullable KeyFingerprint keyFingerprint;

  /** A hash of the two fields above, which spares each exchange two cache misses. */
  long detailsHash;

  // A ring of the members behind the same public address; null unless it has a local endpoint.
  @Nullable Member nextNeighbour;
  @Nullable Member previousNeighbour;

  @Nullable FailedPairs failedPairs;
  int viewerFailureCount;
  long openSourcesOnlyUntilMs = Member.NEVER;

  // The generic cell rate algorithm's state, for notices to it and for notices about it.
  long sourceNoticeMs = Member.NEVER;
  long viewerNoticeMs = Member.NEVER;

  public boolean isOriginAddressProved() {
    return isOriginAddressProved;
  }

  public @Nullable KeyFingerprint getKeyFingerprint() {
    return keyFingerprint;
  }

  /** Returns the next member behind the same public address, or null. The members form a ring. */
  public @Nullable Member getNextNeighbour() {
    return nextNeighbour;
  }

  /** Returns when the mapping of either end last changed, which ended any path between them. */
  public long findPathResetMs(PathState other) {
    return Math.max(originChangedMs, other.originChangedMs);
  }

  /** Returns the class by which sources are chosen for it. */
  public Reachability getViewerClass(long nowMs) {
    if (isTcpOnly) {
      return Reachability.UDP_BLOCKED;
    }
    return nowMs < openSourcesOnlyUntilMs ? Reachability.DEPENDENT_MAPPING : reachability;
  }

  /** Returns a hash of the origin, or 0 if that is unknown. */
  long computeOriginKey() {
    return originPort < 0 ? 0 : PathRegistry.computeAddressKey(getOrigin()) + 2L * originPort;
  }

  Endpoint getOrigin() {
    return new Endpoint(originHigh, originLow, originPort);
  }
}
