package com.sowatch.protocol;

import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** An IP address and a port. IPv4 addresses are IPv4-mapped, so both families have one form. */
public record Endpoint(long addressHigh, long addressLow, int port) {
  private static final long IPV4_MAPPED_PREFIX = 0xffffL << 32;

  public Endpoint {
    Arguments.checkRange("port", port, 0, 65_535);
  }

  public static Endpoint fromIpv4(int address, int port) {
    return new Endpoint(0, IPV4_MAPPED_PREFIX | Integer.toUnsignedLong(address), port);
  }

  public static Endpoint fromAddress(InetAddress address, int port) {
    ByteBuffer bytes = ByteBuffer.wrap(address.getAddress());
    return address instanceof Inet6Address
        ? new Endpoint(bytes.getLong(), bytes.getLong(), port)
        : fromIpv4(bytes.getInt(), port);
  }

  /** Converts a resolved socket address. */
  public static Endpoint fromSocketAddress(InetSocketAddress address) {
    return fromAddress(address.getAddress(), address.getPort());
  }

  /** Reads what {@link #toString} wrote; throws {@link IllegalArgumentException} if malformed. */
  public static Endpoint parse(String text) {
    int colonIndex = text.lastIndexOf(':');
    if (colonIndex < 0) {
      throw new IllegalArgumentException("endpoint is " + text + "; expected ADDRESS:PORT");
    }
    String host = text.substring(0, colonIndex);
    // A host in brackets is read as an IPv6 literal, and is never looked up in the DNS.
    String literal =
        host.startsWith("[") ? host : (host.contains(":") ? "[" : "[::ffff:") + host + "]";
    try {
      return fromAddress(
          InetAddress.getByName(literal), Integer.parseInt(text.substring(colonIndex + 1)));
    } catch (UnknownHostException e) {
      throw new IllegalArgumentException("endpoint " + text + " has no valid IP address", e);
    }
  }

  public InetSocketAddress toSocketAddress() {
    byte[] bytes = ByteBuffer.allocate(16).putLong(addressHigh).putLong(addressLow).array();
    try {
      return new InetSocketAddress(InetAddress.getByAddress(bytes), port);
    } catch (UnknownHostException e) {
      throw new IllegalStateException("16 bytes are always a valid address", e);
    }
  }

  public Endpoint withPort(int newPort) {
    return new Endpoint(addressHigh, addressLow, newPort);
  }

  public AddressFamily getFamily() {
    boolean isIpv4 = addressHigh == 0 && (addressLow & -1L << Integer.SIZE) == IPV4_MAPPED_PREFIX;
    return isIpv4 ? AddressFamily.IPV4 : AddressFamily.IPV6;
  }

  /** Checks this as the {@code alternateAddress} of a listener that is bound to {@code bound}. */
  public void checkAlternateOf(String boundName, Endpoint bound) {
    if (port == 0 || hasSameAddress(fromIpv4(0, 0)) || hasSameAddress(new Endpoint(0, 0, 0))) {
      throw new IllegalArgumentException(
          "alternateAddress is " + this + "; expected the HOST:PORT that clients connect to");
    }
    if (bound.addressHigh != 0 || bound.addressLow != 0) {
      throw new IllegalArgumentException(
          boundName + " is " + bound + "; expected [::]:PORT, since alternateAddress is set");
    }
  }

  /** Returns the IPv4 address, or the /56 prefix that an IPv6 subscriber usually gets. */
  public long getSubscriberNetwork() {
    return getFamily() == AddressFamily.IPV4 ? addressLow : addressHigh >>> 8;
  }

  public boolean hasSameAddress(Endpoint other) {
    return addressLow == other.addressLow && addressHigh == other.addressHigh;
  }

  /** As {@link InetAddress#getHostAddress} would, which JavaScript lacks. */
  @Override
  public String toString() {
    boolean isIpv4 = getFamily() == AddressFamily.IPV4;
    List<String> parts = new ArrayList<>();
    if (isIpv4) {
      for (int shift = 24; shift >= 0; shift -= 8) {
        parts.add(Long.toString((addressLow >>> shift) & 0xff));
      }
    } else {
      for (int shift = 112; shift >= 0; shift -= 16) {
        long half = shift >= Long.SIZE ? addressHigh : addressLow;
        parts.add(Long.toHexString((half >>> (shift % Long.SIZE)) & 0xffff));
      }
    }
    return (isIpv4 ? String.join(".", parts) : "[" + String.join(":", parts) + "]") + ":" + port;
  }
}
