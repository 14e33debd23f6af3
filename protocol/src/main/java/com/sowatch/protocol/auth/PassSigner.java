package com.sowatch.protocol.auth;

import java.nio.ByteBuffer;

/** Computes and checks the MACs of access passes. Not thread-safe. */
public final class PassSigner {
  private final KeyedHmacs hmacs;
  private final int activeKeyId;
  private final ByteBuffer claims = ByteBuffer.allocate(AccessPass.CLAIMS_BYTES);

  PassSigner(SecretSet secrets) {
    hmacs = new KeyedHmacs(secrets);
    activeKeyId = secrets.activeKeyId();
  }

  /** Returns a pass under the active key. */
  public AccessPass signPass(long viewerId, int titleId, long expiryEpochSecond) {
    var unsigned = new AccessPass(activeKeyId, viewerId, titleId, expiryEpochSecond, 0, 0);
    ByteBuffer mac = computeMac(hmacs.getActiveHmac(), unsigned);
    return new AccessPass(
        activeKeyId, viewerId, titleId, expiryEpochSecond, mac.getLong(), mac.getLong());
  }

  /** Throws unless {@code pass} is authentic, unexpired and for {@code titleId}. */
  public void verifyPass(AccessPass pass, int titleId, long nowEpochSecond)
      throws RejectedException {
    ByteBuffer mac = computeMac(hmacs.getHmac(pass.keyId()), pass);
    if (!hasMac(pass, mac.getLong(), mac.getLong())) {
      throw new RejectedException(RejectionCause.FORGED, "access pass has a wrong MAC");
    }
    if (pass.titleId() != titleId) {
      throw new RejectedException(
          RejectionCause.WRONG_ROLE,
          "access pass is for title " + pass.titleId() + ", not " + titleId);
    }
    if (nowEpochSecond >= pass.expiryEpochSecond()) {
      throw new RejectedException(
          RejectionCause.EXPIRED, "access pass expired at " + pass.getExpiry());
    }
  }

  /** Returns the pass of which {@code pass} is the exchange form, or else {@code pass} itself. */
  public AccessPass resolveExchangePass(AccessPass pass) {
    try {
      ByteBuffer mac = computeMac(hmacs.getHmac(pass.keyId()), pass);
      var original =
          new AccessPass(
              pass.keyId(),
              pass.viewerId(),
              pass.titleId(),
              pass.expiryEpochSecond(),
              mac.getLong(),
              mac.getLong());
      AccessPass expected = original.deriveExchangePass();
      return hasMac(pass, expected.macHigh(), expected.macLow()) ? original : pass;
    } catch (RejectedException e) {
      return pass;
    }
  }

  /** Takes constant time. */
  private static boolean hasMac(AccessPass pass, long macHigh, long macLow) {
    return ((macHigh ^ pass.macHigh()) | (macLow ^ pass.macLow())) == 0;
  }

  private ByteBuffer computeMac(Hmac hmac, AccessPass pass) {
    return ByteBuffer.wrap(hmac.computeMac(pass.encodeClaims(claims.clear()).flip()));
  }
}
