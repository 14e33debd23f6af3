package com.sowatch.cli.tracker;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.ClusterStatus;
import com.sowatch.admin.RegistrationBatch;
import com.sowatch.admin.TitleRegistration;
import com.sowatch.cli.CommandRunner;
import com.sowatch.http.Access;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.launcher.Directories;
import com.sowatch.tracker.map.MapClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The guards of the admin API's writes, on a real tracker. */
@Timeout(120)
class AdminWriteTest {
  @TempDir static Path directory;
  private static SingleTracker single;

  @BeforeAll
  static void startTracker() throws Exception {
    single = new SingleTracker(directory, false);
    single.client.registerTitle(ControlFailureTest.createRegistration("film"));
  }

  @AfterAll
  static void stopTracker() throws IOException {
    single.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /v1/policy/server-price | {"server_price": 3} | PUT | {"server_price": 2}
          /v1/policy/traversal | {"traversal": "off"} | PUT | {"traversal": "on"}
          /v1/policy/excluded-sources/7?force=true | {} | DELETE | {}
          /v1/policy/withdrawn-titles/film | {} | DELETE | {}
          /v1/nodes/1/state | {"state": "draining"} | PUT | {"state": "active"}
          /v1/shard-count | {"shard_count": 3} | PUT | {"shard_count": 2}
          /v1/titles/film/split | {"partition_count": 2, "hour_count": 1} | PUT | {"partition_count": 2, "hour_count": 2}
          """)
  void abandonedRequestDoesNotReverseALaterOne(
      String path, String abandonedBody, String laterMethod, String laterBody) throws IOException {
    long baseRevision = single.client.getJson("/v1/revision", Long.class);
    single
        .client
        .sendWrite(path, request -> request.method(laterMethod, BodyPublishers.ofString(laterBody)))
        .body()
        .close();

    assertConflict("PUT", path, BodyPublishers.ofString(abandonedBody), baseRevision);
  }

  @Test
  void recoveryOfAClientThatHasClosedStartsNoEpoch() throws IOException {
    long routingVersion = single.client.getDirectory().routingVersion();

    assertThat(sendAndClose("POST /v1/recovery", "{\"lost_node_ids\": []}")).contains(" 503 ");

    assertThat(single.client.getDirectory().routingVersion() >>> 32)
        .isEqualTo(routingVersion >>> 32);
  }

  @Test
  void recoveryThatAProxyDelayedDoesNotRunAfterALaterWrite() throws IOException {
    var baseText = new AtomicReference<String>();
    try (var proxy =
        new HttpService(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null, _ -> null)) {
      String path = "/v1/recovery/revision";
      proxy.addRoute(
          "GET",
          path,
          Access.PUBLIC,
          call -> call.sendJson(single.client.getJson(path, Long.class)));
      proxy.addRoute(
          "POST",
          "/v1/recovery",
          Access.PUBLIC,
          call -> {
            baseText.set(call.findRequestHeader(AdminClient.BASE_REVISION_HEADER));
            throw new HttpError(504, "the proxy holds the request");
          });
      proxy.start();
      URI url = URI.create("http://127.0.0.1:" + proxy.getLocalAddress().getPort());
      var runner = new CommandRunner(List.of(url), single.runner.credentialFile(), null);
      assertThat(runner.tryCommand("node", "recover", "--accept-data-loss").status()).isOne();
    }
    single.runner.runCommand("node", "resume", 1, "--wait=0");

    assertThatThrownBy(() ->
            single.client.sendRequest(
                "/v1/recovery",
                request -> {
                  request.POST(BodyPublishers.ofString("{\"lost_node_ids\": []}"));
                  request.header(AdminClient.REQUEST_ID_HEADER, "delayed");
                  request.header(AdminClient.BASE_REVISION_HEADER, baseText.get());
                }))
        .hasMessageContaining("has changed since this recovery");
  }

  @Test
  void trackerThatCannotStoreABackupLetsTheCommandTryAnother(@TempDir Path otherDirectory)
      throws IOException {
    Path backup = otherDirectory.resolve("backup.zip");
    single.runner.runCommand("backup", backup);
    Path link =
        Files.createSymbolicLink(
            directory.resolve("data/.restore-staging"), otherDirectory.resolve("missing"));
    try {
      assertThat(
              single.runner.tryCommand("cluster", "init", "--timeout=0", "--from", backup).errors())
          .contains("no tracker could answer", "tracker 1 cannot store the backup");
    } finally {
      Files.delete(link);
    }
  }

  private static String sendAndClose(String route, String body) throws IOException {
    URI url = single.settings.urls().getFirst();
    String credential = Files.readString(single.runner.credentialFile()).strip();
    String request =
        "%s HTTP/1.0\r\nAuthorization: Bearer %s\r\nSowatch-Request-Id: closed\r\nSowatch-Base-Revision: %d\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(
                route,
                credential,
                single.client.getJson("/v1/recovery/revision", Long.class),
                body.length(),
                body);
    try (var socket = new Socket(url.getHost(), url.getPort())) {
      socket.getOutputStream().write(request.getBytes(US_ASCII));
      socket.shutdownOutput();
      return new String(socket.getInputStream().readAllBytes(), US_ASCII);
    }
  }

  @Test
  void plainRequestThatAProxyDelayedDoesNotReverseALaterOne() throws IOException {
    String path = "/v1/policy/server-price";
    // The test is the proxy: it holds this request until the later one is acknowledged.
    BodyPublisher delayed = BodyPublishers.ofString("{\"server_price\": 5}");
    single.runner.runCommand("policy", "server-price", 4);

    assertThatIOException()
        .isThrownBy(() -> single.client.sendRequest(path, request -> request.PUT(delayed)))
        .withMessageContainingAll(
            "Sowatch-Request-Id", "Sowatch-Base-Revision", "GET /v1/revision");

    assertThat(single.client.getJson("/v1/policy", JsonNode.class).path("server_price").asInt())
        .isEqualTo(4);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          PUT /v1/policy/server-price | {"server_price": 3} | PUT | {"server_price": 4}
          PUT /v1/policy/withdrawn-titles/film | {} | DELETE | {}
          POST /v1/maps?costs=patch | {"cost-map": {"p0": {"p1": 3}}} | POST | {"cost-map": {"p0": {"p1": 4}}}
          """)
  void otherRequestWithAUsedIdIsRefusedAndARetryIsNot(
      String route, String body, String otherMethod, String otherBody) throws IOException {
    MapWriteTest.pushMaps(new MapClient(single.client), 50, false);
    String path = route.split(" ")[1];
    var headers = single.client.fetchGuardHeaders("/v1/revision");
    var first =
        headers.andThen(
            request -> request.method(route.split(" ")[0], BodyPublishers.ofString(body)));
    single.client.sendRequest(path, first).body().close();
    var other =
        headers.andThen(request -> request.method(otherMethod, BodyPublishers.ofString(otherBody)));
    String newBase = single.client.getJson("/v1/revision", Long.class).toString();

    for (var each :
        List.of(
            other,
            other.andThen(
                request -> request.setHeader(AdminClient.BASE_REVISION_HEADER, newBase)))) {
      assertThatIOException()
          .isThrownBy(() -> single.client.sendRequest(path, each))
          .withMessageContaining("use a new id for each write");
    }
    single.client.sendRequest(path, first).body().close();
    single.runner.runCommand("policy", "withdraw-title", "film", "--undo");
  }

