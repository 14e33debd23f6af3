package com.sowatch.source.origin;

import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.protocol.io.Urls;
import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The hosts that an {@link OriginClient} may contact, and the addresses that they may have. */
public final class HostPolicy {
  /** The public DNS has no such names (RFC 6761, 6762 and 8375). */
  private static final Pattern PRIVATE_NAME_PATTERN =
      Pattern.compile("[^.]+|.+\\.(localhost|local|internal|home\\.arpa)");

  /** What IANA does not list as globally reachable. The documentation ranges are routed nowhere. */
  private static final List<IpSubnetFilterRule> PRIVATE_IPV4_RANGES =
      parseRanges(
          "0.0.0.0/8 10.0.0.0/8 100.64.0.0/10 127.0.0.0/8 169.254.0.0/16 172.16.0.0/12"
              + " 192.0.0.0/24 192.168.0.0/16 198.18.0.0/15 224.0.0.0/3");

  private static final byte[] NAT64_PREFIX = HexFormat.of().parseHex("0064ff9b0000000000000000");
  private static final int SIX_TO_FOUR_PREFIX = 0x2002;

  /** {@code port} is -1 for 80 and 443. */
  private record Rule(String host, int port) {
    boolean matchesHost(String other) {
      return host.startsWith("*.") ? other.endsWith(host.substring(1)) : other.equals(host);
    }
  }

  private final List<Rule> rules = new ArrayList<>();
  private final boolean allowsAnyAddress;

  private HostPolicy(List<URI> urls, List<String> allowedHosts, boolean allowsAnyAddress) {
    this.allowsAnyAddress = allowsAnyAddress;
    urls.forEach(url ->
        rules.add(
            new Rule(normalizeHost(Urls.parseHost(url)), normalizePort(Urls.parsePort(url)))));
    for (String text : allowedHosts) {
      int colon = text.lastIndexOf(':');
      rules.add(
          colon > text.lastIndexOf(']')
              ? new Rule(
                  normalizeHost(text.substring(0, colon)),
                  normalizePort(Integer.parseInt(text.substring(colon + 1))))
              : new Rule(normalizeHost(text), -1));
    }
  }

  public static HostPolicy forOrigins(TitleOrigins origins) {
    return new HostPolicy(origins.urls(), origins.allowedHosts(), false);
  }

  /** Allows only the host of an account service, which may be in the viewer's own network. */
  public static HostPolicy forService(URI url) {
    return new HostPolicy(List.of(url), List.of(), true);
  }

  boolean allowsUrl(URI url) {
    if (Urls.parseHost(url).isEmpty()
        || url.getRawUserInfo() != null
        || !String.valueOf(url.getScheme()).matches("https?")) {
      return false;
    }
    String host = normalizeHost(Urls.parseHost(url));
    return rules.stream()
        .anyMatch(
            rule -> rule.matchesHost(host) && rule.port == normalizePort(Urls.parsePort(url)));
  }

  /** A private address is allowed if the operator has named it, or a private name that has it. */
  boolean allowsAddress(String host, InetAddress address) {
    String literal = NetUtil.toAddressString(address);
    return allowsAnyAddress
        || isPublic(address.getAddress())
        || rules.stream().anyMatch(rule -> rule.host.equals(literal))
        || (PRIVATE_NAME_PATTERN.matcher(normalizeHost(host)).matches()
            && !address.isLinkLocalAddress());
  }

  private static boolean isPublic(byte[] address) {
    if (address.length == 4) {
      var socketAddress = new InetSocketAddress(NetUtil.bytesToIpAddress(address), 0);
      return PRIVATE_IPV4_RANGES.stream().noneMatch(range -> range.matches(socketAddress));
    }
    // These two forms are delivered to the IPv4 address that they contain.
    if (Arrays.equals(address, 0, NAT64_PREFIX.length, NAT64_PREFIX, 0, NAT64_PREFIX.length)) {
      return isPublic(Arrays.copyOfRange(address, NAT64_PREFIX.length, address.length));
    }
    if (ByteBuffer.wrap(address).getShort() == SIX_TO_FOUR_PREFIX) {
      return isPublic(Arrays.copyOfRange(address, 2, 6));
    }
    return (address[0] & 0xe0) == 0x20; // 2000::/3
  }

  private static String normalizeHost(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    return literal != null
        ? NetUtil.toAddressString(literal)
        : host.toLowerCase(Locale.ROOT).replaceFirst("\\.$", "");
  }

  private static int normalizePort(int port) {
    return port == 80 || port == 443 ? -1 : port;
  }

  private static List<IpSubnetFilterRule> parseRanges(String text) {
    return Stream.of(text.split(" "))
        .map(range -> new IpSubnetFilterRule(range, IpFilterRuleType.REJECT))
        .toList();
  }
}
