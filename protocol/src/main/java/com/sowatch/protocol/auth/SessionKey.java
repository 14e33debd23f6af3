package com.sowatch.protocol.auth;

import java.nio.ByteBuffer;

/**
 * The two independent 128-bit keys that belong to a token: one seals its datagrams, and the other
 * signs the tickets for its slots. A tracker keeps one for each client, hence longs and no arrays.
 */
public record SessionKey(long datagramHigh, long datagramLow, long ticketHigh, long ticketLow) {
  static final int BYTES = 32;

  /** Returns the AES-128 key. */
  public byte[] getDatagramKey() {
    return ByteBuffer.allocate(16).putLong(datagramHigh).putLong(datagramLow).array();
  }

  /** Returns 32 bytes from which a server makes its TLS key. They reveal neither other key. */
  public byte[] deriveTlsSeed() {
    return Hmac.deriveKey(getTicketKey(), "sowatch server TLS key");
  }

  byte[] getTicketKey() {
    return ByteBuffer.allocate(16).putLong(ticketHigh).putLong(ticketLow).array();
  }

  /** Compares in constant time. */
  boolean matches(SessionKey other) {
    long difference = (datagramHigh ^ other.datagramHigh) | (datagramLow ^ other.datagramLow);
    return (difference | (ticketHigh ^ other.ticketHigh) | (ticketLow ^ other.ticketLow)) == 0;
  }

  void encode(ByteBuffer buffer) {
    buffer.putLong(datagramHigh).putLong(datagramLow).putLong(ticketHigh).putLong(ticketLow);
  }

  static SessionKey decode(ByteBuffer buffer) {
    return new SessionKey(buffer.getLong(), buffer.getLong(), buffer.getLong(), buffer.getLong());
  }

  @Override
  public String toString() {
    return "SessionKey[redacted]";
  }
}
