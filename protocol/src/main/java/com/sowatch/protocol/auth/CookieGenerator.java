package com.sowatch.protocol.auth;

import com.sowatch.protocol.Endpoint;
import java.nio.ByteBuffer;

/**
 * Computes the cookies of stamps and mappings. Every tracker derives the same key, so that a new
 * leader can check its predecessor's. Not thread-safe.
 */
public final class CookieGenerator {
  private final Hmac hmac;

  public CookieGenerator(KeyRing keyRing) {
    hmac = new Hmac().setKey(keyRing.deriveSecrets("cookie").get(0));
  }

  /** A stamp's {@code address} has port 0, and a mapping's has its own. */
  public long computeCookie(long peerId, Endpoint address) {
    ByteBuffer message = ByteBuffer.allocate(address.port() == 0 ? 24 : 26).putLong(peerId);
    message.putLong(address.addressHigh()).putLong(address.addressLow());
    if (message.hasRemaining()) {
      message.putChar((char) address.port());
    }
    return ByteBuffer.wrap(hmac.computeMac(message.array())).getLong();
  }
}
