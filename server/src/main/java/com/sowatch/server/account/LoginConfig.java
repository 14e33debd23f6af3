package com.sowatch.server.account;

import com.nimbusds.jose.JWSAlgorithm;
import com.sowatch.configuration.Default;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.io.ServiceRequests;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How the account service verifies the JWTs of the operator's identity provider.
 *
 * @param trustFile PEM certificates for {@code jwksUrl}, instead of the JDK's
 * @param algorithms the only ones that a token may use
 * @param titlesClaim the claim with the granted titles' names. A final {@code *} matches any suffix
 * @param newPeerIdsPerHour for one subject at one account service; also the largest burst
 * @param outageGraceSeconds while {@code jwksUrl} fails, how long after its expiry a token still
 *     serves a viewer that has an unexpired credential
 */
public record LoginConfig(
    URI jwksUrl,
    @Nullable Path trustFile,
    String issuer,
    String audience,
    @Default("[RS256, ES256]") List<String> algorithms,
    @Default("sowatch_titles") String titlesClaim,
    @Default("30") int newPeerIdsPerHour,
    @Default("14400") int outageGraceSeconds) {
  /** A JWKS is public, so a symmetric key in it would let anyone sign. */
  private static final List<String> SUPPORTED_ALGORITHMS =
      Stream.concat(
              JWSAlgorithm.Family.RSA.stream(),
              Stream.of(JWSAlgorithm.ES256, JWSAlgorithm.ES384, JWSAlgorithm.ES512))
          .map(JWSAlgorithm::getName)
          .toList();

  public LoginConfig {
    if (!ServiceRequests.isConfidential(jwksUrl)) {
      throw new IllegalArgumentException("jwksUrl must be an https URL, or http on loopback");
    }
    if (issuer.isBlank() || audience.isBlank() || titlesClaim.isBlank()) {
      throw new IllegalArgumentException("issuer, audience and titles_claim must not be empty");
    }
    if (algorithms.isEmpty() || !SUPPORTED_ALGORITHMS.containsAll(algorithms)) {
      throw new IllegalArgumentException(
          "algorithms is " + algorithms + "; expected some of " + SUPPORTED_ALGORITHMS);
    }
    Arguments.checkRange("newPeerIdsPerHour", newPeerIdsPerHour, 1, 3_600_000);
    Arguments.checkRange("outageGraceSeconds", outageGraceSeconds, 0, 7 * 86_400);
  }
}
