package com.sowatch.tracker.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.auth.Token;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.hc.core5.http.HeaderElement;
import org.apache.hc.core5.http.message.BasicHeaderValueParser;
import org.apache.hc.core5.http.message.ParserCursor;
import org.jspecify.annotations.Nullable;

/**
 * Checks the admin listener's credentials. Every route takes a bearer credential. The ALTO service,
 * whose clients are other people's, also takes it as the password of Digest (RFC 7285 section
 * 8.3.5) or Basic, or takes a client certificate. No other route does, because a browser would
 * replay those for any site.
 */
public final class AdminAuthenticator implements HttpService.CredentialVerifier {
  private static final String ALTO_PREFIX = "/alto/";
  private static final String REALM = "sowatch";
  private static final Duration NONCE_VALIDITY = Duration.ofMinutes(5);

  private final Supplier<KeyRing> keyRing;
  private final @Nullable Path altoClientTrustFile;

  public AdminAuthenticator(Supplier<KeyRing> keyRing, @Nullable Path altoClientTrustFile) {
    this.keyRing = keyRing;
    this.altoClientTrustFile = altoClientTrustFile;
  }

  @Override
  public @Nullable Path findClientTrustFile() {
    return altoClientTrustFile;
  }

  @Override
  public @Nullable Role verifyCredential(String text) {
    try {
      return keyRing.get().verifyCredential(text, Instant.now()).token().role();
    } catch (RejectedException _) {
      return null;
    }
  }

  @Override
  public Role authenticateCall(HttpCall call) throws HttpError {
    if (!call.getRequestTarget().startsWith(ALTO_PREFIX) || call.findBearerCredential() != null) {
      return HttpService.CredentialVerifier.super.authenticateCall(call);
    }
    if (call.hasClientCertificate()) {
      return Role.SERVER;
    }
    String[] parts =
        Objects.requireNonNullElse(call.findRequestHeader("Authorization"), "")
            .strip()
            .split(" +", 2);
    Role role = null;
    boolean isNonceStale = false;
    try {
      if (parts.length == 2 && parts[0].equalsIgnoreCase("Basic")) {
        String login = new String(Base64.getDecoder().decode(parts[1]), UTF_8);
        role = verifyCredential(login.substring(login.indexOf(':') + 1));
      } else if (parts.length == 2 && parts[0].equalsIgnoreCase("Digest")) {
        Map<String, String> fields = parseFields(parts[1]);
        role = verifyDigest(call, fields);
        // An update stream checks its credential again, long after the nonce was issued.
        isNonceStale =
            role != null
                && !call.isResponseStarted()
                && !isNonceFresh(fields.getOrDefault("nonce", ""));
      }
    } catch (IllegalArgumentException | RejectedException _) {
      role = null;
    }
    if (role != null && !isNonceStale) {
      return role;
    }
    // MD5 is the one algorithm that every client has. TLS, not the digest, protects the exchange.
    call.addResponseHeader(
        "WWW-Authenticate",
        "Digest realm=\"%s\", qop=\"auth\", algorithm=MD5, nonce=\"%s\", stale=%s"
            .formatted(REALM, createNonce(Instant.now().getEpochSecond()), isNonceStale));
    call.addResponseHeader("WWW-Authenticate", "Basic realm=\"" + REALM + "\"");
    call.addResponseHeader("WWW-Authenticate", "Bearer");
    throw new HttpError(
        401,
        "the credential is missing, expired or not from this cluster's keys; a Digest username is"
            + " its first "
            + Credential.PUBLIC_TEXT_LENGTH
            + " characters");
  }

  /** The username has the token, from which the credential, and so the password, follows. */
  private @Nullable Role verifyDigest(HttpCall call, Map<String, String> fields)
      throws RejectedException {
    String username = fields.getOrDefault("username", "");
    Token token = Credential.parseToken(username);
    String password =
        new Credential(token, keyRing.get().createDeriver().deriveKey(token)).toText();
    String expected =
        hashParts(
            hashParts(username, REALM, password),
            fields.get("nonce"),
            fields.get("nc"),
            fields.get("cnonce"),
            "auth",
            hashParts(call.getMethod(), call.getRequestTarget()));
    return MessageDigest.isEqual(
            expected.getBytes(UTF_8), fields.getOrDefault("response", "").getBytes(UTF_8))
        ? verifyCredential(password)
        : null;
  }

  /** Any tracker accepts it, so that clients may be behind a load balancer. */
  private String createNonce(long epochSecond) {
    byte[] secret = keyRing.get().deriveSecrets("digest nonce").getFirst();
    return epochSecond + "-" + Hashing.hmacSha256(secret).hashLong(epochSecond);
  }

  private boolean isNonceFresh(String nonce) {
    Long epochSecond = Longs.tryParse(nonce.substring(0, Math.max(0, nonce.indexOf('-'))));
    return epochSecond != null
        && Instant.now().getEpochSecond() - epochSecond < NONCE_VALIDITY.toSeconds()
        && MessageDigest.isEqual(createNonce(epochSecond).getBytes(UTF_8), nonce.getBytes(UTF_8));
  }

  private static Map<String, String> parseFields(String text) {
    Map<String, String> fields = new HashMap<>();
    for (HeaderElement element :
        BasicHeaderValueParser.INSTANCE.parseElements(text, new ParserCursor(0, text.length()))) {
      fields.put(element.getName().toLowerCase(Locale.ROOT), String.valueOf(element.getValue()));
    }
    return fields;
  }

  @SuppressWarnings("deprecation") // The protocol prescribes MD5.
  private static String hashParts(@Nullable String... parts) {
    return Hashing.md5().hashString(String.join(":", parts), UTF_8).toString();
  }
}
