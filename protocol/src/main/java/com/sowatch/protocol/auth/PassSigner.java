package com.sowatch.protocol.auth;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Computes and checks the MACs of access passes. A content pass has a {@link ContentTag} in the
 * first 6 bytes of its MAC field, and an id pass has none. Not thread-safe.
 */
public final class PassSigner {
  /** The bits of {@link AccessPass#macHigh} that follow a content tag. */
  private static final int HIGH_MAC_BITS = Long.SIZE - ContentTag.BITS;

  private final KeyedHmacs hmacs;
  private final int activeKeyId;
  private final ByteBuffer message = ByteBuffer.allocate(AccessPass.CLAIMS_BYTES + Long.BYTES);

  PassSigner(SecretSet secrets) {
    hmacs = new KeyedHmacs(secrets);
    activeKeyId = secrets.activeKeyId();
  }

  /** Returns an id pass, which opens any content under {@code titleId}. Give it to no viewer. */
  public AccessPass signPass(long viewerId, int titleId, long expiryEpochSecond) {
    return signPass(viewerId, titleId, null, expiryEpochSecond);
  }

  /** Returns a pass under the active key that opens only the content with {@code tag}. */
  public AccessPass signPass(
      long viewerId, int titleId, @Nullable ContentTag tag, long expiryEpochSecond) {
    var unsigned = new AccessPass(activeKeyId, viewerId, titleId, expiryEpochSecond, 0, 0);
    return signClaims(hmacs.getActiveHmac(), unsigned, tag);
  }

  /**
   * Throws unless {@code pass} is authentic, unexpired and for {@code titleId}.
   *
   * @return the tag that the title's content must have, or null for an id pass
   */
  public @Nullable ContentTag verifyPass(AccessPass pass, int titleId, long nowEpochSecond)
      throws RejectedException {
    ContentTag tag = verifyMac(pass);
    if (pass.titleId() != titleId) {
      throw new RejectedException(
          RejectionCause.WRONG_ROLE,
          "access pass is for title " + pass.titleId() + ", not " + titleId);
    }
    if (nowEpochSecond >= pass.expiryEpochSecond()) {
      throw new RejectedException(
          RejectionCause.EXPIRED, "access pass expired at " + pass.getExpiry());
    }
    return tag;
  }

  /** Returns whether a key has signed {@code pass}, whatever its title and expiry. */
  public boolean isAuthentic(AccessPass pass) {
    try {
      verifyMac(pass);
      return true;
    } catch (RejectedException e) {
      return false;
    }
  }

  /** Returns whether {@code pass} claims {@code tag}, or is an authentic id pass. */
  public boolean mayOpenContent(AccessPass pass, ContentTag tag) {
    try {
      return readClaimedTag(pass).equals(tag) || verifyMac(pass) == null;
    } catch (RejectedException e) {
      return false;
    }
  }

  /**
   * Returns the pass of which {@code pass} is the exchange form, or else {@code pass} itself.
   *
   * @param registeredTag the catalogue's tag for the title, since the exchange form hides its own
   */
  public AccessPass resolveExchangePass(AccessPass pass, @Nullable ContentTag registeredTag) {
    try {
      Hmac hmac = hmacs.getHmac(pass.keyId());
      AccessPass original = signClaims(hmac, pass, registeredTag);
      if (registeredTag != null && !hasSameMac(pass, original.deriveExchangePass())) {
        original = signClaims(hmac, pass, null);
      }
      return hasSameMac(pass, original.deriveExchangePass()) ? original : pass;
    } catch (RejectedException e) {
      return pass;
    }
  }

  private @Nullable ContentTag verifyMac(AccessPass pass) throws RejectedException {
    Hmac hmac = hmacs.getHmac(pass.keyId());
    ContentTag tag = readClaimedTag(pass);
    if (hasSameMac(pass, signClaims(hmac, pass, tag))) {
      return tag;
    }
    if (hasSameMac(pass, signClaims(hmac, pass, null))) {
      return null;
    }
    throw new RejectedException(RejectionCause.FORGED, "access pass has a wrong MAC");
  }

  private static ContentTag readClaimedTag(AccessPass pass) {
    return new ContentTag(pass.macHigh() >>> HIGH_MAC_BITS);
  }

  /** Takes constant time. */
  private static boolean hasSameMac(AccessPass pass, AccessPass expected) {
    return ((pass.macHigh() ^ expected.macHigh()) | (pass.macLow() ^ expected.macLow())) == 0;
  }

  private AccessPass signClaims(Hmac hmac, AccessPass claims, @Nullable ContentTag tag) {
    claims.encodeClaims(message.clear());
    if (tag == null) {
      ByteBuffer mac = ByteBuffer.wrap(hmac.computeMac(message.flip()));
      return claims.withMac(mac.getLong(), mac.getLong());
    }
    message.putShort((short) (tag.value() >>> Integer.SIZE)).putInt((int) tag.value());
    ByteBuffer mac = ByteBuffer.wrap(hmac.computeMac(message.flip()));
    return claims.withMac(
        tag.value() << HIGH_MAC_BITS | Short.toUnsignedLong(mac.getShort()), mac.getLong());
  }
}
