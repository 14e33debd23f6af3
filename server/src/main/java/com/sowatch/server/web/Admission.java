package com.sowatch.server.web;

import com.sowatch.protocol.Endpoint;
import com.sowatch.server.account.TrustedProxies;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** Decides which browsers may connect, and what they are told first. Thread-safe. */
final class Admission {
  /** No match needs escaping in JSON. */
  static final String HOST_PATTERN = "[\\w.-]+|\\[[\\p{XDigit}:.]+]";

  private static final Pattern HOST_HEADER = Pattern.compile("(" + HOST_PATTERN + ")(?::\\d+)?");

  private final WebGatewayConfig config;
  private final TrackerTable trackers;
  private final TrustedProxies proxies;
  private final List<Integer> stunPorts;
  private final Long2LongHashMap countsByNetwork = new Long2LongHashMap(0);
  private int connectionCount;
  private volatile boolean isStopping;

  Admission(WebGatewayConfig config, TrackerTable trackers, List<Integer> stunPorts) {
    this.config = config;
    this.trackers = trackers;
    this.stunPorts = stunPorts;
    proxies = new TrustedProxies(config.trustedProxies(), config.forwardedHeader());
  }

  InetAddress findClientAddress(InetAddress remoteAddress, HttpHeaders headers) {
    // A proxy may add its hop as a header of its own, after the client's.
    return proxies.findClientAddress(remoteAddress, name -> String.join(",", headers.getAll(name)));
  }

  /** Returns why a new connection would be refused whatever its address, or null. */
  synchronized @Nullable CloseCause findRefusal() {
    if (isStopping) {
      return CloseCause.STOPPING;
    }
    if (trackers.isEmpty()) {
      return CloseCause.NOT_READY;
    }
    return connectionCount >= config.maxConnectionCount() ? CloseCause.FULL : null;
  }

  /** Returns the refusal, or null if the connection counts until {@link #removeConnection}. */
  synchronized @Nullable CloseCause addConnection(Endpoint address) {
    CloseCause refusal = findRefusal();
    if (refusal != null) {
      return refusal;
    }
    long addressCount = countsByNetwork.get(address.getSubscriberNetwork());
    if (addressCount >= config.maxAddressConnectionCount()) {
      return CloseCause.ADDRESS_FULL;
    }
    countsByNetwork.put(address.getSubscriberNetwork(), addressCount + 1);
    connectionCount++;
    return null;
  }

  synchronized void removeConnection(Endpoint address) {
    connectionCount--;
    long addressCount = countsByNetwork.remove(address.getSubscriberNetwork());
    if (addressCount > 1) {
      countsByNetwork.put(address.getSubscriberNetwork(), addressCount - 1);
    }
  }

  synchronized int getConnectionCount() {
    return connectionCount;
  }

  void stopAdmitting() {
    isStopping = true;
  }

  /** Returns the first message of an accepted connection. */
  String formatGreeting(InetAddress address, HttpHeaders headers) {
    Matcher header =
        HOST_HEADER.matcher(
            Objects.requireNonNullElse(config.stunHost(), headers.get(HttpHeaderNames.HOST, "")));
    String urls =
        header.matches()
            ? stunPorts.stream()
                .map(port -> "\"stun:" + header.group(1) + ":" + port + "\"")
                .collect(Collectors.joining(","))
            : "";
    return "{\"address\":\""
        + NetUtil.toAddressString(address)
        + "\",\"stun_urls\":["
        + urls
        + "]}";
  }
}
