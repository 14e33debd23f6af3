package com.sowatch.tracker.udp;

import static com.sowatch.tracker.udp.SocketAddresses.AF_INET;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.wire.Datagrams;
import com.sowatch.tracker.linux.Libc;
import java.nio.ByteBuffer;

/**
 * The argument of {@code recvmmsg} or {@code sendmmsg}: an array of {@code mmsghdr}, followed by a
 * slot for each message with all that its header points to.
 */
final class MessageVector {
  static final int IPPROTO_IP = 0;
  static final int IPPROTO_IPV6 = 41;
  static final int IP_PKTINFO = 8;
  private static final int IPV6_PKTINFO = 50;

  /** A longer datagram is truncated to this length, which the codec rejects. */
  static final int PAYLOAD_BYTES = Datagrams.MAX_BYTES + 8;

  // Offsets in an mmsghdr.
  private static final int HEADER_NAME = 0;
  private static final int HEADER_NAME_LENGTH = 8;
  private static final int HEADER_IOVEC = 16;
  private static final int HEADER_IOVEC_COUNT = 24;
  private static final int HEADER_CONTROL = 32;
  private static final int HEADER_CONTROL_LENGTH = 40;
  private static final int HEADER_RECEIVED_LENGTH = 56;
  private static final int HEADER_BYTES = 64;

  // Offsets in a slot: an iovec, a socket address, a cmsghdr with its data, and the payload.
  private static final int SLOT_IOVEC_BASE = 0;
  private static final int SLOT_IOVEC_LENGTH = 8;
  private static final int SLOT_NAME = 16;
  private static final int SLOT_CONTROL = 48;
  private static final int SLOT_CONTROL_LEVEL = 56;
  private static final int SLOT_CONTROL_TYPE = 60;
  private static final int SLOT_CONTROL_DATA = 64;
  private static final int SLOT_PAYLOAD = 128;
  private static final int SLOT_BYTES = SLOT_PAYLOAD + PAYLOAD_BYTES;

  // The lengths of a cmsghdr with an in_pktinfo and with an in6_pktinfo, and room for either.
  private static final int IPV4_CONTROL_BYTES = 28;
  private static final int IPV6_CONTROL_BYTES = 36;
  private static final int CONTROL_SPACE_BYTES = 40;

  final int capacity;
  private final int family;
  private final int controlBytes;
  private final int localAddressOffset;
  private final ByteBuffer memory;
  private final long address;

  /** With {@code hasLocalAddresses}, each message also names the address of this host. */
  MessageVector(int capacity, int family, boolean hasLocalAddresses) {
    this.capacity = capacity;
    this.family = family;
    controlBytes = hasLocalAddresses ? CONTROL_SPACE_BYTES : 0;
    // An in_pktinfo starts with an interface index, and an in6_pktinfo ends with one.
    localAddressOffset = SLOT_CONTROL_DATA + (family == AF_INET ? Integer.BYTES : 0);
    memory = Libc.allocate(capacity * (HEADER_BYTES + SLOT_BYTES));
    address = Libc.getAddress(memory);
    for (int index = 0; index < capacity; index++) {
      int header = index * HEADER_BYTES;
      int slot = getSlotOffset(index);
      memory.putLong(header + HEADER_NAME, address + slot + SLOT_NAME);
      memory.putLong(header + HEADER_IOVEC, address + slot).putLong(header + HEADER_IOVEC_COUNT, 1);
      memory.putLong(header + HEADER_CONTROL, address + slot + SLOT_CONTROL);
      memory.putLong(slot + SLOT_IOVEC_BASE, address + slot + SLOT_PAYLOAD);
      memory.putLong(slot + SLOT_IOVEC_LENGTH, PAYLOAD_BYTES);
      boolean isIpv4 = family == AF_INET;
      memory.putLong(slot + SLOT_CONTROL, isIpv4 ? IPV4_CONTROL_BYTES : IPV6_CONTROL_BYTES);
      memory.putInt(slot + SLOT_CONTROL_LEVEL, isIpv4 ? IPPROTO_IP : IPPROTO_IPV6);
      memory.putInt(slot + SLOT_CONTROL_TYPE, isIpv4 ? IP_PKTINFO : IPV6_PKTINFO);
      resetLengths(index);
    }
  }

  long getHeaderAddress(int index) {
    return address + (long) index * HEADER_BYTES;
  }

  /** Restores the two lengths that the kernel overwrites in a received message. */
  void resetLengths(int index) {
    memory.putInt(index * HEADER_BYTES + HEADER_NAME_LENGTH, SocketAddresses.BYTES);
    memory.putLong(index * HEADER_BYTES + HEADER_CONTROL_LENGTH, controlBytes);
  }

  int getReceivedLength(int index) {
    return memory.getInt(index * HEADER_BYTES + HEADER_RECEIVED_LENGTH);
  }

  void copyPayload(int index, byte[] destination) {
    memory.get(getSlotOffset(index) + SLOT_PAYLOAD, destination, 0, getReceivedLength(index));
  }

  Endpoint getRemoteEndpoint(int index) {
    return SocketAddresses.readEndpoint(memory, getSlotOffset(index) + SLOT_NAME);
  }

  Endpoint getLocalEndpoint(int index, int port) {
    return SocketAddresses.readAddress(
        memory, getSlotOffset(index) + localAddressOffset, family, port);
  }

  void setMessage(int index, byte[] payload, int offset, int length, Endpoint from, Endpoint to) {
    int slot = getSlotOffset(index);
    memory.put(slot + SLOT_PAYLOAD, payload, offset, length);
    memory.putLong(slot + SLOT_IOVEC_LENGTH, length);
    SocketAddresses.writeEndpoint(memory, slot + SLOT_NAME, family, to);
    SocketAddresses.writeAddress(memory, slot + localAddressOffset, family, from);
  }

  private int getSlotOffset(int index) {
    return capacity * HEADER_BYTES + index * SLOT_BYTES;
  }
}
