package com.sowatch.core.reachability;

import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.Authenticator;
import com.sowatch.core.Sender;
import com.sowatch.core.flat.FlagColumn;
import com.sowatch.core.flat.HashIndex;
import com.sowatch.core.flat.IntColumn;
import com.sowatch.core.flat.LongColumn;
import com.sowatch.core.flat.RowLayout;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.flat.TimeColumn;
import com.sowatch.core.member.MemberLayout;
import com.sowatch.core.member.Members;
import com.sowatch.protocol.Connectivity;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Hashing;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.Mapping;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.Role;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How to reach each member, and which members share a router. Each exchange restates it, so none of
 * it is logged.
 */
@SuppressWarnings("EnumOrdinal") // Ordinals are kept in flat columns, and never logged.
public final class Paths {
  /** Makes the authenticator bind a cookie to an origin, port included. */
  private record OriginSender(long getPeerId, Role getRole, Endpoint getAddress)
      implements Sender {}

  private static final Reachability[] CLASSES = Reachability.values();
  private static final int NO_ORIGIN = -1;
  private static final int NO_LOCAL_PORT = 0;

  private static final RowLayout.Segment SEGMENT = MemberLayout.PATHS;
  private static final IntColumn CLASS = SEGMENT.addInt(3);

  /** The class that it last reported, which an exchange over HTTPS does not change. */
  private static final IntColumn REPORTED_CLASS = SEGMENT.addInt(3);

  private static final FlagColumn IS_TCP_ONLY = SEGMENT.addFlag();
  private static final FlagColumn IS_COUNTED = SEGMENT.addFlag();
  private static final FlagColumn IS_ORIGIN_PROVED = SEGMENT.addFlag();
  private static final FlagColumn IS_ORIGIN_ADDRESS_PROVED = SEGMENT.addFlag();
  private static final FlagColumn HAS_FINGERPRINT = SEGMENT.addFlag();
  private static final IntColumn LOCAL_PORT = SEGMENT.addInt(16);
  private static final LongColumn ADDRESS_KEY = SEGMENT.addLong();
  private static final TimeColumn ORIGIN_CHANGED_MS = SEGMENT.addTime();

  // A ring of the members behind the same public address that have a local endpoint.
  private static final IntColumn NEXT_NEIGHBOUR = SEGMENT.addInt(MemberLayout.MEMBER_BITS);
  private static final IntColumn PREVIOUS_NEIGHBOUR = SEGMENT.addInt(MemberLayout.MEMBER_BITS);

  private static final IntColumn LOCAL_ADDRESS = SEGMENT.addInt(32);

  // The origin of its latest datagram.
  private static final IntColumn ORIGIN_PORT = SEGMENT.addInt(17, NO_ORIGIN);
  private static final LongColumn ORIGIN_HIGH = SEGMENT.addLong();
  private static final LongColumn ORIGIN_LOW = SEGMENT.addLong();
  private static final LongColumn MAPPING_COOKIE = SEGMENT.addLong();

  private static final LongColumn FINGERPRINT_0 = SEGMENT.addLong();
  private static final LongColumn FINGERPRINT_1 = SEGMENT.addLong();
  private static final LongColumn FINGERPRINT_2 = SEGMENT.addLong();
  private static final LongColumn FINGERPRINT_3 = SEGMENT.addLong();

  private final Rows rows;
  private final Members members;
  private final FailedPairs failedPairs;
  private final Authenticator authenticator;
  private final HashIndex ringsByAddressKey = new HashIndex(0, row -> getAddressKey((int) row));

  /** By class, the viewers and peers that this leader has heard from and still knows. */
  private final int[] viewerCounts = new int[CLASSES.length];

  public Paths(Rows rows, Members members, FailedPairs failedPairs, Authenticator authenticator) {
    this.rows = rows;
    this.members = members;
    this.failedPairs = failedPairs;
    this.authenticator = authenticator;
  }

