package com.sowatch.protocol.auth;

import com.sowatch.protocol.Endpoint;
import java.nio.ByteBuffer;

/**
 * Computes the cookies of stamps. A stamp is valid only for the leader that issued it, so the key
 * is random and never stored, and key rotation does not affect it. Not thread-safe.
 */
public final class CookieGenerator {
  private final Hmac hmac = new Hmac().setKey(KeyRing.generateSecret());

  /** The port of {@code address} is ignored. */
  public long computeCookie(long peerId, Endpoint address) {
    ByteBuffer message = ByteBuffer.allocate(24).putLong(peerId);
    message.putLong(address.addressHigh()).putLong(address.addressLow());
    return ByteBuffer.wrap(hmac.computeMac(message.array())).getLong();
  }
}
