package com.sowatch.protocol.auth;

import com.sowatch.protocol.Arguments;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;

/**
 * The account service's grant of one title to one viewer. Trackers require it for lists, and
 * servers for manifests and the direct path.
 *
 * @param expiryEpochSecond the first second in which the pass is invalid
 * @param macHigh with {@code macLow}, the MAC field, which {@link PassSigner} describes
 */
public record AccessPass(
    int keyId, long viewerId, int titleId, long expiryEpochSecond, long macHigh, long macLow) {
  /** Ends a withdrawn title's playback on a viewer that cannot learn of the withdrawal. */
  public static final Duration MAX_VALIDITY = Duration.ofHours(1);

  static final int CLAIMS_BYTES = 18;
  private static final int BYTES = CLAIMS_BYTES + 16;

  public AccessPass {
    Arguments.checkRange("keyId", keyId, 0, SecretSet.MAX_KEY_ID);
    Arguments.checkRange("expiryEpochSecond", expiryEpochSecond, 0, Token.MAX_EPOCH_SECOND);
  }

  /** Parses without verifying; throws {@link IllegalArgumentException} if malformed. */
  public static AccessPass parse(String text) {
    return TextForm.decodeValue(
        "access pass",
        text,
        buffer ->
            new AccessPass(
                Short.toUnsignedInt(buffer.getShort()),
                buffer.getLong(),
                buffer.getInt(),
                Integer.toUnsignedLong(buffer.getInt()),
                buffer.getLong(),
                buffer.getLong()));
  }

  /** Returns the form for descriptors, headers and URLs. */
  public String toText() {
    ByteBuffer buffer = encodeClaims(ByteBuffer.allocate(BYTES));
    return TextForm.encodeBytes(buffer.putLong(macHigh).putLong(macLow).array());
  }

  /**
   * Returns the form for exchange URLs, which proxies may log. Its MAC is a hash of this one, and
   * only a tracker accepts it, together with the viewer's credential.
   */
  public AccessPass deriveExchangePass() {
    byte[] mac = ByteBuffer.allocate(16).putLong(macHigh).putLong(macLow).array();
    ByteBuffer derived = ByteBuffer.wrap(Hmac.deriveKey(mac, "sowatch exchange pass"));
    return withMac(derived.getLong(), derived.getLong());
  }

  AccessPass withMac(long newMacHigh, long newMacLow) {
    return new AccessPass(keyId, viewerId, titleId, expiryEpochSecond, newMacHigh, newMacLow);
  }

  public Instant getExpiry() {
    return Instant.ofEpochSecond(expiryEpochSecond);
  }

  /** Writes the bytes that the MAC covers. */
  ByteBuffer encodeClaims(ByteBuffer buffer) {
    buffer.putShort((short) keyId).putLong(viewerId).putInt(titleId);
    return buffer.putInt((int) expiryEpochSecond);
  }

  @Override
  public String toString() {
    return "AccessPass[viewer " + viewerId + ", title " + titleId + "]";
  }
}
