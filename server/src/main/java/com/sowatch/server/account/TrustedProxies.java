package com.sowatch.server.account;

import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the address of a viewer whose request came through the operator's proxies. */
public final class TrustedProxies {
  /** An address, possibly quoted, bracketed and with a port, as both headers allow. */
  private static final Pattern NODE =
      Pattern.compile(
          "\"?(?:\\[([^]]+)](?::[\\w.-]+)?|([\\d.]+)(?::[\\w.-]+)?|([\\p{XDigit}:.]+))\"?$");

  private static final Pattern FOR_PARAMETER = Pattern.compile("(?i)(?:^|;)\\s*for=([^;]*)");

  private final List<IpSubnetFilterRule> rules;
  private final AccountConfig.ForwardedHeader header;

  /** Each of {@code prefixes} is an address or CIDR text. */
  public TrustedProxies(List<String> prefixes, AccountConfig.ForwardedHeader header) {
    rules = prefixes.stream().map(TrustedProxies::parsePrefix).toList();
    this.header = header;
  }

  /** Returns the nearest hop that is no trusted proxy. The hops before it are the client's word. */
  public InetAddress findClientAddress(
      InetAddress remoteAddress, Function<String, @Nullable String> headers) {
    boolean isStandard = header == AccountConfig.ForwardedHeader.FORWARDED;
    String text = headers.apply(isStandard ? "Forwarded" : "X-Forwarded-For");
    InetAddress address = remoteAddress;
    for (String hop : text == null ? List.<String>of() : List.of(text.split(",")).reversed()) {
      if (hop.isBlank()) {
        continue; // RFC 9110, section 5.6.1.2.
      }
      InetAddress previous = isTrusted(address) ? parseHop(hop, isStandard) : null;
      if (previous == null) {
        break;
      }
      address = previous;
    }
    return address;
  }

  private boolean isTrusted(InetAddress address) {
    return rules.stream().anyMatch(rule -> rule.matches(new InetSocketAddress(address, 0)));
  }

  private static @Nullable InetAddress parseHop(String hop, boolean isStandard) {
    Matcher parameter = FOR_PARAMETER.matcher(hop);
    Matcher node =
        NODE.matcher((isStandard && parameter.find() ? parameter.group(1) : hop).strip());
    return node.matches()
        ? NetUtil.createInetAddressFromIpAddressString(node.replaceFirst("$1$2$3"))
        : null;
  }

  private static IpSubnetFilterRule parsePrefix(String text) {
    String[] parts = text.split("/", 2);
    try {
      InetAddress address = InetAddress.ofLiteral(parts[0]);
      int length =
          parts.length == 1 ? address.getAddress().length * Byte.SIZE : Integer.parseInt(parts[1]);
      return new IpSubnetFilterRule(address, length, IpFilterRuleType.ACCEPT);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "trustedProxies has '" + text + "'; expected an address or a prefix such as 10.0.0.0/24",
          e);
    }
  }
}