  /** Describes a transient member. */
  public void describeViewer(int viewer, Endpoint address, Reachability reachability) {
    rows.set(viewer, ADDRESS_KEY, computeAddressKey(address));
    rows.set(viewer, CLASS, reachability.ordinal());
    rows.set(viewer, REPORTED_CLASS, reachability.ordinal());
  }

  /**
   * Applies an exchange's {@code connectivity}.
   *
   * @return the mapping to tell the member, or null if it has echoed that one
   */
  public @Nullable Mapping updateMember(
      int member,
      Sender sender,
      @Nullable Connectivity connectivity,
      boolean isEchoFresh,
      long nowMs) {
    Connectivity report = connectivity == null ? Connectivity.NONE : connectivity;
    Endpoint origin = connectivity == null || members.isServer(member) ? null : sender.getOrigin();
    updateDetails(member, computeAddressKey(sender.getAddress()), report, origin);
    rows.set(member, REPORTED_CLASS, report.reachability().ordinal());
    rows.set(
        member, IS_TCP_ONLY, origin == null || report.reachability() == Reachability.UDP_BLOCKED);
    setClass(member, connectivity == null ? Reachability.UNKNOWN : inferClass(member, origin));
    if (origin == null) {
      rows.set(member, IS_ORIGIN_PROVED, false);
      rows.set(member, IS_ORIGIN_ADDRESS_PROVED, false);
      return null;
    }
    if (origin.port() != getOriginPort(member)
        || origin.addressLow() != rows.get(member, ORIGIN_LOW)
        || origin.addressHigh() != rows.get(member, ORIGIN_HIGH)) {
      replaceOrigin(member, sender.getRole(), origin, nowMs);
    }
    long cookie = rows.get(member, MAPPING_COOKIE);
    boolean isEchoed = report.mappingCookie() == cookie;
    rows.set(member, IS_ORIGIN_PROVED, isEchoed && isEchoFresh);
    // A stamp is bound to the address that the token attests, if there is one.
    rows.set(
        member,
        IS_ORIGIN_ADDRESS_PROVED,
        isEchoFresh && (isEchoed || members.hasAddress(member, origin)));
    return isEchoed ? null : new Mapping(members.getEndpoint(member, origin.port()), cookie);
  }

  public void removeMember(int member) {
    leaveRing(member);
    addCount(member, -1);
  }

  /** Returns the viewers and peers that this leader has heard from and still knows, by class. */
  public Map<Reachability, Integer> getViewerCounts() {
    return Arrays.stream(CLASSES)
        .filter(reachability -> getViewerCount(reachability) > 0)
        .collect(Collectors.toUnmodifiableMap(reachability -> reachability, this::getViewerCount));
  }

  /** Returns the class by which the member is indexed, if it is a source. */
  public Reachability getReachability(int member) {
    return CLASSES[rows.get(member, CLASS)];
  }

  /** Returns the class by which sources are chosen for the viewer. */
  public Reachability getViewerClass(int viewer, long nowMs) {
    if (isTcpOnly(viewer)) {
      return getUsableClass(viewer);
    }
    Reachability reachability = getReachability(viewer);
    if (!failedPairs.needsOpenSource(viewer, nowMs)) {
      return reachability;
    }
    return reachability.isBrowser() ? Reachability.SERVERS_ONLY : Reachability.DEPENDENT_MAPPING;
  }

  /** Returns whether the latest exchange showed that the member receives at its origin. */
  public boolean isOriginProved(int member) {
    return rows.get(member, IS_ORIGIN_PROVED);
  }

  /** Returns whether it showed at least that the member receives at that address. */
  public boolean isOriginAddressProved(int member) {
    return rows.get(member, IS_ORIGIN_ADDRESS_PROVED);
  }

  public Endpoint getOrigin(int member) {
    return new Endpoint(
        rows.get(member, ORIGIN_HIGH), rows.get(member, ORIGIN_LOW), getOriginPort(member));
  }

