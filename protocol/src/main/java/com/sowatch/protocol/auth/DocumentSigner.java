package com.sowatch.protocol.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;

/** MACs for text that trackers give to others and may take back. Not thread-safe. */
public final class DocumentSigner {
  private static final int MAC_BYTES = 16;

  private final int keyId;
  private final List<Hmac> hmacs;

  /** Signs with the active key of {@code keyRing}, and verifies with each. */
  public DocumentSigner(KeyRing keyRing, String purpose) {
    keyId = keyRing.getActiveKeyId();
    hmacs = keyRing.deriveSecrets(purpose).stream().map(key -> new Hmac().setKey(key)).toList();
  }

  public int getKeyId() {
    return keyId;
  }

  public String signText(String text) {
    return computeMac(hmacs.get(0), text);
  }

  public boolean isAuthentic(String text, String signature) {
    byte[] actual = signature.getBytes(UTF_8);
    return hmacs.stream()
        .anyMatch(hmac -> MessageDigest.isEqual(computeMac(hmac, text).getBytes(UTF_8), actual));
  }

  private static String computeMac(Hmac hmac, String text) {
    return TextForm.encodeBytes(Arrays.copyOf(hmac.computeMac(text.getBytes(UTF_8)), MAC_BYTES));
  }
}
