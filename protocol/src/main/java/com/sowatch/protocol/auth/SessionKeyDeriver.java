package com.sowatch.protocol.auth;

import java.nio.ByteBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/** Computes the session keys of tokens, so that a tracker needs no lookup. Not thread-safe. */
public final class SessionKeyDeriver {
  private final SecretSet secrets;
  private final Int2ObjectHashMap<Hmac> hmacsByKeyId = new Int2ObjectHashMap<>();
  private final ByteBuffer claims = ByteBuffer.allocate(Token.MAX_BYTES);

  SessionKeyDeriver(SecretSet secrets) {
    this.secrets = secrets;
  }

  /** Returns the key that the token's bearer must know. It does not check the expiry. */
  public SessionKey deriveKey(Token token) throws RejectedException {
    Hmac hmac = hmacsByKeyId.get(token.keyId());
    if (hmac == null) {
      byte[] secret = secrets.getSecret(token.keyId());
      hmac = new Hmac().setKey(secret);
      hmacsByKeyId.put(token.keyId(), hmac);
    }
    return deriveKey(hmac, token, claims.clear());
  }

  static SessionKey deriveKey(Hmac hmac, Token token) {
    return deriveKey(hmac, token, ByteBuffer.allocate(Token.MAX_BYTES));
  }

  private static SessionKey deriveKey(Hmac hmac, Token token, ByteBuffer claims) {
    token.encode(claims);
    return SessionKey.decode(ByteBuffer.wrap(hmac.computeMac(claims.flip())));
  }
}
