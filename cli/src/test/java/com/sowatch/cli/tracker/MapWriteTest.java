package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.AdminClient;
import com.sowatch.http.HttpError;
import com.sowatch.protocol.io.Json;
import com.sowatch.tracker.map.MapClient;
import com.sowatch.tracker.map.MapClient.ChangeOptions;
import com.sowatch.tracker.map.MapClient.Document;
import com.sowatch.tracker.map.Subscription;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Map changes that involve a real control table. */
@Timeout(120)
class MapWriteTest {
  private static final int PID_COUNT = 8;

  @TempDir static Path directory;
  private static SingleTracker single;
  private static MapClient maps;

  @BeforeAll
  static void startTracker() throws Exception {
    single = new SingleTracker(directory, false);
    maps = new MapClient(single.client);
  }

  @AfterAll
  static void stopTracker() throws IOException {
    single.close();
  }

  @ParameterizedTest
  @CsvSource({"POST, ?costs=full", "POST, /revert?to=FIRST", "DELETE, /subscription"})
  void lateRequestDoesNotUndoALaterChange(String method, String route) throws IOException {
    long firstVersion = pushMaps(maps, 50, false);
    String baseRevision = single.client.getJson("/v1/revision", Long.class).toString();
    long version = pushMaps(maps, 60, false);

    assertThatThrownBy(() ->
            single.client.sendRequest(
                "/v1/maps" + route.replace("FIRST", Long.toString(firstVersion)),
                request ->
                    request
                        .method(method, createCosts(70, false).body())
                        .header(AdminClient.REQUEST_ID_HEADER, AdminClient.createRequestId())
                        .header(AdminClient.BASE_REVISION_HEADER, baseRevision)))
        .isInstanceOfSatisfying(
            HttpError.class, error -> assertThat(error.getStatus()).isEqualTo(409));
    assertThat(maps.getActiveVersion().version()).isEqualTo(version);
  }

  @Test
  void lateRequestForANewSourceDoesNotFollowARevert() throws IOException {
    long version = pushMaps(maps, 50, false);
    String baseRevision = single.client.getJson("/v1/revision", Long.class).toString();
    single.runner.runCommand("map", "revert", version);

    assertThatThrownBy(() ->
            single.client.sendRequest(
                "/v1/maps/subscription?isp=unused",
                request ->
                    request
                        .DELETE()
                        .header(AdminClient.REQUEST_ID_HEADER, AdminClient.createRequestId())
                        .header(AdminClient.BASE_REVISION_HEADER, baseRevision)))
        .hasMessageContaining("another write changed the map reverts");
  }

  @Test
  void concurrentPushesAreAllPublished() throws Exception {
    List<Callable<Long>> pushes =
        IntStream.range(80, 86)
            .<Callable<Long>>mapToObj(cost -> () -> pushMaps(maps, cost, false))
            .toList();

    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      assertThat(executor.invokeAll(pushes).stream().map(Future::resultNow).distinct()).hasSize(6);
    }
  }

  @Test
  void followingResumesAfterARestore(@TempDir Path upstreamDirectory) throws Exception {
    try (var upstream = new SingleTracker(upstreamDirectory, false)) {
      var upstreamMaps = new MapClient(upstream.client);
      pushMaps(upstreamMaps, 51, false);
      String credential =
          Files.readString(upstreamDirectory.resolve("operator.credential")).strip();
      maps.setSubscription(
          null,
          new Subscription(
              "s",
              upstream.settings.urls().getFirst().resolve("/alto/directory"),
              1,
              credential,
              null));
      awaitExternalCost(51);
      Path backup = directory.resolve("backup.zip");
      single.runner.runCommand("backup", backup);
      pushMaps(upstreamMaps, 52, false);
      awaitExternalCost(52);

      // The former race was lost by about every second restore.
      for (int count = 0; count < 5; count++) {
        single.restoreBackup(backup);
        awaitExternalCost(52);
      }
    } finally {
      maps.setSubscription(null, null);
    }
  }

  @Test
  void splitIsDividedAgainAfterNewLocalityCodes() throws IOException {
    pushMaps(maps, 50, false);
    single.client.registerTitle(ControlFailureTest.createRegistration("premiere"));
    single.runner.runCommand("title", "split", "premiere", "--partitions", 2);
    awaitEvenSplit();

    long version = pushMaps(maps, 50, true);

    await()
        .ignoreExceptions()
        .until(() -> explainList(0).findPath("map_version").asLong() == version);
    awaitEvenSplit();
  }

  private static void awaitEvenSplit() {
    await()
        .atMost(Duration.ofSeconds(30))
        .during(Duration.ofSeconds(2))
        .ignoreExceptions()
        .untilAsserted(() -> {
          int[] pidCounts = new int[2];
          for (int index = 0; index < PID_COUNT; index++) {
            pidCounts[explainList(index).path("shard_id").asInt()]++;
          }
          assertThat(pidCounts).containsOnly(PID_COUNT / 2);
        });
  }

  private static JsonNode explainList(int pidIndex) throws IOException {
    return single.client.getJson(
        "/v1/titles/premiere/explanation?address=10." + pidIndex + ".0.1", JsonNode.class);
  }

  private static void awaitExternalCost(int expectedCost) {
    await()
        .atMost(Duration.ofSeconds(30))
        .until(() ->
            single.client.getJson("/alto/cost-map", JsonNode.class).at("/cost-map/p0/p7").asInt(0)
                == expectedCost);
  }

  /** Two distant halves of PIDs, and optionally a default PID that is far from both. */
  static long pushMaps(MapClient client, int externalCost, boolean hasDefaultPid)
      throws IOException {
    Map<String, Object> pids = new HashMap<>();
    for (int index = 0; index < PID_COUNT; index++) {
      pids.put("p" + index, Map.of("ipv4", List.of("10." + index + ".0.0/16")));
    }
    if (hasDefaultPid) {
      pids.put("p" + PID_COUNT, Map.of("ipv4", List.of("0.0.0.0/0")));
    }
    return client
        .pushMaps(
            createDocument(Map.of("network-map", pids)),
            createCosts(externalCost, hasDefaultPid),
            null,
            ChangeOptions.NONE)
        .version();
  }

  private static Document createCosts(int externalCost, boolean hasDefaultPid) {
    int pidCount = PID_COUNT + (hasDefaultPid ? 1 : 0);
    Map<String, Map<String, Integer>> rows = new HashMap<>();
    for (int source = 0; source < pidCount; source++) {
      for (int destination = 0; destination < pidCount; destination++) {
        int cost = 2 * source / PID_COUNT == 2 * destination / PID_COUNT ? 5 : externalCost;
        rows.computeIfAbsent("p" + source, _ -> new HashMap<>())
            .put("p" + destination, Math.max(source, destination) == PID_COUNT ? 500 : cost);
      }
    }
    var costType = Map.of("cost-mode", "numerical", "cost-metric", "routingcost");
    return createDocument(Map.of("meta", Map.of("cost-type", costType), "cost-map", rows));
  }

  private static Document createDocument(Object content) {
    return new Document(BodyPublishers.ofString(Json.toText(content)), false);
  }
}
