package com.sowatch.cli.tracker;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.CataloguePoll;
import com.sowatch.admin.CataloguePosition;
import com.sowatch.admin.CatalogueUpdate;
import com.sowatch.admin.RegistrationBatch;
import com.sowatch.admin.TitleRegistration;
import com.sowatch.http.HttpError;
import com.sowatch.protocol.io.Json;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A tracker whose catalogue has two pages, and more followers than it has download slots. */
@Timeout(240)
class FollowerLoadTest {
  private static final int FOLLOWER_COUNT = 150;

  @TempDir static Path directory;
  private static SingleTracker single;

  @BeforeAll
  static void startTracker() throws Exception {
    single = new SingleTracker(directory, false);
    for (int start = 0; start < 2_500; start += 500) {
      List<TitleRegistration> titles =
          IntStream.range(start, start + 500)
              .mapToObj(
                  index -> new TitleRegistration("film " + index, "0".repeat(64), 5, 5, 1_000))
              .toList();
      single.client.registerTitles(new RegistrationBatch(titles, null));
    }
  }

  @AfterAll
  static void stopTracker() throws IOException {
    single.close();
  }

  @Test
  void onlyNewDownloadsAreRefusedWhileTheSlotsAreTaken() throws Exception {
    CataloguePosition position = single.client.pollCatalogue("account", null).position();
    List<Callable<CatalogueUpdate>> firstPolls =
        IntStream.range(0, FOLLOWER_COUNT)
            .<Callable<CatalogueUpdate>>mapToObj(
                index -> () -> sendPoll(new CataloguePoll("server-" + index, null, null)))
            .toList();
    List<Future<CatalogueUpdate>> results;
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      results = executor.invokeAll(firstPolls);
    }

    assertThat(results)
        .filteredOn(result -> result.state() == Future.State.FAILED)
        .isNotEmpty()
        .anyMatch(
            result -> HttpError.findRetryDelay((Exception) result.exceptionNow()).isPositive());
    assertThat(sendPoll(new CataloguePoll("server-999", position, null)).records()).isEmpty();
    assertThat(single.client.pollCatalogue("account", null).records()).hasSize(2_500);
    for (int index = 0; index < FOLLOWER_COUNT; index++) {
      if (results.get(index).state() == Future.State.SUCCESS) {
        var poll = new CataloguePoll("server-" + index, null, results.get(index).get().cursor());
        assertThat(sendPoll(poll).records()).hasSize(500);
      }
    }
  }

  /** The close races with the answer, but a new follower's poll waits for its registration. */
  @Test
  void clientThatHasGoneGetsNoPage() {
    await()
        .atMost(Duration.ofSeconds(60))
        .pollInSameThread()
        .until(() -> sendPollAndClose().contains("the client has closed the connection"));
  }

  private static String sendPollAndClose() throws IOException {
    URI url = single.settings.urls().getFirst();
    String body = Json.toText(new CataloguePoll("account-" + UUID.randomUUID(), null, null));
    String request =
        "POST /v1/catalogue/polls HTTP/1.0\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(
                Files.readString(single.runner.credentialFile()).strip(), body.length(), body);
    try (var socket = new Socket(url.getHost(), url.getPort())) {
      socket.getOutputStream().write(request.getBytes(US_ASCII));
      socket.shutdownOutput();
      return new String(socket.getInputStream().readNBytes(1_000), US_ASCII);
    }
  }

  private static CatalogueUpdate sendPoll(CataloguePoll poll) throws IOException {
    return single.client.sendUnguardedJson(
        "POST", "/v1/catalogue/polls", poll, CatalogueUpdate.class);
  }
}
