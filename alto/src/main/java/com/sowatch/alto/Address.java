package com.sowatch.alto;

import com.google.common.net.InetAddresses;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;

/** An IPv6 address as two big-endian longs. An IPv4 address is stored IPv4-mapped. */
public record Address(long high, long low) {
  private static final long IPV4_MAPPED_BITS = 0xffffL << 32;

  public static Address fromIpv4(int bits) {
    return new Address(0, IPV4_MAPPED_BITS | Integer.toUnsignedLong(bits));
  }

  public static Address fromInetAddress(InetAddress address) {
    ByteBuffer bytes = ByteBuffer.wrap(address.getAddress());
    return bytes.remaining() == Integer.BYTES
        ? fromIpv4(bytes.getInt())
        : new Address(bytes.getLong(), bytes.getLong());
  }

  /** Parses an address literal strictly. An error names {@code field}. */
  public static Address parse(String field, String text) {
    if (text.contains("%") || !InetAddresses.isInetAddress(text)) {
      throw AltoException.forFieldValue(field, text, "is not an IP address");
    }
    return fromInetAddress(InetAddresses.forString(text));
  }

  public boolean isIpv4() {
    return high == 0 && (low & ~0xffffffffL) == IPV4_MAPPED_BITS;
  }

  /** Returns the RFC 5952 text of all 128 bits. */
  String formatAsIpv6() {
    byte[] bytes = ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array();
    try {
      return InetAddresses.toAddrString(Inet6Address.getByAddress(null, bytes, -1));
    } catch (UnknownHostException e) {
      throw new AssertionError("16 bytes are a valid address length", e);
    }
  }

  @Override
  public String toString() {
    return isIpv4() ? InetAddresses.fromInteger((int) low).getHostAddress() : formatAsIpv6();
  }
}
