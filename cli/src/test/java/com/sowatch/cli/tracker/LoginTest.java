package com.sowatch.cli.tracker;

import static com.sowatch.cli.tracker.IdentityProvider.createClaims;
import static com.sowatch.cli.tracker.IdentityProvider.signToken;
import static com.sowatch.cli.tracker.LoginFixture.TIMEOUT;
import static com.sowatch.cli.tracker.LoginFixture.readTitle;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.OctetSequenceKey;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.PlainJWT;
import com.sowatch.cli.CommandRunner;
import com.sowatch.client.AccessRefusedException;
import com.sowatch.client.HttpAccountClient;
import com.sowatch.client.TitleWithdrawnException;
import com.sowatch.protocol.ViewerIds;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.content.TitleDescriptor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

@Timeout(180)
class LoginTest {
  @TempDir static Path directory;
  private static LoginFixture fixture;
  private static IdentityProvider provider;

  @BeforeAll
  static void startCluster() throws Exception {
    fixture = new LoginFixture(directory);
    provider = fixture.provider;
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @AfterEach
  void resetProvider() throws IOException {
    if (provider.isDown || !provider.publishedKeys.equals(List.of(provider.firstKey))) {
      provider.isDown = false;
      provider.publishedKeys = List.of(provider.firstKey);
      fixture.stopAccountService();
      fixture.startAccountService();
      // Only a successful fetch of the JWKS lets the service reject an unknown key.
      String token = provider.issueToken("reset") + "AAAA";
      await()
          .atMost(TIMEOUT)
          .untilAsserted(() -> assertLoginRejected(() -> fetchCredential(token, null)));
    }
  }

  @Test
  void validTokenPlaysItsTitlesAndNoOther() throws IOException {
    var viewer = fixture.startViewer(fixture.createClient(provider.issueToken("alice")));

    assertThat(readTitle(viewer.openTitle("film"))).isEqualTo("film");
    assertNotGranted(() -> viewer.openTitle("series/1"));
    assertNotGranted(() -> viewer.openTitle("unknown"));
  }

  static Stream<Arguments> listInvalidTokens() throws Exception {
    RSAKey key = provider.firstKey.toRSAKey();
    JWK forgedKey =
        new RSAKey.Builder(IdentityProvider.generateKey().toRSAKey()).keyID(key.getKeyID()).build();
    JWK publicKeyAsSecret =
        new OctetSequenceKey.Builder(key.toPublicKey().getEncoded()).keyID(key.getKeyID()).build();
    long futureSecond = Instant.now().getEpochSecond() + 3_000;
    return Stream.of(
        Arguments.of("expired", provider.issueExpiredToken("bob", 60)),
        Arguments.of("no exp", provider.issueToken("bob", claims -> claims.expirationTime(null))),
        Arguments.of(
            "null exp",
            provider.issueToken(
                "bob", claims -> claims.expirationTime(null).serializeNullClaims(true))),
        Arguments.of(
            "early", provider.issueToken("bob", claims -> claims.claim("nbf", futureSecond))),
        Arguments.of("no sub", provider.issueToken(null)),
        Arguments.of(
            "issuer", provider.issueToken("bob", claims -> claims.issuer("https://other/"))),
        Arguments.of("audience", provider.issueToken("bob", claims -> claims.audience("other"))),
        Arguments.of(
            "no audience", provider.issueToken("bob", claims -> claims.claim("aud", null))),
        Arguments.of(
            "titles", provider.issueToken("bob", claims -> claims.claim("sowatch_titles", 1))),
        Arguments.of("unsigned", new PlainJWT(createClaims("bob").build()).serialize()),
        Arguments.of("foreign key", signToken(createClaims("bob"), forgedKey, JWSAlgorithm.RS256)),
        Arguments.of(
            "HS256", signToken(createClaims("bob"), publicKeyAsSecret, JWSAlgorithm.HS256)),
        Arguments.of("not pinned", signToken(createClaims("bob"), key, JWSAlgorithm.RS512)),
        Arguments.of("malformed", "a.b.c"));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listInvalidTokens")
  void invalidTokenGetsNeitherCredentialNorDescriptor(String defect, String token)
      throws IOException {
    Credential credential = fetchCredential(provider.issueToken("bob"), null);

    assertLoginRejected(() -> fetchCredential(token, null));
    assertLoginRejected(() -> fixture.createClient(token).fetchDescriptor("film", credential));
  }

  @Test
  void renewalsAndCopiesCheckTheEntitlement() throws IOException {
    HttpAccountClient client = fixture.createClient(provider.issueToken("carol"));
    HttpAccountClient changed =
        fixture.createClient(
            provider.issueToken("carol", claims -> claims.claim("sowatch_titles", "series/*")));
    Credential credential = client.fetchCredential(null).credential();
    TitleDescriptor film = client.fetchDescriptor("film", credential);
    int seriesId = changed.fetchDescriptor("series/1", credential).title().id();

    assertNotGranted(() -> changed.renewDescriptor(film, credential));
    assertNotGranted(() -> client.fetchCopyDescriptor(seriesId, credential));
    assertThat(client.fetchCopyDescriptor(film.title().id(), credential)).isPresent();
    Credential joined = client.setFirstTitle("series/1").fetchCredential(credential).credential();
    assertNotGranted(() -> client.fetchDescriptor("series/1", joined));
    assertLoginRejected(
        () -> new HttpAccountClient(fixture.service.getUri()).fetchCredential(credential));
  }

  @Test
  void renewalWithAnExpiredTokenShowsAWithdrawal() throws IOException {
    Credential credential = fetchCredential(provider.issueToken("kim"), null);
    TitleDescriptor film = fixture.awaitDescriptor(provider.issueToken("kim"), "film");
    HttpAccountClient client = fixture.createClient(provider.issueExpiredToken("kim", 60));

    fixture.single.runner.runCommand("policy", "withdraw-title", "film", "--wait=0");

    try {
      await()
          .atMost(TIMEOUT)
          .untilAsserted(() ->
              assertThatThrownBy(() -> client.renewDescriptor(film, credential))
                  .isInstanceOf(TitleWithdrawnException.class));
    } finally {
      fixture.single.runner.runCommand("policy", "withdraw-title", "film", "--undo");
      fixture.awaitDescriptor(provider.issueToken("kim"), "film");
    }
  }

  @Test
  void subjectGetsDistinctIdsAtABoundedRateAndKeepsThem() throws IOException {
    String token = provider.issueToken("dave");
    Credential first = fetchCredential(token, null);
    Set<Long> peerIds = new HashSet<>(Set.of(first.token().peerId()));
    for (int i = 1; i < 30; i++) {
      peerIds.add(fetchCredential(token, null).token().peerId());
    }

    assertThat(peerIds)
        .hasSize(30)
        .allMatch(id -> ViewerIds.haveSameSubject(id, first.token().peerId()));
    assertThatThrownBy(() -> fetchCredential(token, null))
        .hasMessageContaining("new_peer_ids_per_hour");
    assertThat(fetchCredential(token, first).token().peerId()).isEqualTo(first.token().peerId());
    String otherToken = provider.issueToken("erin");
    assertThat(fetchCredential(otherToken, first).token().peerId()).isNotIn(peerIds);
    assertThatThrownBy(() -> fixture.createClient(otherToken).fetchDescriptor("film", first))
        .hasMessageContaining("not of the login token's subject");
  }

  @Test
  void titlesRefusalTakesPrecedenceOverTheLimitOnPeerIds() throws IOException {
    String token = provider.issueToken("liam");
    for (int i = 0; i < 30; i++) {
      fetchCredential(token, null);
    }
    HttpAccountClient client = fixture.createClient(token);

    assertThatThrownBy(() -> client.setFirstTitle("film").fetchCredential(null))
        .hasMessageContaining("new_peer_ids_per_hour");
    assertNotGranted(() -> client.setFirstTitle("series/1").fetchCredential(null));
    fixture.single.runner.runCommand("policy", "withdraw-title", "film", "--wait=0");
    try {
      await()
          .atMost(TIMEOUT)
          .untilAsserted(() ->
              assertThatThrownBy(() -> client.setFirstTitle("film").fetchCredential(null))
                  .isInstanceOf(TitleWithdrawnException.class));
    } finally {
      fixture.single.runner.runCommand("policy", "withdraw-title", "film", "--undo");
      fixture.awaitDescriptor(provider.issueToken("kim"), "film");
    }
  }

  @Test
  void rotatedKeyWorksAtOnceAndEndsTheRemovedOne() throws Exception {
    JWK newKey = new ECKeyGenerator(Curve.P_256).keyID("new").generate();
    String oldToken = provider.issueToken("frank");
    Credential credential = fetchCredential(oldToken, null);
    provider.publishedKeys = List.of(newKey);
    String token = signToken(createClaims("frank"), newKey, JWSAlgorithm.ES256);

    assertThat(readTitle(fixture.startViewer(fixture.createClient(token)).openTitle("film")))
        .isEqualTo("film");
    assertLoginRejected(() -> fetchCredential(oldToken, credential));
  }

  @Test
  void providersOutageStopsNoRenewalEvenAfterARestart() throws Exception {
    Credential credential = fetchCredential(provider.issueToken("grace"), null);
    String expiredToken = provider.issueExpiredToken("grace", 3_600);
    provider.isDown = true;
    fixture.stopAccountService();
    fixture.startAccountService();

    Credential renewed = fetchCredential(expiredToken, credential);

    assertThat(renewed.token().peerId()).isEqualTo(credential.token().peerId());
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(
            () -> fixture.createClient(expiredToken).fetchDescriptor("film", renewed).name(),
            "film"::equals);
    assertThat(fetchCredential(provider.issueToken("heidi"), null).token().peerId()).isPositive();
    assertLoginRejected(() -> fetchCredential(expiredToken, null));
    assertLoginRejected(() -> fetchCredential(provider.issueExpiredToken("heidi", 3_600), renewed));
    assertLoginRejected(
        () -> fetchCredential(provider.issueExpiredToken("grace", 15_000), renewed));
    String foreignToken =
        provider.issueToken(
            "grace",
            claims -> claims.audience("other").claim("exp", Instant.now().getEpochSecond() - 60));
    assertLoginRejected(() -> fetchCredential(foreignToken, renewed));
    String unknownToken =
        signToken(createClaims("grace"), IdentityProvider.generateKey(), JWSAlgorithm.RS256);
    assertThatThrownBy(() -> fetchCredential(unknownToken, renewed))
        .isNotInstanceOf(AccessRefusedException.class)
        .hasMessageContaining("jwks_url is failing");
  }

  @Test
  void callbackIsAskedAgainAfterARejectionAndMayThenFail() throws IOException {
    var tokens =
        List.of(provider.issueExpiredToken("ivan", 60), provider.issueToken("ivan")).iterator();
    List<Boolean> rejections = new CopyOnWriteArrayList<>();
    var client =
        new HttpAccountClient(fixture.service.getUri())
            .setLoginTokenProvider(isRejected -> {
              rejections.add(isRejected);
              return tokens.next();
            });

    Credential credential = client.fetchCredential(null).credential();

    assertThat(client.fetchDescriptor("film", credential).name()).isEqualTo("film");
    assertThat(rejections).containsExactly(false, true, false);
  }

  @Test
  void watchSendsTheTokenOfAFileOrACommand() throws IOException {
    Path file = Files.writeString(directory.resolve("token"), provider.issueToken("judy") + "\n");

    assertThat(runWatch("--login-token-file=" + file)).contains("does not grant this title");
    assertThat(
            runWatch(
                "--login-token-command=if $SOWATCH_LOGIN_REJECTED; then cat "
                    + file
                    + "; else echo a; fi"))
        .contains("does not grant this title");
    Files.writeString(file, "\uFEFF" + provider.issueToken("judy") + "\r\n");
    assertThat(runWatch("--login-token-file=" + file)).contains("does not grant this title");
    assertThat(runWatch("--login-token-command=exit 3")).contains("exited with 3");
    assertThat(runWatch("--slots=0")).contains("Sowatch-Login is missing");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          listen_address: 0.0.0.0:7420 | public_catalogue: true
          login: {jwks_url: 'http://login.example.com/', issuer: a, audience: b} | https URL
          login: {jwks_url: 'https://a/', issuer: a, audience: b, algorithms: [HS256]} | expected some of
          login: {jwks_url: 'https://a/', issuer: a} | audience
          """)
  void unsafeConfigurationIsRefused(String line, String expectedError) throws IOException {
    assertThat(printConfig(line).errors()).contains(expectedError);
  }

  @Test
  void publicCatalogueNeedsNoLogin() throws IOException {
    assertThat(printConfig("listen_address: 0.0.0.0:7420\npublic_catalogue: true").status())
        .isZero();
  }

  private static CommandRunner.Result printConfig(String lines) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("other.yaml"),
            "account_keys_file: account.keys\ntrackers: {urls: ['http://127.0.0.1:1']}\n" + lines);
    return CommandRunner.tryLocal("account", "-c", file, "--print-config");
  }

  /** Returns the error for a title that no token of this test grants. */
  private static String runWatch(String option) {
    return CommandRunner.tryLocal(
            "watch",
            "series/1",
            "--account=" + fixture.service.getUri(),
            "--state-directory=" + directory.resolve("watch"),
            option)
        .errors();
  }

  private static Credential fetchCredential(String token, Credential previous) throws IOException {
    return fixture.createClient(token).fetchCredential(previous).credential();
  }

  private static void assertLoginRejected(ThrowingCallable request) {
    assertThatThrownBy(request)
        .isInstanceOfSatisfying(
            AccessRefusedException.class, e -> assertThat(e.isLoginRejected()).isTrue());
  }

  private static void assertNotGranted(ThrowingCallable request) {
    assertThatThrownBy(request)
        .isInstanceOf(AccessRefusedException.class)
        .hasMessageContaining("does not grant");
  }
}
