package com.sowatch.cli.tracker;

import static com.sowatch.cli.tracker.IdentityProvider.createClaims;
import static com.sowatch.cli.tracker.IdentityProvider.signToken;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.util.Base64URL;
import com.sowatch.client.AccessRefusedException;
import com.sowatch.protocol.auth.Credential;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How the account service fetches and selects the identity provider's keys. */
@Timeout(180)
class JwksTest {
  @TempDir static Path directory;
  private static LoginFixture fixture;
  private static IdentityProvider provider;
  private Credential credential;

  @BeforeAll
  static void startCluster() throws Exception {
    fixture = new LoginFixture(directory);
    provider = fixture.provider;
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @BeforeEach
  void resetProvider() throws IOException {
    provider.isDown = false;
    provider.document = null;
    provider.silentPorts = List.of();
    fixture.stopAccountService();
    provider.clientPorts.clear();
    fixture.startAccountService();
    credential = fetchCredential(provider.issueToken("alice"));
  }

  @Test
  void unparsableKeyIsIgnored() throws Exception {
    JWK key = IdentityProvider.generateKey();
    provider.document =
        """
        {"keys": [{"kty": "EC", "crv": "BP-256", "x": "AA", "y": "AA"}, null, 1, {}, %s]}
        """
            .formatted(key.toPublicJWK());

    assertThat(fetchCredential(signToken(createClaims("bob"), key, JWSAlgorithm.RS256)))
        .isNotNull();
    assertLoginRejected(provider.issueToken("alice"));
  }

  @Test
  void emptySetRemovesEveryKey() throws Exception {
    provider.document = "{\"keys\": []}";

    assertLoginRejected(forgeToken());
    assertLoginRejected(provider.issueToken("alice"));
  }

  @Test
  void expiredTokensShareOneFetch() {
    for (int i = 0; i < 8; i++) {
      assertLoginRejected(provider.issueExpiredToken("alice", 600));
    }

    assertThat(provider.clientPorts).hasSizeLessThan(8);
  }

  @Test
  void rateLimitOpensNoGrace() throws IOException {
    provider.downStatus = 429;
    provider.isDown = true;
    fixture.stopAccountService();
    fixture.startAccountService();

    assertLoginRejected(provider.issueExpiredToken("alice", 600));
  }

  @Test
  void forgedTokensThatTripALowRateLimitOpenNoGrace() throws Exception {
    assertLoginRejected(forgeToken());
    assertLoginRejected(forgeToken());
    provider.downStatus = 503;
    provider.isDown = true;
    assertThatThrownBy(() -> fetchCredential(forgeToken()))
        .hasMessageContaining("jwks_url is failing");

    assertLoginRejected(provider.issueExpiredToken("alice", 600));
  }

  @Test
  void silentConnectionIsNoOutage() throws Exception {
    assertLoginRejected(forgeToken());
    provider.silentPorts = List.copyOf(provider.clientPorts);

    assertLoginRejected(forgeToken());
    assertLoginRejected(provider.issueExpiredToken("alice", 600));
  }

  @ParameterizedTest
  @ValueSource(strings = {"application/at+jwt", "application/JWT"})
  void typeMayHaveItsPrefix(String type) throws IOException {
    var header = new JWSHeader.Builder(JWSAlgorithm.RS256).type(new JOSEObjectType(type));

    assertThat(fetchCredential(signToken(createClaims("bob"), provider.firstKey, header)))
        .isNotNull();
  }

  @Test
  void thumbprintNeedsNoCertificateInTheKey() throws IOException {
    var header =
        new JWSHeader.Builder(JWSAlgorithm.RS256)
            .x509CertSHA256Thumbprint(Base64URL.encode(new byte[32]));

    assertThat(fetchCredential(signToken(createClaims("bob"), provider.firstKey, header)))
        .isNotNull();
  }

  @Test
  void tokenMayListManyTitles() throws IOException {
    var names = IntStream.range(0, 2_000).mapToObj("series/title-%05d"::formatted).toList();

    assertThat(
            fetchCredential(
                provider.issueToken("bob", claims -> claims.claim("sowatch_titles", names))))
        .isNotNull();
  }

  private static String forgeToken() throws Exception {
    return signToken(createClaims("alice"), IdentityProvider.generateKey(), JWSAlgorithm.RS256);
  }

  private Credential fetchCredential(String token) throws IOException {
    return fixture.createClient(token).fetchCredential(credential).credential();
  }

  private void assertLoginRejected(String token) {
    assertThatThrownBy(() -> fetchCredential(token))
        .isInstanceOfSatisfying(
            AccessRefusedException.class, e -> assertThat(e.isLoginRejected()).isTrue());
  }
}
