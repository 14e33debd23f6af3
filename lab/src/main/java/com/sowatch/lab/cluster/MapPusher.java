package com.sowatch.lab.cluster;

import com.sowatch.admin.AdminClient;
import com.sowatch.alto.MapDiff;
import com.sowatch.alto.MapPair;
import com.sowatch.alto.json.MapWriter;
import com.sowatch.alto.service.ResponseBody;
import com.sowatch.core.Traversal;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.workload.MapUpdate;
import com.sowatch.lab.workload.World;
import com.sowatch.tracker.admin.PolicyRoutes;
import com.sowatch.tracker.map.MapClient;
import com.sowatch.tracker.map.MapClient.Document;
import com.sowatch.tracker.map.VersionInfo;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Publishes a run's maps. The patches are written first, so that an event only uploads them. */
public final class MapPusher {
  /** Marks the lab's versions in the trackers' map history. */
  private static final String MESSAGE = "sowatch lab";

  private static final Duration MAP_TIMEOUT = Duration.ofMinutes(3);
  private static final int RETRY_MS = 3_000;

  private record Upload(long timeMs, @Nullable Document network, Document costs) {}

  private final MapClient client;
  private final Path directory;
  private final List<Upload> uploads = new ArrayList<>();

  private MapPusher(AdminClient admin, Path directory) {
    this.directory = directory;
    client = new MapClient(admin);
  }

  /** Sets the server price and the first maps, and waits until every tracker has the maps. */
  public static MapPusher prepareTrackers(AdminClient admin, World world, Path directory)
      throws IOException, InterruptedException {
    Scenario scenario = world.scenario();
    List<MapUpdate> updates =
        world.mapUpdates().stream()
            .filter(update -> update.timeMs() < scenario.getEndMs())
            .toList();
    var maps = new MapPusher(admin, directory);
    long version;
    try (var jobs = new JobGroup()) {
      jobs.startJob("map-patches", () -> maps.writePatches(updates));
      version = maps.pushInitialMaps(updates.getFirst().topology().getMaps());
      jobs.waitForJobs(() -> {});
    }
    Double serverPrice = scenario.trackers().serverPrice();
    if (serverPrice != null) {
      admin.sendJson(
          "PUT",
          "/v1/policy/server-price",
          new PolicyRoutes.PriceRequest(serverPrice),
          Object.class);
    }
    int copyBudgetPercent = scenario.trackers().copyBudgetPercent();
    if (copyBudgetPercent > 0) {
      admin.sendJson(
          "PUT",
          "/v1/policy/copy-budget",
          Map.of("copy_budget_percent", copyBudgetPercent),
          Object.class);
    }
    Traversal traversal = scenario.trackers().traversal();
    if (traversal != Traversal.ON) {
      admin.sendJson(
          "PUT",
          "/v1/policy/traversal",
          Map.of("traversal", traversal.name().toLowerCase(Locale.ROOT)),
          Object.class);
    }
    Instant deadline = Instant.now().plus(MAP_TIMEOUT);
    while (admin.getStatus().nodes().stream().anyMatch(node -> node.mapVersion() < version)) {
      if (Instant.now().isAfter(deadline)) {
        throw new IOException(
            "map version "
                + version
                + " did not reach every tracker in "
                + MAP_TIMEOUT.toSeconds()
                + " s");
      }
      Thread.sleep(100);
    }
    return maps;
  }

  /** Publishes the first maps, unless that would replace an operator's. Returns their version. */
  private long pushInitialMaps(MapPair maps) throws IOException {
    VersionInfo active = client.getActiveVersion();
    if (active.version() > 0 && !active.description().contains(MESSAGE)) {
      throw new IllegalArgumentException(
          "the trackers have map version %d, which the lab did not publish; use trackers without a map"
              .formatted(active.version()));
    }
    JsonNode networkMeta = MapWriter.createNetworkMeta(maps.network());
    JsonNode costMeta = MapWriter.createCostMeta(maps.network(), maps.costType());
    Document network =
        writeDocument(
            false,
            output -> MapWriter.writeNetworkMap(networkMeta, maps.network().getPids(), output));
    // Formatting the costs takes about as long as parsing them, so the two overlap.
    var costs =
        BodyPublishers.ofInputStream(
            () -> openPipe(output -> MapWriter.writeCostMap(costMeta, maps, output)));
    return pushUpload(new Upload(0, network, new Document(costs, false)));
  }

  private void writePatches(List<MapUpdate> updates) throws IOException {
    for (int index = 1; index < updates.size(); index++) {
      MapPair maps = updates.get(index).topology().getMaps();
      var diff = new MapDiff(updates.get(index - 1).topology().getMaps(), maps);
      JsonNode networkMeta = MapWriter.createNetworkMeta(maps.network());
      JsonNode costMeta = MapWriter.createCostMeta(maps.network(), maps.costType());
      uploads.add(
          new Upload(
              updates.get(index).timeMs(),
              diff.findChangedPids().isEmpty()
                  ? null
                  : writeDocument(
                      true, output -> MapWriter.writeNetworkPatch(networkMeta, diff, output)),
              writeDocument(true, output -> MapWriter.writeCostPatch(costMeta, diff, output))));
    }
  }

  /** Returns what a new thread writes. If that fails, the tracker rejects the truncated JSON. */
  private static InputStream openPipe(ResponseBody content) {
    try {
      Pipe pipe = Pipe.open();
      Thread.ofPlatform()
          .name("lab-map-writer")
          .daemon()
          .start(() -> {
            try (OutputStream output = Channels.newOutputStream(pipe.sink())) {
              content.writeTo(output);
            } catch (IOException _) {
              // The upload has ended, and reports its own cause.
            }
          });
      return Channels.newInputStream(pipe.source());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Publishes each later version at its time. Like an operator, it retries through an outage. */
  void pushUpdates(RunClock clock, RunState state, long scoreStartMs) throws InterruptedException {
    for (Upload upload : uploads) {
      clock.sleepUntil(upload.timeMs());
      String unpublished =
          "the map update of " + (upload.timeMs() - scoreStartMs) / 1_000 + " s was not published";
      state.voidReasons.add(unpublished);
      while (true) {
        try {
          long version = pushUpload(upload);
          state.recordEvent(
              clock.getNowMs() - scoreStartMs, "map version " + version + " was published");
          break;
        } catch (IOException e) {
          Thread.sleep(RETRY_MS);
          state.recordEvent(
              clock.getNowMs() - scoreStartMs, "retrying a map update: " + e.getMessage());
        }
      }
      state.voidReasons.remove(unpublished);
    }
  }

  private long pushUpload(Upload upload) throws IOException {
    return client
        .pushMaps(
            upload.network(),
            upload.costs(),
            null,
            new MapClient.ChangeOptions(null, null, MESSAGE))
        .version();
  }

  private Document writeDocument(boolean isPatch, ResponseBody content) throws IOException {
    Path file = Files.createTempFile(directory, "map", ".json");
    try (OutputStream output = Files.newOutputStream(file)) {
      content.writeTo(output);
    }
    return Document.fromFile(file, isPatch);
  }
}
