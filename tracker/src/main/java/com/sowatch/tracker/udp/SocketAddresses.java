package com.sowatch.tracker.udp;

import com.sowatch.protocol.Endpoint;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Reads and writes {@code sockaddr_in} and {@code sockaddr_in6} in a buffer of native order. */
final class SocketAddresses {
  static final int AF_INET = 2;
  static final int AF_INET6 = 10;

  /** The size of the larger structure. */
  static final int BYTES = 28;

  private static final int PORT_OFFSET = 2;
  private static final int IPV4_ADDRESS_OFFSET = 4;
  private static final int IPV6_ADDRESS_OFFSET = 8;
  private static final boolean IS_LITTLE_ENDIAN =
      ByteOrder.nativeOrder() == ByteOrder.LITTLE_ENDIAN;

  private SocketAddresses() {}

  static Endpoint readEndpoint(ByteBuffer memory, int offset) {
    int port = swapPort(memory.getChar(offset + PORT_OFFSET));
    return memory.getChar(offset) == AF_INET
        ? readAddress(memory, offset + IPV4_ADDRESS_OFFSET, AF_INET, port)
        : readAddress(memory, offset + IPV6_ADDRESS_OFFSET, AF_INET6, port);
  }

  static void writeEndpoint(ByteBuffer memory, int offset, int family, Endpoint endpoint) {
    memory.putChar(offset, (char) family);
    memory.putChar(offset + PORT_OFFSET, swapPort((char) endpoint.port()));
    int addressOffset = family == AF_INET ? IPV4_ADDRESS_OFFSET : IPV6_ADDRESS_OFFSET;
    writeAddress(memory, offset + addressOffset, family, endpoint);
  }

  /** Reads an {@code in_addr} or {@code in6_addr}. */
  static Endpoint readAddress(ByteBuffer memory, int offset, int family, int port) {
    return family == AF_INET
        ? Endpoint.fromIpv4(swapInt(memory.getInt(offset)), port)
        : new Endpoint(
            swapLong(memory.getLong(offset)), swapLong(memory.getLong(offset + Long.BYTES)), port);
  }

  /** Writes an {@code in_addr} or {@code in6_addr}. */
  static void writeAddress(ByteBuffer memory, int offset, int family, Endpoint endpoint) {
    if (family == AF_INET) {
      memory.putInt(offset, swapInt((int) endpoint.addressLow()));
    } else {
      memory.putLong(offset, swapLong(endpoint.addressHigh()));
      memory.putLong(offset + Long.BYTES, swapLong(endpoint.addressLow()));
    }
  }

  // These convert between the network's byte order and the processor's.

  private static char swapPort(char value) {
    return IS_LITTLE_ENDIAN ? Character.reverseBytes(value) : value;
  }

  private static int swapInt(int value) {
    return IS_LITTLE_ENDIAN ? Integer.reverseBytes(value) : value;
  }

  private static long swapLong(long value) {
    return IS_LITTLE_ENDIAN ? Long.reverseBytes(value) : value;
  }
}
