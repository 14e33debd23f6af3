package com.sowatch.alto;

import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A named group of prefixes. The lists keep their order, which a JSON patch addresses by index. */
public record Pid(String name, List<Prefix> ipv4Prefixes, List<Prefix> ipv6Prefixes) {
  // RFC 7285 reserves the dot, but its meaning in a PID name is clear.
  private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9:@_.-]{1,64}");

  public Pid {
    checkName("network-map", name);
    ipv4Prefixes = List.copyOf(ipv4Prefixes);
    ipv6Prefixes = List.copyOf(ipv6Prefixes);
  }

  /** Returns a PID with {@code prefixes} divided by address type. */
  public static Pid of(String name, Collection<Prefix> prefixes) {
    return new Pid(
        name,
        prefixes.stream().filter(Prefix::isIpv4).toList(),
        prefixes.stream().filter(prefix -> !prefix.isIpv4()).toList());
  }

  /** Checks the syntax that PID names and resource ids share. An error names {@code field}. */
  public static void checkName(String field, String name) {
    if (!NAME_PATTERN.matcher(name).matches()) {
      throw AltoException.forFieldValue(
          field, name, "is not a name of 1 to 64 characters from A-Z a-z 0-9 - : @ _");
    }
  }

  /** Returns the name up to its first colon, or the whole name. */
  public String getIspName() {
    int colonIndex = name.indexOf(':');
    return colonIndex < 0 ? name : name.substring(0, colonIndex);
  }

  public int getPrefixCount() {
    return ipv4Prefixes.size() + ipv6Prefixes.size();
  }

  public Stream<Prefix> streamPrefixes() {
    return Stream.concat(ipv4Prefixes.stream(), ipv6Prefixes.stream());
  }
}
