package com.sowatch.protocol.auth;

import com.sowatch.protocol.Endpoint;
import java.nio.ByteBuffer;

/**
 * Computes the cookies of stamps. Every tracker derives the same key, so that a new leader can
 * check its predecessor's. Not thread-safe.
 */
public final class CookieGenerator {
  private final Hmac hmac;

  public CookieGenerator(KeyRing keyRing) {
    hmac = new Hmac().setKey(keyRing.deriveSecrets("cookie").get(0));
  }

  /** The port of {@code address} is ignored. */
  public long computeCookie(long peerId, Endpoint address) {
    ByteBuffer message = ByteBuffer.allocate(24).putLong(peerId);
    message.putLong(address.addressHigh()).putLong(address.addressLow());
    return ByteBuffer.wrap(hmac.computeMac(message.array())).getLong();
  }
}
