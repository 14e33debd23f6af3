package com.sowatch.protocol.auth;

import java.security.GeneralSecurityException;
import java.time.Instant;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Issues and verifies {@linkplain AccessPass access passes}. A pass is not the viewer's credential,
 * so a server learns nothing that authenticates it to a tracker. Immutable.
 */
public final class AccessKeys {
  private static final String FORMAT = "sowatch-access-keys/1";

  /** What an authentic pass grants. Only content with {@code contentTag}, unless that is null. */
  public record Grant(long viewerId, @Nullable ContentTag contentTag) {}

  final SecretSet secrets;

  AccessKeys(SecretSet secrets) {
    this.secrets = secrets;
  }

  /** Reads what {@link #toText} wrote; throws {@link IllegalArgumentException} if malformed. */
  public static AccessKeys parse(String text) {
    return new AccessKeys(SecretSet.parse(text, FORMAT));
  }

  /** Returns the content of a server's key file, for {@link SecretFiles}. */
  public String toText() {
    return secrets.toText(FORMAT);
  }

  public boolean containsKey(int keyId) {
    return secrets.secrets().containsKey(keyId);
  }

  /** Returns a pass that grants nothing, for {@link #matchesSamplePass}. */
  public String issueSamplePass() {
    return issuePass(0, 0, Instant.ofEpochSecond(1));
  }

  /** Returns whether these keys include the one that signed {@code text}. Key ids can repeat. */
  public boolean matchesSamplePass(String text) {
    try {
      return verifyPass(text, 0, Instant.EPOCH).viewerId() == 0;
    } catch (RejectedException e) {
      return false;
    }
  }

  /** Encrypts {@code secret} by RFC 3394. Its length must be a multiple of 8, and at least 16. */
  public byte[] wrapSecret(byte[] secret) {
    try {
      return createWrapCipher(Cipher.ENCRYPT_MODE, secrets.getActiveSecret()).doFinal(secret);
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("cannot wrap a secret of " + secret.length + " bytes", e);
    }
  }

  /** Reverses {@link #wrapSecret}; throws {@link IllegalArgumentException} if no key fits. */
  public byte[] unwrapSecret(byte[] wrapped) {
    GeneralSecurityException failure = null;
    for (byte[] key : secrets.secrets().values()) {
      try {
        return createWrapCipher(Cipher.DECRYPT_MODE, key).doFinal(wrapped);
      } catch (GeneralSecurityException e) {
        failure = e;
      }
    }
    throw new IllegalArgumentException("none of the access keys decrypts it", failure);
  }

  private static Cipher createWrapCipher(int mode, byte[] key) throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/KW/NoPadding");
    cipher.init(mode, new SecretKeySpec(Hmac.deriveKey(key, "sowatch/1 key wrap"), "AES"));
    return cipher;
  }

  /** Returns a signer for one thread. */
  public PassSigner createSigner() {
    return new PassSigner(secrets);
  }

  /** Returns a pass for one title's content, as text that is safe in a header. */
  public String issuePass(long viewerId, int titleId, String manifestDigest, Instant expiry) {
    return createSigner()
        .signPass(viewerId, titleId, ContentTag.fromDigest(manifestDigest), expiry.getEpochSecond())
        .toText();
  }

  /** Returns an id pass, which opens any content under {@code titleId}. Give it to no viewer. */
  public String issuePass(long viewerId, int titleId, Instant expiry) {
    return createSigner().signPass(viewerId, titleId, expiry.getEpochSecond()).toText();
  }

  /** Throws unless {@code text} is an unexpired pass for {@code titleId}. */
  public Grant verifyPass(String text, int titleId, Instant now) throws RejectedException {
    AccessPass pass;
    try {
      pass = AccessPass.parse(text);
    } catch (IllegalArgumentException e) {
      throw RejectedException.fromParseFailure(e);
    }
    return new Grant(
        pass.viewerId(), createSigner().verifyPass(pass, titleId, now.getEpochSecond()));
  }
}