  public @Nullable KeyFingerprint findKeyFingerprint(int member) {
    return rows.get(member, HAS_FINGERPRINT)
        ? new KeyFingerprint(
            rows.get(member, FINGERPRINT_0),
            rows.get(member, FINGERPRINT_1),
            rows.get(member, FINGERPRINT_2),
            rows.get(member, FINGERPRINT_3))
        : null;
  }

  /** Returns the next member behind the same public address, if any. The members form a ring. */
  public int getNextNeighbour(int member) {
    return rows.get(member, NEXT_NEIGHBOUR);
  }

  /** Returns when the mapping of either end last changed, which ended any path between them. */
  public long findPathResetMs(int first, int second) {
    return Math.max(rows.get(first, ORIGIN_CHANGED_MS), rows.get(second, ORIGIN_CHANGED_MS));
  }

  /** A token may attest any address, so the origins must match too. */
  public boolean isBehindSameRouter(int first, int second) {
    return hasLocalEndpoint(first)
        && getAddressKey(first) == getAddressKey(second)
        && hasLocalEndpoint(second)
        && !isTcpOnly(first)
        && !isTcpOnly(second)
        && rows.get(first, ORIGIN_LOW) == rows.get(second, ORIGIN_LOW)
        && rows.get(first, ORIGIN_HIGH) == rows.get(second, ORIGIN_HIGH);
  }

  int getViewerCount(Reachability reachability) {
    return viewerCounts[reachability.ordinal()];
  }

  /** Returns the reported class, or what remains of it without datagrams. */
  Reachability getUsableClass(int viewer) {
    Reachability reported = getReportedClass(viewer);
    if (!isTcpOnly(viewer)) {
      return reported;
    }
    return reported.isBrowser() ? Reachability.SERVERS_ONLY : Reachability.UDP_BLOCKED;
  }

  private Reachability getReportedClass(int member) {
    return CLASSES[rows.get(member, REPORTED_CLASS)];
  }

  boolean isTcpOnly(int member) {
    return rows.get(member, IS_TCP_ONLY);
  }

  /** Returns a hash of the public address, which is never 0 once it is known. */
  long getAddressKey(int member) {
    return rows.get(member, ADDRESS_KEY);
  }

  int getOriginPort(int member) {
    return rows.get(member, ORIGIN_PORT);
  }

  /** Returns a hash of the origin, or 0 if that is unknown. */
  long computeOriginKey(int member) {
    int port = getOriginPort(member);
    return port == NO_ORIGIN ? 0 : computeAddressKey(getOrigin(member)) + 2L * port;
  }

  boolean hasLocalEndpoint(int member) {
    return rows.get(member, LOCAL_PORT) != NO_LOCAL_PORT;
  }

  Endpoint getLocalEndpoint(int member) {
    return Endpoint.fromIpv4(rows.get(member, LOCAL_ADDRESS), rows.get(member, LOCAL_PORT));
  }

  private void replaceOrigin(int member, Role role, Endpoint origin, long nowMs) {
    if (getOriginPort(member) != NO_ORIGIN) {
      rows.set(member, ORIGIN_CHANGED_MS, nowMs);
    }
    if (!hasSameMapping(member, origin, failedPairs.getOriginKey(member))) {
      failedPairs.forgetPairs(member);
    }
    rows.set(member, ORIGIN_HIGH, origin.addressHigh());
    rows.set(member, ORIGIN_LOW, origin.addressLow());
    rows.set(member, ORIGIN_PORT, origin.port());
    var sender = new OriginSender(members.getPeerId(member), role, origin);
    rows.set(member, MAPPING_COOKIE, authenticator.computeCookie(sender));
  }

  /**
   * Returns whether failures at the origin with {@code originKey} also hold for the new {@code
   * origin}. A dependent mapping has another port for each destination, and so for each leader.
   */
  private boolean hasSameMapping(int member, Endpoint origin, long originKey) {
    if (originKey == 0) {
      return getOriginPort(member) == NO_ORIGIN;
    }
    long doubledPort = originKey - computeAddressKey(origin);
    return getReportedClass(member) == Reachability.DEPENDENT_MAPPING
        ? doubledPort >= 0 && doubledPort <= 2L * Character.MAX_VALUE
        : doubledPort == 2L * origin.port();
  }

