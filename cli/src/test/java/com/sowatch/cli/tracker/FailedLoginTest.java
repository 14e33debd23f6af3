package com.sowatch.cli.tracker;

import static com.sowatch.cli.tracker.LoginFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.client.TitleWithdrawnException;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.protocol.io.ServiceRequests;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What refused requests learn, while series/1 is withdrawn and film is deleted. */
@Timeout(180)
class FailedLoginTest {
  @TempDir static Path directory;
  private static LoginFixture fixture;
  private static IdentityProvider provider;
  private static TitleDescriptor series;
  private static Credential credential;
  private static Credential grantedCredential;

  @BeforeAll
  static void startCluster() throws Exception {
    fixture = new LoginFixture(directory);
    provider = fixture.provider;
    String token = provider.issueToken("alice", claims -> claims.claim("sowatch_titles", "*"));
    series = fixture.awaitDescriptor(token, "series/1");
    credential = fixture.createClient(token).fetchCredential(null).credential();
    grantedCredential = fixture.createClient(token).fetchCredential(null).credential();
    fixture.createClient(token).fetchDescriptor("series/1", grantedCredential);
    fixture.single.runner.runCommand("title", "delete", "film");
    fixture.single.runner.runCommand("policy", "withdraw-title", "series/1");
    await()
        .atMost(TIMEOUT)
        .until(() -> fetchResponse("title=series/1", credential, token).startsWith("410"));
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void unauthorizedRequestCannotTellAWithdrawnTitleFromNone() throws Exception {
    int titleId = series.title().id();
    for (String token :
        List.of("a.b.c", provider.issueExpiredToken("alice", 60), provider.issueToken("alice"))) {
      String expected = fetchResponse("title=none&id=999", credential, token);

      for (String query : List.of("id=999", "id=" + titleId, "title=series/1&id=" + titleId)) {
        assertThat(fetchResponse(query, credential, token)).as(query).isEqualTo(expected);
      }
    }
  }

  @Test
  void earlierGrantShowsAWithdrawalWithoutAValidToken() throws Exception {
    String expiredToken =
        provider.issueToken(
            "alice", claims -> claims.claim("sowatch_titles", "series/*").claim("exp", 1));

    assertThat(fetchResponse("title=series/1&id=" + series.title().id(), credential, expiredToken))
        .startsWith("410");
    assertThatThrownBy(() -> fixture.createClient("a.b.c").renewDescriptor(series, credential))
        .isInstanceOf(TitleWithdrawnException.class);
  }

  @Test
  void renewalWithoutADigestShowsAWithdrawalToTheGrantedViewer() throws Exception {
    assertThat(
            fetchResponse("title=series/1&id=" + series.title().id(), grantedCredential, "a.b.c"))
        .startsWith("410");
  }

  @Test
  void rejectedTokenDoesNotHideARevocation() throws Exception {
    Credential revoked =
        fixture.createClient(provider.issueToken("bob")).fetchCredential(null).credential();

    fixture.single.runner.runCommand("subject", "revoke", "bob", "--wait=90");

    await()
        .atMost(TIMEOUT)
        .until(() ->
            fetchResponse("title=none", revoked, provider.issueToken("bob")).contains("revoked"));
    for (String token : List.of("a.b.c", provider.issueExpiredToken("bob", 60))) {
      assertThat(fetchResponse("title=none&id=999", revoked, token))
          .startsWith("403")
          .contains("revoked");
    }
  }

  @Test
  void onlyAnAuthorizedRequestLearnsOfADeletion() throws Exception {
    String token =
        provider.issueToken(
            "alice", claims -> claims.claim("sowatch_titles", List.of("film", "none")));
    String otherToken = provider.issueToken("alice", claims -> claims.claim("sowatch_titles", "x"));

    assertThat(fetchResponse("title=film", credential, token)).contains("title_deleted");
    assertThat(fetchResponse("title=none", credential, token)).doesNotContain("title_deleted");
    assertThat(fetchResponse("title=film", credential, otherToken))
        .isEqualTo(fetchResponse("title=none", credential, otherToken));
  }

  /** Returns the status and the body of a request for a descriptor. */
  private static String fetchResponse(String query, Credential viewer, String token)
      throws IOException, InterruptedException {
    var request =
        HttpRequest.newBuilder(fixture.service.getUri().resolve("/v1/descriptor?" + query))
            .header("Authorization", "Bearer " + viewer.toText())
            .header(ServiceRequests.LOGIN_HEADER, token);
    try (var client = HttpClient.newHttpClient()) {
      var response = client.send(request.build(), BodyHandlers.ofString());
      assertThat(response.headers().firstValue("Cache-Control")).hasValue("no-store");
      return response.statusCode() + " " + response.body();
    }
  }
}
