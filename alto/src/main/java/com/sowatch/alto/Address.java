package com.sowatch.alto;

import com.google.common.net.InetAddresses;
import com.sowatch.protocol.Endpoint;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;

/** An IPv6 address as two big-endian longs. IPv4 is mapped as in {@link Endpoint}. */
public record Address(long high, long low) implements Comparable<Address> {
  public static Address fromIpv4(int bits) {
    return fromEndpoint(Endpoint.fromIpv4(bits, 0));
  }

  public static Address fromInetAddress(InetAddress address) {
    return fromEndpoint(Endpoint.fromAddress(address, 0));
  }

  private static Address fromEndpoint(Endpoint endpoint) {
    return new Address(endpoint.addressHigh(), endpoint.addressLow());
  }

  /** Parses an address literal strictly. An error names {@code field}. */
  public static Address parse(String field, String text) {
    if (text.contains("%") || !InetAddresses.isInetAddress(text)) {
      throw AltoException.forFieldValue(field, text, "is not an IP address");
    }
    return fromInetAddress(InetAddresses.forString(text));
  }

  public boolean isIpv4() {
    return equals(fromIpv4((int) low));
  }

  Address getSuccessor() {
    return new Address(low == -1 ? high + 1 : high, low + 1);
  }

  @Override
  public int compareTo(Address other) {
    return high != other.high
        ? Long.compareUnsigned(high, other.high)
        : Long.compareUnsigned(low, other.low);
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