  private void addCount(int member, int change) {
    viewerCounts[rows.get(member, CLASS)] += rows.get(member, IS_COUNTED) ? change : 0;
  }

  /** Without datagrams no notice arrives, so only an open peer remains a source. */
  private Reachability inferClass(int member, @Nullable Endpoint origin) {
    Reachability reported = getReportedClass(member);
    if (members.isServer(member) || reported == Reachability.OPEN) {
      return Reachability.OPEN;
    }
    if (origin == null) {
      return getUsableClass(member);
    }
    // Most NATs are of this class, and the member reports another one within a round trip.
    return reported == Reachability.UNKNOWN && hasLocalEndpoint(member)
        ? Reachability.INDEPENDENT_MAPPING
        : reported;
  }

  private void setClass(int member, Reachability reachability) {
    addCount(member, -1);
    rows.set(member, IS_COUNTED, !members.isServer(member));
    rows.set(member, CLASS, reachability.ordinal());
    addCount(member, 1);
  }

  private void updateDetails(
      int member, long addressKey, Connectivity report, @Nullable Endpoint origin) {
    // A tracker in the same private network sees the local endpoint itself. Browsers signal theirs.
    Endpoint local =
        origin == null || origin.equals(report.localEndpoint()) || report.reachability().isBrowser()
            ? null
            : report.localEndpoint();
    int localAddress = local == null ? 0 : (int) local.addressLow();
    int localPort = local == null ? NO_LOCAL_PORT : local.port();
    KeyFingerprint key = report.keyFingerprint();
    if (addressKey == getAddressKey(member)
        && localAddress == rows.get(member, LOCAL_ADDRESS)
        && localPort == rows.get(member, LOCAL_PORT)
        && hasFingerprint(member, key)) {
      return;
    }
    leaveRing(member);
    rows.set(member, ADDRESS_KEY, addressKey);
    rows.set(member, LOCAL_ADDRESS, localAddress);
    rows.set(member, LOCAL_PORT, localPort);
    rows.set(member, HAS_FINGERPRINT, key != null);
    if (key != null) {
      rows.set(member, FINGERPRINT_0, key.word0());
      rows.set(member, FINGERPRINT_1, key.word1());
      rows.set(member, FINGERPRINT_2, key.word2());
      rows.set(member, FINGERPRINT_3, key.word3());
    }
    if (local != null) {
      joinRing(member);
    }
  }

  /** One word tells a member's keys apart. */
  private boolean hasFingerprint(int member, @Nullable KeyFingerprint key) {
    return rows.get(member, HAS_FINGERPRINT)
        ? key != null && key.word0() == rows.get(member, FINGERPRINT_0)
        : key == null;
  }

  private void joinRing(int member) {
    int previous = (int) ringsByAddressKey.putLocation(getAddressKey(member), member);
    int next = previous == NONE ? member : getNextNeighbour(previous);
    linkNeighbours(previous == NONE ? member : previous, member);
    linkNeighbours(member, next);
  }

  private void leaveRing(int member) {
    int next = getNextNeighbour(member);
    if (next == member) {
      ringsByAddressKey.removeKey(getAddressKey(member));
    } else if (next != NONE) {
      linkNeighbours(rows.get(member, PREVIOUS_NEIGHBOUR), next);
      ringsByAddressKey.putLocation(getAddressKey(member), next);
    }
    rows.set(member, NEXT_NEIGHBOUR, NONE);
    rows.set(member, PREVIOUS_NEIGHBOUR, NONE);
  }

  private void linkNeighbours(int previous, int next) {
    rows.set(previous, NEXT_NEIGHBOUR, next);
    rows.set(next, PREVIOUS_NEIGHBOUR, previous);
  }

  private static long computeAddressKey(Endpoint address) {
    return Hashing.mixBits(Hashing.mixBits(address.addressHigh()) ^ address.addressLow()) | 1;
  }
}
