package com.sowatch.protocol.auth;

import org.agrona.collections.Int2ObjectHashMap;

/** One reused {@link Hmac} for each secret of a set. Not thread-safe. */
final class KeyedHmacs {
  private final SecretSet secrets;
  private final Int2ObjectHashMap<Hmac> hmacsByKeyId = new Int2ObjectHashMap<>();

  KeyedHmacs(SecretSet secrets) {
    this.secrets = secrets;
  }

  Hmac getHmac(int keyId) throws RejectedException {
    Hmac hmac = hmacsByKeyId.get(keyId);
    return hmac != null ? hmac : addHmac(keyId, secrets.getSecret(keyId));
  }

  Hmac getActiveHmac() {
    Hmac hmac = hmacsByKeyId.get(secrets.activeKeyId());
    return hmac != null ? hmac : addHmac(secrets.activeKeyId(), secrets.getActiveSecret());
  }

  private Hmac addHmac(int keyId, byte[] secret) {
    Hmac hmac = new Hmac().setKey(secret);
    hmacsByKeyId.put(keyId, hmac);
    return hmac;
  }
}
