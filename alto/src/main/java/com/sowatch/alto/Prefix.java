package com.sowatch.alto;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.List;

/**
 * An address prefix. {@code length} counts bits of the IPv6 or IPv4-mapped address, so an IPv4 /24
 * has length 120.
 */
public record Prefix(long high, long low, int length) implements Comparable<Prefix> {
  private static final int MAX_LENGTH = 128;
  private static final int IPV4_LENGTH_OFFSET = 96;

  /** 0.0.0.0/0. */
  public static final Prefix ALL_IPV4 = fromIpv4(0, 0);

  /** ::/0. It covers no IPv4 address. */
  public static final Prefix ALL_IPV6 = new Prefix(0, 0, 0);

  public Prefix {
    if (length < 0 || length > MAX_LENGTH || hasHostBits(high, low, length)) {
      throw AltoException.forFieldValue(
          "prefix", new Address(high, low), "is not the start of a prefix of length " + length);
    }
  }

  /** Returns the IPv4 prefix {@code bits/ipv4Length}. */
  public static Prefix fromIpv4(int bits, int ipv4Length) {
    return new Prefix(0, Address.fromIpv4(bits).low(), IPV4_LENGTH_OFFSET + ipv4Length);
  }

  /** Parses CIDR text, such as 192.0.2.0/24 or 2001:db8::/32. */
  public static Prefix parse(String text) {
    return parse("prefix", text);
  }

  /** Parses CIDR text. An address without a length is one host. An error names {@code field}. */
  public static Prefix parse(String field, String text) {
    int slashIndex = text.indexOf('/');
    Address address = Address.parse(field, slashIndex < 0 ? text : text.substring(0, slashIndex));
    int offset = text.indexOf(':') < 0 ? IPV4_LENGTH_OFFSET : 0;
    int maxLength = MAX_LENGTH - offset;
    Integer length =
        slashIndex < 0 ? Integer.valueOf(maxLength) : Ints.tryParse(text.substring(slashIndex + 1));
    if (length == null || length < 0 || length > maxLength) {
      throw AltoException.forFieldValue(field, text, "needs a length from 0 to " + maxLength);
    }
    if (hasHostBits(address.high(), address.low(), offset + length)) {
      throw AltoException.forFieldValue(field, text, "has address bits set beyond its length");
    }
    return new Prefix(address.high(), address.low(), offset + length);
  }

  /**
   * Returns the fewest prefixes that hold exactly the addresses from {@code first} to {@code last}.
   */
  public static List<Prefix> coverRange(Address first, Address last) {
    if (first.isIpv4() != last.isIpv4() || first.compareTo(last) > 0) {
      throw AltoException.forFieldValue("end", last, "does not follow " + first);
    }
    List<Prefix> prefixes = new ArrayList<>();
    for (Address start = first; ; start = prefixes.getLast().getLastAddress().getSuccessor()) {
      int length =
          start.low() == 0
              ? Long.SIZE - Long.numberOfTrailingZeros(start.high())
              : MAX_LENGTH - Long.numberOfTrailingZeros(start.low());
      while (new Prefix(start.high(), start.low(), length).getLastAddress().compareTo(last) > 0) {
        length++;
      }
      prefixes.add(new Prefix(start.high(), start.low(), length));
      if (prefixes.getLast().getLastAddress().equals(last)) {
        return prefixes;
      }
    }
  }

  private static boolean hasHostBits(long high, long low, int length) {
    return (high & getHostMask(length)) != 0 || (low & getHostMask(length - Long.SIZE)) != 0;
  }

  private static long getHostMask(int networkBitCount) {
    return networkBitCount >= Long.SIZE ? 0 : -1L >>> Math.max(0, networkBitCount);
  }

  public Address getFirstAddress() {
    return new Address(high, low);
  }

  public Address getLastAddress() {
    return new Address(high | getHostMask(length), low | getHostMask(length - Long.SIZE));
  }

  public double countAddresses() {
    return Math.scalb(1.0, 128 - length);
  }

  public boolean isIpv4() {
    return getFirstAddress().isIpv4();
  }

  /** Returns whether all addresses of {@code other} are inside this prefix. */
  public boolean containsPrefix(Prefix other) {
    return length <= other.length
        && (other.high & ~getHostMask(length)) == high
        && (other.low & ~getHostMask(length - Long.SIZE)) == low;
  }

  /** Returns the text for an "ipv6" array, also for a prefix of IPv4-mapped addresses. */
  public String formatAsIpv6() {
    return getFirstAddress().formatAsIpv6() + "/" + length;
  }

  /** Orders by first address, then an enclosing prefix before those inside it. */
  @Override
  public int compareTo(Prefix other) {
    if (high != other.high) {
      return Long.compareUnsigned(high, other.high);
    }
    return low != other.low
        ? Long.compareUnsigned(low, other.low)
        : Integer.compare(length, other.length);
  }

  @Override
  public String toString() {
    return isIpv4() ? getFirstAddress() + "/" + (length - IPV4_LENGTH_OFFSET) : formatAsIpv6();
  }
}
