package com.sowatch.protocol.auth;

import com.sowatch.protocol.Arguments;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.Arrays;

/**
 * Issues and verifies access passes. A pass lets one viewer fetch one title from any server without
 * a ticket. It is not the viewer's credential, so a server learns nothing that trackers accept.
 * Immutable.
 */
public final class AccessKeys {
  private static final String FORMAT = "sowatch-access-keys/1";
  private static final int CLAIMS_BYTES = 18;
  private static final int PASS_BYTES = CLAIMS_BYTES + 16;

  private final SecretSet secrets;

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

  /** Returns a pass, as text that is safe in a header. */
  public String issuePass(long viewerId, int titleId, Instant expiry) {
    Arguments.checkRange("expiry", expiry.getEpochSecond(), 0, Token.MAX_EPOCH_SECOND);
    ByteBuffer pass = ByteBuffer.allocate(PASS_BYTES).putShort((short) secrets.activeKeyId());
    pass.putLong(viewerId).putInt(titleId).putInt((int) expiry.getEpochSecond());
    return TextForm.encodeBytes(appendMac(secrets.getActiveSecret(), pass.array()));
  }

  /** Returns the viewer's id if {@code text} is an unexpired pass for {@code titleId}. */
  public long verifyPass(String text, int titleId, Instant now) throws RejectedException {
    ByteBuffer pass;
    try {
      pass = ByteBuffer.wrap(TextForm.decodeBytes("access pass", text));
      Arguments.checkRange("access pass length", pass.remaining(), PASS_BYTES, PASS_BYTES);
    } catch (IllegalArgumentException e) {
      throw RejectedException.fromParseFailure(e);
    }
    byte[] secret = secrets.getSecret(Short.toUnsignedInt(pass.getShort()));
    if (!MessageDigest.isEqual(appendMac(secret, pass.array()), pass.array())) {
      throw new RejectedException(RejectionCause.FORGED, "access pass has a wrong MAC");
    }
    long viewerId = pass.getLong();
    int permittedTitleId = pass.getInt();
    if (permittedTitleId != titleId) {
      throw new RejectedException(
          RejectionCause.WRONG_ROLE,
          "access pass is for title " + permittedTitleId + ", not " + titleId);
    }
    Instant expiry = Instant.ofEpochSecond(Integer.toUnsignedLong(pass.getInt()));
    if (!now.isBefore(expiry)) {
      throw new RejectedException(RejectionCause.EXPIRED, "access pass expired at " + expiry);
    }
    return viewerId;
  }

  /** Returns the claims at the start of {@code pass}, followed by their truncated MAC. */
  private static byte[] appendMac(byte[] secret, byte[] pass) {
    byte[] claims = Arrays.copyOf(pass, CLAIMS_BYTES);
    byte[] mac = new Hmac().setKey(secret).computeMac(claims);
    return ByteBuffer.allocate(PASS_BYTES)
        .put(claims)
        .put(mac, 0, PASS_BYTES - CLAIMS_BYTES)
        .array();
  }
}
