package com.sowatch.protocol.wire;

import java.nio.ByteBuffer;

/**
 * The datagram with which a peer opens its router for another. It is not authenticated: the
 * handshake that follows is. Its first byte is invalid in QUIC, and its second in the other
 * datagrams.
 */
public final class Punches {
  private static final byte TO_PEER = 0x7f;
  private static final int BYTES = 2 + Long.BYTES;

  private Punches() {}

  public static ByteBuffer encodePunch(long leaseId) {
    return Datagrams.startHeader(ByteBuffer.allocate(BYTES), TO_PEER).putLong(leaseId).flip();
  }

  /** Does not consume {@code datagram}. */
  public static boolean isPunch(ByteBuffer datagram) {
    return datagram.remaining() == BYTES
        && datagram.get(datagram.position()) == Datagrams.VERSION
        && datagram.get(datagram.position() + 1) == TO_PEER;
  }

  /** Does not consume {@code punch}, for which {@link #isPunch} must hold. */
  public static long decodeLeaseId(ByteBuffer punch) {
    return punch.getLong(punch.position() + 2);
  }
}
