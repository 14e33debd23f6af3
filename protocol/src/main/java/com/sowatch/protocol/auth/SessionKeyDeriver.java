package com.sowatch.protocol.auth;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Role;
import java.nio.ByteBuffer;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Computes the session keys of tokens, so that a tracker needs no lookup. Not thread-safe. */
public final class SessionKeyDeriver {
  private final int activeKeyId;
  private final KeyedHmacs accountHmacs;
  private final @Nullable KeyedHmacs clusterHmacs;
  private final ByteBuffer claims = ByteBuffer.allocate(Token.MAX_BYTES);

  /** {@code clusterSecrets} is null in the account service. */
  SessionKeyDeriver(SecretSet accountSecrets, @Nullable SecretSet clusterSecrets) {
    activeKeyId = accountSecrets.activeKeyId();
    accountHmacs = new KeyedHmacs(accountSecrets);
    clusterHmacs = clusterSecrets == null ? null : new KeyedHmacs(clusterSecrets);
  }

  /** Returns the key that the token's bearer must know. It does not check the expiry. */
  public SessionKey deriveKey(Token token) throws RejectedException {
    KeyedHmacs hmacs = token.usesAccountSecret() ? accountHmacs : clusterHmacs;
    if (hmacs == null) {
      throw new RejectedException(
          RejectionCause.WRONG_ROLE, "account keys do not cover this " + token.role() + " token");
    }
    token.encode(claims.clear());
    return SessionKey.decode(
        ByteBuffer.wrap(hmacs.getHmac(token.keyId()).computeMac(claims.flip())));
  }

  Credential issueCredential(
      Role role, long peerId, Instant expiry, @Nullable Endpoint attestedAddress) {
    var token = new Token(activeKeyId, role, peerId, expiry.getEpochSecond(), attestedAddress);
    try {
      return new Credential(token, deriveKey(token));
    } catch (RejectedException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  Credential verifyCredential(String text, Instant now) throws RejectedException {
    Credential credential;
    try {
      credential = Credential.parse(text);
    } catch (IllegalArgumentException e) {
      throw RejectedException.fromParseFailure(e);
    }
    if (!deriveKey(credential.token()).matches(credential.sessionKey())) {
      throw new RejectedException(RejectionCause.FORGED, "session key does not match the token");
    }
    credential.token().checkExpiry(now.getEpochSecond());
    return credential;
  }
}
