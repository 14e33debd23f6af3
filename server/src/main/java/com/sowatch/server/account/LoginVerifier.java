package com.sowatch.server.account;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.BadJWTException;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import com.nimbusds.jwt.proc.ExpiredJWTException;
import com.sowatch.admin.Revocation;
import com.sowatch.http.HttpError;
import com.sowatch.protocol.io.ServiceRequests;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Date;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Verifies login tokens, which are JWTs. Thread-safe. */
final class LoginVerifier {
  /** The tolerated difference between the provider's clock and the trackers'. */
  private static final int MAX_CLOCK_SKEW_SECONDS = 30;

  private static final int MAX_CACHED_CHARACTER_COUNT = 4 << 20;

  private record VerifiedToken(JWTClaimsSet claims, JWKSet keys) {}

  /** A viewer's two requests have one token, and an ES256 signature costs most of a join. */
  private final Cache<String, VerifiedToken> verifiedTokens =
      CacheBuilder.newBuilder()
          .maximumWeight(MAX_CACHED_CHARACTER_COUNT)
          .<String, VerifiedToken>weigher((text, _) -> text.length())
          .expireAfterWrite(Duration.ofMinutes(1))
          .build();

  private final LoginConfig config;
  private final JwksCache jwks;
  private final InstantSource clock;
  private final DefaultJWTProcessor<SecurityContext> signatureVerifier =
      new DefaultJWTProcessor<>();
  private final DefaultJWTClaimsVerifier<SecurityContext> claimsVerifier;

  LoginVerifier(LoginConfig config, JwksCache jwks, InstantSource clock) {
    this.config = config;
    this.jwks = jwks;
    this.clock = clock;
    // RFC 7515 section 4.1.9 makes the prefix optional.
    signatureVerifier.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT,
            new JOSEObjectType("application/jwt"),
            new JOSEObjectType("at+jwt"),
            new JOSEObjectType("application/at+jwt"),
            null));
    var keySelector =
        new JWSVerificationKeySelector<>(
            config.algorithms().stream().map(JWSAlgorithm::parse).collect(Collectors.toSet()),
            (selector, _) -> selector.select(jwks.getKeys()));
    // A header's certificate thumbprint would exclude every key that omits its own.
    signatureVerifier.setJWSKeySelector((header, context) ->
        keySelector.selectJWSKeys(
            new JWSHeader.Builder(header.getAlgorithm()).keyID(header.getKeyID()).build(),
            context));
    signatureVerifier.setJWTClaimsSetVerifier(null);
    claimsVerifier =
        new DefaultJWTClaimsVerifier<>(
            config.audience(),
            new JWTClaimsSet.Builder().issuer(config.issuer()).build(),
            Set.of("sub", "exp")) {
          @Override
          @SuppressWarnings("JavaUtilDate") // The library's type.
          protected Date currentTime() {
            return Date.from(clock.instant());
          }
        };
    claimsVerifier.setMaxClockSkew(MAX_CLOCK_SKEW_SECONDS);
  }

  /**
   * Returns the claims of a valid token.
   *
   * @param hasCredential whether the caller has an unexpired credential of a subject, and so may
   *     use an expired token while the provider is down
   * @throws HttpError 401 for an invalid token, or 503 if its key may be one that cannot be fetched
   */
  Login verifyToken(@Nullable String text, Predicate<String> hasCredential)
      throws HttpError, InterruptedException {
    if (text == null) {
      throw rejectToken("the header " + ServiceRequests.LOGIN_HEADER + " is missing");
    }
    try {
      JWTClaimsSet claims = readSignedClaims(text);
      // The library takes a null for a claim that is present.
      if (claims.getExpirationTime() == null) {
        throw rejectToken("the claim exp is missing");
      }
      Revocation.checkSubject(claims.getSubject());
      verifyClaims(claims, hasCredential);
      return new Login(claims.getSubject(), readTitlePatterns(claims));
    } catch (ParseException | BadJOSEException | JOSEException | IllegalArgumentException e) {
      throw rejectToken(String.valueOf(e.getMessage()));
    }
  }

  /** Returns the claims of a token that is valid but for its expiry, or null. Fetches no key. */
  @Nullable Login findFormerLogin(@Nullable String text) {
    if (text == null) {
      return null;
    }
    try {
      JWTClaimsSet claims = signatureVerifier.process(SignedJWT.parse(text), null);
      verifyWithoutExpiry(claims);
      return new Login(claims.getSubject(), readTitlePatterns(claims));
    } catch (ParseException | BadJOSEException | JOSEException | HttpError _) {
      return null;
    }
  }

  private JWTClaimsSet readSignedClaims(String text)
      throws ParseException, BadJOSEException, JOSEException, HttpError, InterruptedException {
    JWKSet keys = jwks.getKeys();
    VerifiedToken token = verifiedTokens.getIfPresent(text);
    if (token == null || !token.keys.equals(keys)) {
      token = new VerifiedToken(verifySignature(SignedJWT.parse(text)), keys);
      verifiedTokens.put(text, token);
    }
    return token.claims;
  }

  private JWTClaimsSet verifySignature(SignedJWT token)
      throws BadJOSEException, JOSEException, HttpError, InterruptedException {
    String algorithm = token.getHeader().getAlgorithm().getName();
    if (!config.algorithms().contains(algorithm)) {
      throw rejectToken("its algorithm is not one of " + config.algorithms());
    }
    try {
      return signatureVerifier.process(token, null);
    } catch (BadJOSEException _) {
      // A new key may also have an earlier key's id, or none.
      if (!jwks.refreshKeys()) {
        throw new HttpError(503, "no known key verifies the login token, and jwks_url is failing");
      }
      return signatureVerifier.process(token, null);
    }
  }

  private void verifyClaims(JWTClaimsSet claims, Predicate<String> hasCredential)
      throws BadJWTException, InterruptedException {
    try {
      claimsVerifier.verify(claims, null);
    } catch (ExpiredJWTException e) {
      Instant graceEnd =
          claims.getExpirationTime().toInstant().plusSeconds(config.outageGraceSeconds());
      if (!clock.instant().isBefore(graceEnd)
          || !hasCredential.test(claims.getSubject())
          || !jwks.detectOutage()) {
        throw e;
      }
      verifyWithoutExpiry(claims);
    }
  }

  private void verifyWithoutExpiry(JWTClaimsSet claims) throws BadJWTException {
    var extended = new JWTClaimsSet.Builder(claims).claim("exp", clock.instant().getEpochSecond());
    claimsVerifier.verify(extended.build(), null);
  }

  private List<String> readTitlePatterns(JWTClaimsSet claims) throws HttpError {
    return switch (claims.getClaim(config.titlesClaim())) {
      case null -> List.of();
      case String pattern -> List.of(pattern);
      case List<?> patterns when patterns.stream().allMatch(String.class::isInstance) ->
          patterns.stream().map(String.class::cast).toList();
      default ->
          throw rejectToken(
              "the claim " + config.titlesClaim() + " is neither a string nor an array of strings");
    };
  }

  static HttpError rejectToken(String reason) {
    return new HttpError(401, "a valid login token is required: " + reason)
        .withCode(ServiceRequests.LOGIN_REJECTED_CODE);
  }
}
