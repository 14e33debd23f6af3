package com.sowatch.client.logic;

import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Connectivity;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.Mapping;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.Reflection;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.source.TrackerTransport;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds the viewer's {@link Connectivity} to each exchange, and knows when it cannot wait. */
final class ConnectivityReporter implements TrackerTransport {
  private static final int MAX_COOKIE_COUNT = 8;

  /** A router that preserves ports can give a new private address the previous mapping. */
  private static final int LOCAL_CHECK_INTERVAL_MS = 10_000;

  /** Each tracker sees a dependent mapping at another port. */
  private record ShardCookie(int shardId, long cookie) {}

  final RelayCapacity relayCapacity = new RelayCapacity();

  private final ViewerEnvironment environment;
  private final ReachabilityClassifier classifier;
  private final PathTable paths;

  /** The newest first. */
  private final List<ShardCookie> cookies = new ArrayList<>(1);

  private @Nullable KeyFingerprint keyFingerprint;
  private @Nullable Endpoint localEndpoint;
  private @Nullable Endpoint mappedEndpoint;
  private @Nullable Reachability browserReachability;
  private long nextLocalCheckMs;
  private boolean hasUdpTransfers = true;
  private boolean isTranslated;
  private boolean isServersOnly;
  private boolean isReportDue;

  ConnectivityReporter(ViewerEnvironment environment, PathTable paths, long incarnation) {
    this.environment = environment;
    this.paths = paths;
    classifier = new ReachabilityClassifier(environment, incarnation);
  }

  void setKeyFingerprint(KeyFingerprint fingerprint) {
    keyFingerprint = fingerprint;
  }

  void disableUdpTransfers() {
    hasUdpTransfers = false;
  }

  /** A probe would classify the gateway, so a browser's class comes from STUN. */
  void setBrowserReachability(Reachability reachability) {
    isReportDue |= browserReachability != null && browserReachability != reachability;
    browserReachability = reachability;
  }

  void setServersOnly(boolean isNowServersOnly) {
    isReportDue |= isServersOnly != isNowServersOnly;
    isServersOnly = isNowServersOnly;
  }

  Reachability getReachability() {
    if (isServersOnly) {
      return Reachability.SERVERS_ONLY;
    }
    if (browserReachability != null) {
      return browserReachability;
    }
    return hasUdpTransfers ? classifier.getReachability() : Reachability.UDP_BLOCKED;
  }

  @Override
  public void send(Endpoint tracker, Exchange exchange) {
    if (cookies.isEmpty() && localEndpoint == null) {
      readLocalEndpoint();
    }
    var connectivity =
        new Connectivity(
            getReachability(),
            findCookie(exchange.shardId()),
            paths.needsRendezvous(),
            localEndpoint,
            exchange.offer() == null ? null : keyFingerprint,
            getReachability() == Reachability.OPEN ? relayCapacity.getSlotCount() : 0);
    environment.send(tracker, exchange.withConnectivity(connectivity));
  }

  /** Returns whether the viewer's mapping has changed, which ends its paths. */
  boolean onAcknowledged(int shardId, Acknowledgement acknowledgement, int paceMs, long nowMs) {
    Mapping mapping = acknowledgement.mapping();
    if (mapping == null || !hasUdpTransfers) {
      if (mappedEndpoint != null && nowMs >= nextLocalCheckMs) {
        updateLocalEndpoint(nowMs);
      }
      return false;
    }
    cookies.removeIf(old -> old.shardId() == shardId);
    cookies.add(0, new ShardCookie(shardId, mapping.cookie()));
    if (cookies.size() > MAX_COOKIE_COUNT) {
      cookies.remove(MAX_COOKIE_COUNT);
    }
    mappedEndpoint = mapping.endpoint();
    updateLocalEndpoint(nowMs);
    return classifier.onMapping(mapping.endpoint(), paceMs, nowMs);
  }

  void onReflection(Reflection reflection, long nowMs) {
    Reachability previous = classifier.getReachability();
    classifier.onReflection(reflection, nowMs);
    Reachability current = classifier.getReachability();
    // Until it is told, a shard assumes an independent mapping behind a NAT, and none elsewhere.
    isReportDue |=
        current != previous
            && (current == Reachability.DEPENDENT_MAPPING
                || (current == Reachability.INDEPENDENT_MAPPING && !isTranslated));
  }

  /** Returns whether the shards should be told something now, and not in the next heartbeat. */
  boolean takeDueReport() {
    boolean wasDue = paths.takeReminder() || isReportDue;
    isReportDue = false;
    return wasDue;
  }

  long poll(TrackerDirectory directory, long nowMs) {
    return browserReachability == null ? classifier.poll(directory, nowMs) : Long.MAX_VALUE;
  }

  private void updateLocalEndpoint(long nowMs) {
    nextLocalCheckMs = nowMs + LOCAL_CHECK_INTERVAL_MS;
    readLocalEndpoint();
    isTranslated = localEndpoint != null && !localEndpoint.equals(mappedEndpoint);
    environment.answerLocalQueries(isTranslated ? localEndpoint : null);
  }

  private void readLocalEndpoint() {
    Endpoint local = environment.getLocalEndpoint();
    localEndpoint = local != null && Connectivity.isLocalEndpoint(local) ? local : null;
  }

  /** For a new shard, the newest cookie is right unless the mapping is dependent. */
  private long findCookie(int shardId) {
    for (ShardCookie known : cookies) {
      if (known.shardId() == shardId) {
        return known.cookie();
      }
    }
    return cookies.isEmpty() ? 0 : cookies.get(0).cookie();
  }
}