  @Test
  void concurrentWritesToOneSubjectAllSucceed() throws Exception {
    List<Callable<JsonNode>> writes =
        IntStream.rangeClosed(1, 6)
            .<Callable<JsonNode>>mapToObj(percent ->
                () ->
                    single.client.sendJson(
                        "PUT",
                        "/v1/policy/copy-budget",
                        Map.of("copy_budget_percent", percent),
                        JsonNode.class))
            .toList();

    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      assertThat(executor.invokeAll(writes).stream().map(Future::resultNow))
          .extracting(policy -> policy.path("copy_budget_percent").asInt())
          .containsExactly(1, 2, 3, 4, 5, 6);
    }
  }

  @Test
  void abandonedSplitDoesNotReverseALaterOneAfterAReplacement() throws IOException {
    long baseRevision = single.client.getJson("/v1/revision", Long.class);
    single.runner.runCommand("title", "split", "film", "--partitions", 2);
    var successor = new TitleRegistration("film", "7".repeat(64), 5_000, 1_000, 2_000);
    single.client.registerTitles(new RegistrationBatch(List.of(successor), 60));

    assertConflict(
        "PUT",
        "/v1/titles/film/split",
        BodyPublishers.ofString("{\"partition_count\": 2, \"hour_count\": 1}"),
        baseRevision);
  }

  @Test
  void restoreKeepsAPinnedSplit(@TempDir Path otherDirectory) throws Exception {
    single.runner.runCommand("title", "split", "film", "--partitions", 2);
    Path backup = directory.resolve("backup.zip");
    single.runner.runCommand("backup", backup);

    try (var other = SingleTracker.startUnfounded(otherDirectory)) {
      other.runner.runCommand("cluster", "init", "--from", backup);

      assertThat(other.client.getStatus().hotTitles())
          .extracting(ClusterStatus.HotTitle::partitionCount)
          .containsExactly(2);
    }
  }

  /** In both cases the new history reaches the request's revision, and has no later write. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requestOfALostHistoryDoesNotReverseALaterWrite(
      boolean isRollback, @TempDir Path otherDirectory) throws Exception {
    try (var other = new SingleTracker(otherDirectory, false)) {
      other.stopTracker();
      Directories.copyTree(otherDirectory.resolve("data"), otherDirectory.resolve("saved"));
      other.startTracker();
      other.waitUntilReady();
      for (int percent = 1; percent <= 20; percent++) {
        other.runner.runCommand("policy", "copy-budget", percent);
      }
      var delayed =
          other
              .client
              .fetchGuardHeaders("/v1/revision")
              .andThen(request -> request.PUT(BodyPublishers.ofString("{\"server_price\": 5}")));
      if (isRollback) {
        other.stopTracker();
        Directories.copyTree(otherDirectory.resolve("saved"), otherDirectory.resolve("data"));
        other.startTracker();
      } else {
        other.emptyDisk();
        other.foundCluster();
      }
      other.waitUntilReady();
      other.runner.runCommand("policy", "server-price", 4);
      for (int percent = 1; percent <= 40; percent++) {
        other.runner.runCommand("policy", "copy-budget", percent);
      }

      assertThatIOException()
          .isThrownBy(() -> other.client.sendRequest("/v1/policy/server-price", delayed))
          .withMessageContaining("not in this cluster's recent history");
      assertThat(other.runner.runCommand("policy", "show")).contains("server_price: 4");
    }
  }

  @Test
  void restoreUsesTheClientsClockIfTheTrackersIsBehind(@TempDir Path otherDirectory)
      throws Exception {
    Path backup = otherDirectory.resolve("backup.zip");
    single.runner.runCommand("backup", backup);
    Duration clientTime = Duration.ofMillis(System.currentTimeMillis()).plusDays(2);

    try (var other = SingleTracker.startUnfounded(otherDirectory)) {
      LostVersionsTest.foundCluster(other, backup, clientTime.toMillis());

      assertThat(new MapClient(other.client).getActiveVersion().version())
          .isEqualTo(clientTime.toMillis());
      assertThat(other.client.getStatus().routingVersion())
          .isGreaterThan(clientTime.toHours() << 32);
    }
  }

  private static void assertConflict(
      String method, String path, BodyPublisher body, long baseRevision) {
    assertThatThrownBy(() ->
            single.client.sendRequest(
                path,
                request ->
                    request
                        .method(method, body)
                        .header(AdminClient.REQUEST_ID_HEADER, AdminClient.createRequestId())
                        .header(AdminClient.BASE_REVISION_HEADER, Long.toString(baseRevision))))
        .isInstanceOfSatisfying(
            HttpError.class, error -> assertThat(error.getStatus()).isEqualTo(409));
  }
}
