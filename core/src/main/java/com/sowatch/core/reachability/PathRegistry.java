package com.sowatch.core.reachability;

import static java.util.Objects.requireNonNull;

import com.sowatch.core.Authenticator;
import com.sowatch.core.Sender;
import com.sowatch.core.member.Member;
import com.sowatch.protocol.Connectivity;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Hashing;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.Mapping;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.Role;
import java.util.EnumMap;
import java.util.Map;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Keeps each member's {@link PathState} current, and groups the members that share a router. */
public final class PathRegistry {
  /** Makes the authenticator bind a cookie to an origin, port included. */
  private record OriginSender(long getPeerId, Role getRole, Endpoint getAddress)
      implements Sender {}

  private final Authenticator authenticator;
  private final Long2ObjectHashMap<Member> ringsByAddressKey = new Long2ObjectHashMap<>();
  private final Map<Reachability, Integer> viewerCounts = new EnumMap<>(Reachability.class);

  public PathRegistry(Authenticator authenticator) {
    this.authenticator = authenticator;
  }

  /** Describes a viewer that is no member. */
  public static void describeViewer(Member viewer, Endpoint address, Reachability reachability) {
    viewer.path.addressKey = computeAddressKey(address);
    viewer.path.reachability = reachability;
    viewer.path.reported = reachability;
  }

  /**
   * Applies an exchange's {@code connectivity}.
   *
   * @return the mapping to tell the member, or null if it has echoed that one
   */
  public @Nullable Mapping updateMember(
      Member member,
      Sender sender,
      @Nullable Connectivity connectivity,
      boolean isEchoFresh,
      long nowMs) {
    PathState path = member.path;
    Connectivity report = connectivity == null ? Connectivity.NONE : connectivity;
    Endpoint origin = connectivity == null || member.isServer ? null : sender.getOrigin();
    updateDetails(member, computeAddressKey(sender.getAddress()), report, origin);
    // Storing even the same reference makes the collector scan the member.
    if (path.reported != report.reachability()) {
      path.reported = report.reachability();
    }
    path.isTcpOnly = origin == null || path.reported == Reachability.UDP_BLOCKED;
    setClass(member, connectivity == null ? Reachability.UNKNOWN : inferClass(member, origin));
    path.isOriginProved = false;
    path.isOriginAddressProved = false;
    if (origin == null) {
      return null;
    }
    if (origin.port() != path.originPort
        || origin.addressLow() != path.originLow
        || origin.addressHigh() != path.originHigh) {
      if (path.originPort >= 0) {
        path.originChangedMs = nowMs;
        path.failedPairs = null;
      }
      path.originHigh = origin.addressHigh();
      path.originLow = origin.addressLow();
      path.originPort = origin.port();
      if (path.failedPairs != null && path.failedPairs.isOutdated(path)) {
        path.failedPairs = null;
      }
      path.mappingCookie =
          authenticator.computeCookie(new OriginSender(member.peerId, sender.getRole(), origin));
    }
    boolean isEchoed = report.mappingCookie() == path.mappingCookie;
    path.isOriginProved = isEchoed && isEchoFresh;
    // A stamp is bound to the address that the token attests, if there is one.
    path.isOriginAddressProved =
        isEchoFresh && (isEchoed || origin.hasSameAddress(sender.getAddress()));
    return isEchoed
        ? null
        : new Mapping(sender.getAddress().withPort(origin.port()), path.mappingCookie);
  }

  public void removeMember(Member member) {
    leaveRing(member);
    addCount(member.path, -1);
  }

  /** Returns the viewers and peers that this leader has heard from and still knows, by class. */
  public Map<Reachability, Integer> getViewerCounts() {
    return Map.copyOf(viewerCounts);
  }

  int getViewerCount(Reachability reachability) {
    return viewerCounts.getOrDefault(reachability, 0);
  }

  private void addCount(PathState path, int delta) {
    if (path.isCounted) {
      viewerCounts.merge(
          path.reachability, delta, (count, _) -> count + delta == 0 ? null : count + delta);
    }
  }

  /** Without datagrams no notice arrives, so only an open peer remains a source. */
  private static Reachability inferClass(Member member, @Nullable Endpoint origin) {
    PathState path = member.path;
    if (member.isServer || path.reported == Reachability.OPEN) {
      return Reachability.OPEN;
    }
    if (origin == null) {
      return Reachability.UDP_BLOCKED;
    }
    // Most NATs are of this class, and the member reports another one within a round trip.
    return path.reported == Reachability.UNKNOWN && path.localEndpoint != null
        ? Reachability.INDEPENDENT_MAPPING
        : path.reported;
  }

  private void setClass(Member member, Reachability reachability) {
    PathState path = member.path;
    if (path.isCounted != member.isServer && path.reachability == reachability) {
      return;
    }
    addCount(path, -1);
    path.isCounted = !member.isServer;

    member.index.isIndexKeyOutdated |= path.reachability != reachability;
    path.reachability = reachability;
    addCount(path, 1);
  }

  private void updateDetails(
      Member member, long addressKey, Connectivity report, @Nullable Endpoint origin) {
    PathState path = member.path;
    // A tracker in the same private network sees the local endpoint itself.
    Endpoint local =
        origin == null || origin.equals(report.localEndpoint()) ? null : report.localEndpoint();
    KeyFingerprint key = report.keyFingerprint();
    long detailsHash =
        (local == null ? 0 : local.addressLow() << Character.SIZE | local.port())
            + (key == null ? 0 : Hashing.mixBits(key.word0()));
    if (addressKey != path.addressKey || detailsHash != path.detailsHash) {
      leaveRing(member);
      path.addressKey = addressKey;
      path.detailsHash = detailsHash;
      path.localEndpoint = local;
      path.keyFingerprint = key;
      if (local != null) {
        joinRing(member);
      }
    }
  }

  private void joinRing(Member member) {
    Member previous = ringsByAddressKey.put(member.path.addressKey, member);
    Member next = previous == null ? member : requireNonNull(previous.path.nextNeighbour);
    link(previous == null ? member : previous, member);
    link(member, next);
  }

  private void leaveRing(Member member) {
    Member next = member.path.nextNeighbour;
    if (next == member) {
      ringsByAddressKey.remove(member.path.addressKey);
    } else if (next != null) {
      link(requireNonNull(member.path.previousNeighbour), next);
      ringsByAddressKey.put(member.path.addressKey, next);
    }
    member.path.nextNeighbour = null;
    member.path.previousNeighbour = null;
  }

  private static void link(Member previous, Member next) {
    previous.path.nextNeighbour = next;
    next.path.previousNeighbour = previous;
  }

  static long computeAddressKey(Endpoint address) {
    return Hashing.mixBits(Hashing.mixBits(address.addressHigh()) ^ address.addressLow()) | 1;
  }
}
