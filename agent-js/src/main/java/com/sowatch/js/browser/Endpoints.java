package com.sowatch.js.browser;

import com.sowatch.protocol.Endpoint;
import java.nio.ByteBuffer;

/** Converts endpoints without {@code java.net}, which JavaScript lacks. */
final class Endpoints {
  private static final int ENCODED_BYTES = 18;

  private Endpoints() {}

  /** Reads what {@link Endpoint#toString} wrote, in which an IPv6 address has all eight groups. */
  static Endpoint parseEndpoint(String text) {
    int colonIndex = text.lastIndexOf(':');
    int port = Integer.parseInt(text.substring(colonIndex + 1));
    boolean isIpv6 = text.startsWith("[");
    char separator = isIpv6 ? ':' : '.';
    String groups =
        (isIpv6 ? text.substring(1, colonIndex - 1) : text.substring(0, colonIndex)) + separator;
    ByteBuffer address = ByteBuffer.allocate(isIpv6 ? 16 : 4);
    for (int start = 0; address.hasRemaining(); start = groups.indexOf(separator, start) + 1) {
      String group = groups.substring(start, groups.indexOf(separator, start));
      if (isIpv6) {
        address.putShort((short) Integer.parseInt(group, 16));
      } else {
        address.put((byte) Integer.parseInt(group));
      }
    }
    return isIpv6
        ? new Endpoint(address.getLong(0), address.getLong(8), port)
        : Endpoint.fromIpv4(address.getInt(0), port);
  }

  static byte[] encodeEndpoint(Endpoint endpoint) {
    return ByteBuffer.allocate(ENCODED_BYTES)
        .putLong(endpoint.addressHigh())
        .putLong(endpoint.addressLow())
        .putShort((short) endpoint.port())
        .array();
  }
}
