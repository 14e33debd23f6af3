package com.sowatch.cli.history;

import static org.awaitility.Awaitility.await;

import com.sowatch.admin.AdminClient;
import com.sowatch.cli.CommandRunner;
import com.sowatch.cli.history.WriteModel.Write;
import com.sowatch.protocol.io.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/** Writes to subjects that no other client changes, and checks each read against a model. */
final class ModelClient {
  /**
   * What one client does. A write's request is a command, or an HTTP method, path and body.
   *
   * @param isReadConfirmed false if {@code readPath} may answer from a stale copy
   */
  record Workload(
      String name,
      String readPath,
      boolean isReadConfirmed,
      Function<JsonNode, String> valueParser,
      Function<Random, Write> writes) {}

  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  final Workload workload;
  final List<Write> acknowledgedWrites = new ArrayList<>();
  int failedCount;
  private final List<URI> trackerUrls;
  private final List<URI> proxyUrls;
  private final Path credentialFile;
  private final Random random;
  private final WriteModel model;

  ModelClient(
      Workload workload,
      List<URI> trackerUrls,
      List<URI> proxyUrls,
      Path credentialFile,
      long seed) {
    this.workload = workload;
    this.trackerUrls = trackerUrls;
    this.proxyUrls = new ArrayList<>(proxyUrls);
    this.credentialFile = credentialFile;
    random = new Random(seed);
    model = new WriteModel(awaitValue(trackerUrls.getFirst()));
  }

  void sendWrites(BooleanSupplier isRunning) throws InterruptedException {
    while (isRunning.getAsBoolean()) {
      Write write = workload.writes().apply(random);
      boolean isAcknowledged = trySendWrite(write.request());
      model.recordWrite(write, isAcknowledged);
      if (isAcknowledged) {
        acknowledgedWrites.add(write);
      } else {
        failedCount++;
      }
      // Waiting for a read also bounds the number of writes whose outcome is unknown.
      String value;
      URI url;
      do {
        Thread.sleep(random.nextInt(400));
        url = selectTracker();
        value = findValue(url);
      } while (value == null && isRunning.getAsBoolean());
      if (value != null && workload.isReadConfirmed()) {
        model.recordRead(value, url.toString());
      }
    }
  }

  /** Call once no write is in flight. */
  void checkFinalValue() {
    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> trackerUrls.stream().map(this::awaitValue).distinct().count() == 1);
    trackerUrls.forEach(url -> model.recordRead(awaitValue(url), url.toString()));
  }

  private boolean trySendWrite(List<Object> request) {
    String method = request.getFirst().toString();
    if (method.matches("[A-Z]+")) {
      String base = findResponse(selectTracker(), "GET", "/v1/revision", "");
      Object body = request.size() > 2 ? request.get(2) : "";
      return base != null
          && findResponse(
                  selectTracker(),
                  method,
                  request.get(1).toString(),
                  body,
                  AdminClient.REQUEST_ID_HEADER,
                  AdminClient.createRequestId(),
                  AdminClient.BASE_REVISION_HEADER,
                  base)
              != null;
    }
    Collections.shuffle(proxyUrls, random);
    return new CommandRunner(proxyUrls, credentialFile, null).tryCommand(request.toArray()).status()
        == 0;
  }

  private URI selectTracker() {
    return trackerUrls.get(random.nextInt(trackerUrls.size()));
  }

  private String awaitValue(URI url) {
    return await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> findValue(url), value -> value != null);
  }

  private String findValue(URI url) {
    String body = findResponse(url, "GET", workload.readPath(), "");
    return body == null ? null : workload.valueParser().apply(Json.MAPPER.readTree(body));
  }

  /** Returns null unless the status is 200. */
  private String findResponse(URI url, String method, String path, Object body, String... headers) {
    try {
      HttpRequest.Builder request =
          HttpRequest.newBuilder(url.resolve(path))
              .timeout(FaultyProxy.TIMEOUT)
              .header("Authorization", "Bearer " + Files.readString(credentialFile).strip())
              .method(
                  method,
                  HttpRequest.BodyPublishers.ofString(body.equals("") ? "" : Json.toText(body)));
      if (headers.length > 0) {
        request.headers(headers);
      }
      HttpResponse<String> response =
          HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
      if (response.statusCode() == 500) {
        throw new AssertionError(method + " " + path + " gave status 500: " + response.body());
      }
      return response.statusCode() == 200 ? response.body() : null;
    } catch (IOException e) {
      return null;
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
