package com.sowatch.protocol.auth;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Role;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The master secrets, which only trackers hold. The active key issues, and every key verifies.
 * Immutable.
 *
 * <p>To rotate without dropping a client: {@link #addKey} and distribute the ring; {@link
 * #activateKey} and distribute it; once the old key's tokens have expired, {@link #removeKey}.
 */
public final class KeyRing {
  private static final String FORMAT = "sowatch-key-ring/1";

  private final SecretSet master;
  private final SecretSet clusterSecrets;
  private final SecretSet accountSecrets;

  private KeyRing(SecretSet master) {
    this.master = master;
    clusterSecrets = master.deriveSet("sowatch/1 session");
    accountSecrets = master.deriveSet("sowatch/1 account");
  }

  /** Returns a ring with one random key, whose id is 1. */
  public static KeyRing generate() {
    return new KeyRing(new SecretSet(new TreeMap<>(Map.of(1, generateSecret())), 1));
  }

  /** Reads what {@link #toText} wrote; throws {@link IllegalArgumentException} if malformed. */
  public static KeyRing parse(String text) {
    return new KeyRing(SecretSet.parse(text, FORMAT));
  }

  /** Returns the content of a key file, for {@link SecretFiles}. */
  public String toText() {
    return master.toText(FORMAT);
  }

  public int getActiveKeyId() {
    return master.activeKeyId();
  }

  /** Returns the ids in ascending order. */
  public List<Integer> getKeyIds() {
    return List.copyOf(master.secrets().keySet());
  }

  /** Returns this ring plus a random key, which has the highest id and is not active. */
  public KeyRing addKey() {
    SortedMap<Integer, byte[]> secrets = new TreeMap<>(master.secrets());
    secrets.put(secrets.lastKey() + 1, generateSecret());
    return new KeyRing(new SecretSet(secrets, master.activeKeyId()));
  }

  public KeyRing activateKey(int keyId) {
    return new KeyRing(new SecretSet(master.secrets(), keyId));
  }

  /** Returns this ring without a key that is not the active one. */
  public KeyRing removeKey(int keyId) {
    SortedMap<Integer, byte[]> secrets = new TreeMap<>(master.secrets());
    if (keyId == master.activeKeyId() || secrets.remove(keyId) == null) {
      throw new IllegalArgumentException(
          "key id %d is active or unknown; the ring has %s, and %d is active"
              .formatted(keyId, getKeyIds(), master.activeKeyId()));
    }
    return new KeyRing(new SecretSet(secrets, master.activeKeyId()));
  }

  /**
   * Issues a credential under the active key.
   *
   * @param attestedAddress the client's address, if trackers would see another one
   */
  public Credential issueCredential(
      Role role, long peerId, Instant expiry, @Nullable Endpoint attestedAddress) {
    return createDeriver().issueCredential(role, peerId, expiry, attestedAddress);
  }

  /**
   * Returns the credential that {@code text} holds, if this ring issued it and it has not expired.
   * The caller checks the role.
   */
  public Credential verifyCredential(String text, Instant now) throws RejectedException {
    return createDeriver().verifyCredential(text, now);
  }

  /** Returns a deriver for one thread. */
  public SessionKeyDeriver createDeriver() {
    return new SessionKeyDeriver(accountSecrets, clusterSecrets);
  }

  /** Returns the keys that the account service gets in place of this ring. */
  public AccountKeys deriveAccountKeys() {
    return new AccountKeys(accountSecrets, deriveAccessKeys());
  }

  /** Returns the keys that servers get in place of this ring. */
  public AccessKeys deriveAccessKeys() {
    return new AccessKeys(master.deriveSet("sowatch/1 access"));
  }

  /**
   * Returns a 32-byte secret for each key, the active key's first. They reveal nothing about the
   * ring or about the secrets for another {@code purpose}.
   */
  public List<byte[]> deriveSecrets(String purpose) {
    SecretSet derived = master.deriveSet("sowatch/1 secret " + purpose);
    SortedMap<Integer, byte[]> inactive = new TreeMap<>(derived.secrets());
    inactive.remove(derived.activeKeyId());
    List<byte[]> secrets = new ArrayList<>(inactive.values());
    secrets.add(0, derived.getActiveSecret());
    return secrets;
  }

  static byte[] generateSecret() {
    byte[] secret = new byte[SecretSet.SECRET_BYTES];
    new SecureRandom().nextBytes(secret);
    return secret;
  }
}
