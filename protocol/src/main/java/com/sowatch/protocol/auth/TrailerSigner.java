package com.sowatch.protocol.auth;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;

/** The MAC by which a web gateway attests a client's address. Not thread-safe. */
public final class TrailerSigner {
  public static final int MAC_BYTES = 16;

  private final Hmac hmac;

  public TrailerSigner(SessionKey gatewayKey) {
    hmac = new Hmac().setKey(gatewayKey.getDatagramKey());
  }

  /** Consumes {@code message}. */
  public byte[] computeMac(ByteBuffer message) {
    return Arrays.copyOf(hmac.computeMac(message), MAC_BYTES);
  }

  /** Consumes {@code message}, and compares in constant time. */
  public boolean matchesMac(ByteBuffer message, byte[] mac) {
    return MessageDigest.isEqual(computeMac(message), mac);
  }
}
