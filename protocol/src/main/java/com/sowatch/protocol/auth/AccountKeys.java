package com.sowatch.protocol.auth;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Role;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The account service's part of a {@link KeyRing}. It issues access passes, viewers' credentials
 * and the service's own, and reveals nothing about servers' and operators' keys. Immutable.
 */
public final class AccountKeys {
  private static final String FORMAT = "sowatch-account-keys/1";
  private static final List<String> SET_NAMES = List.of("session", "access");

  private final SecretSet sessionSecrets;
  private final AccessKeys accessKeys;

  AccountKeys(SecretSet sessionSecrets, AccessKeys accessKeys) {
    this.sessionSecrets = sessionSecrets;
    this.accessKeys = accessKeys;
  }

  /** Reads what {@link #toText} wrote; throws {@link IllegalArgumentException} if malformed. */
  public static AccountKeys parse(String text) {
    List<SecretSet> sets = SecretSet.parseSets(text, FORMAT, SET_NAMES);
    return new AccountKeys(sets.get(0), new AccessKeys(sets.get(1)));
  }

  /** Returns the content of an account service's key file, for {@link SecretFiles}. */
  public String toText() {
    return SecretSet.formatSets(FORMAT, SET_NAMES, List.of(sessionSecrets, accessKeys.secrets));
  }

  public AccessKeys getAccessKeys() {
    return accessKeys;
  }

  /** As {@link KeyRing#issueCredential}, for the roles {@code VIEWER} and {@code ACCOUNT} only. */
  public Credential issueCredential(
      Role role, long peerId, Instant expiry, @Nullable Endpoint attestedAddress) {
    return new SessionKeyDeriver(sessionSecrets, null)
        .issueCredential(role, peerId, expiry, attestedAddress);
  }

  /** As {@link KeyRing#verifyCredential}, for tokens that {@link Token#usesAccountSecret}. */
  public Credential verifyCredential(String text, Instant now) throws RejectedException {
    return new SessionKeyDeriver(sessionSecrets, null).verifyCredential(text, now);
  }
}
