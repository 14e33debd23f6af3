package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.client.HttpAccountClient;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Timeout(180)
@Execution(ExecutionMode.CONCURRENT)
class StaleAccountServiceTest {
  @Test
  void responsesAreMarkedAsStaleOnlyWithoutTrackers(@TempDir Path directory) throws Exception {
    try (var single = new SingleTracker(directory, false);
        var _ = new SingleTrackerRoles(single).startServer()) {
      single.runner.runCommand(
          "publish",
          Files.writeString(directory.resolve("film"), "first"),
          Files.writeString(directory.resolve("withdrawn"), "second"),
          "--content-directory=" + directory.resolve("content"));
      single.runner.runCommand("policy", "withdraw-title", "withdrawn", "--wait=0");
      try (var service = new SingleTrackerRoles(single).startAccountService("")) {
        awaitResponse(service.getUri(), "film", 200, false);
        awaitResponse(service.getUri(), "withdrawn", 410, false);
        checkUnknownKeyResponses(service.getUri(), false);

        single.stopTracker();

        awaitResponse(service.getUri(), "withdrawn", 410, true);
        awaitResponse(service.getUri(), "film", 200, true);
        checkUnknownKeyResponses(service.getUri(), true);
        Credential known =
            new HttpAccountClient(service.getUri()).fetchCredential(null).credential();
        awaitResponse("POST", service.getUri().resolve("/v1/credentials"), known, 200, true);
      }
    }
  }

  /** A service that has missed a key rotation must not be the one that ends a viewer's id. */
  private static void checkUnknownKeyResponses(URI serviceUri, boolean isStale) {
    Credential credential =
        KeyRing.generate().issueCredential(Role.VIEWER, 1, Instant.now().plusSeconds(600), null);
    awaitResponse("GET", serviceUri.resolve("/v1/descriptor?title=film"), credential, 401, isStale);
    awaitResponse("POST", serviceUri.resolve("/v1/credentials"), credential, 200, isStale);
  }

  private static void awaitResponse(URI serviceUri, String title, int status, boolean isStale)
      throws IOException {
    Credential credential = new HttpAccountClient(serviceUri).fetchCredential(null).credential();
    awaitResponse(
        "GET", serviceUri.resolve("/v1/descriptor?title=" + title), credential, status, isStale);
  }

  private static void awaitResponse(
      String method, URI uri, Credential credential, int status, boolean isStale) {
    HttpRequest request =
        HttpRequest.newBuilder(uri)
            .method(method, HttpRequest.BodyPublishers.noBody())
            .header("Authorization", "Bearer " + credential.toText())
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      await()
          .atMost(Duration.ofSeconds(60))
          .untilAsserted(() -> {
            HttpResponse<Void> response =
                client.send(request, HttpResponse.BodyHandlers.discarding());
            assertThat(response.statusCode()).isEqualTo(status);
            assertThat(response.headers().firstValue("Sowatch-Stale").isPresent())
                .isEqualTo(isStale);
          });
    }
  }
}
