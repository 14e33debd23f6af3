package com.sowatch.protocol.wire;

import com.sowatch.protocol.Capabilities;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.auth.RejectionCause;
import com.sowatch.protocol.auth.Token;
import java.nio.ByteBuffer;

/** The clear header of a datagram, and the limits on its size. */
public final class Datagrams {
  /** Fits a 1,500-byte MTU with IPv6, UDP and a small tunnel header. */
  public static final int MAX_BYTES = 1_400;

  /** A reply is at most this many times as long as its request, whose address may be spoofed. */
  public static final int MAX_AMPLIFICATION = 3;

  static final byte TO_TRACKER = 1;
  static final byte TO_CLIENT = 2;
  static final byte FROM_GATEWAY = 3;
  static final int PEER_ID_OFFSET = 2;

  static final byte VERSION = 2;
  private static final int MIN_BYTES = PEER_ID_OFFSET + Long.BYTES + DatagramCipher.OVERHEAD_BYTES;
  private static final int MIN_REQUEST_BYTES = 124;
  private static final int REQUEST_BYTES_PER_ASSIGNMENT = 48;
  private static final int REQUEST_BYTES_FOR_RELAYS = 44;
  private static final int MIN_AUDIT_BYTES = 324;

  private Datagrams() {}

  /** Returns the unauthenticated peer id of {@code datagram}, or 0 if that is too short. */
  public static long readClaimedPeerId(ByteBuffer datagram) {
    return datagram.remaining() < MIN_BYTES
        ? 0
        : datagram.getLong(datagram.position() + PEER_ID_OFFSET);
  }

  /** Returns whether the unauthenticated token of a request is a server's. */
  public static boolean claimsServerRole(ByteBuffer datagram) {
    return datagram.remaining() >= MIN_BYTES
        && Token.readRole(datagram, datagram.position() + PEER_ID_OFFSET) == Role.SERVER;
  }

  /** Returns the length to which a request is padded, so that its largest reply is allowed. */
  static int getMinRequestLength(Exchange exchange) {
    if (exchange.purpose() == Purpose.AUDIT) {
      return MIN_AUDIT_BYTES;
    }
    Demand demand = exchange.demand();
    if (demand == null) {
      return MIN_REQUEST_BYTES;
    }
    return MIN_REQUEST_BYTES
        + REQUEST_BYTES_PER_ASSIGNMENT * demand.getMaxListSize()
        + (exchange.hasCapability(Capabilities.RELAYED_PATHS) ? REQUEST_BYTES_FOR_RELAYS : 0);
  }

  static ByteBuffer startHeader(ByteBuffer header, byte direction) {
    return header.clear().put(VERSION).put(direction);
  }

  /** Checks the length, version and direction of {@code datagram}, without consuming it. */
  static void checkHeader(ByteBuffer datagram, byte direction) throws RejectedException {
    int length = datagram.remaining();
    if (length < MIN_BYTES || length > MAX_BYTES) {
      throw new RejectedException(
          RejectionCause.MALFORMED,
          "datagram length is " + length + "; expected " + MIN_BYTES + " to " + MAX_BYTES);
    }
    byte version = datagram.get(datagram.position());
    if (version != VERSION) {
      throw new RejectedException(
          RejectionCause.UNKNOWN_VERSION,
          "protocol version is " + version + "; expected " + VERSION);
    }
    if (datagram.get(datagram.position() + 1) != direction) {
      throw new RejectedException(RejectionCause.MALFORMED, "datagram has the wrong direction");
    }
  }
}
