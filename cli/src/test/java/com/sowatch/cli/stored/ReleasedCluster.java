package com.sowatch.cli.stored;

import static com.sowatch.cli.CommandRunner.runLocal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.AdminSettings;
import com.sowatch.cli.CommandRunner;
import com.sowatch.configuration.ConfigLoader;
import com.sowatch.launcher.PortBlock;
import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Usage;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.io.Json;
import com.sowatch.protocol.wire.ExchangeJson;
import com.sowatch.tracker.Tracker;
import com.sowatch.tracker.TrackerConfig;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** The three trackers of {@link ReleasedData} in this process, moved to free ports. */
final class ReleasedCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int TRACKER_COUNT = 3;

  /** Tracker N was stored with the ports from 93N0 on. */
  private static final Pattern STORED_ADDRESS = Pattern.compile("127\\.0\\.0\\.1:93([1-3])(\\d)");

  final CommandRunner runner;
  final AdminClient client;
  private final List<PortBlock> portBlocks = new ArrayList<>();
  private final List<TrackerConfig> configs = new ArrayList<>();
  private final List<Tracker> trackers = new ArrayList<>();
  private final HttpClient httpClient = HttpClient.newHttpClient();
  private final KeyRing keyRing;

  /** Writes the configurations, and starts nothing. */
  ReleasedCluster(Path directory) throws IOException {
    for (int index = 0; index < TRACKER_COUNT; index++) {
      portBlocks.add(PortBlock.reserve());
    }
    for (int nodeId = 1; nodeId <= TRACKER_COUNT; nodeId++) {
      Path file = directory.resolve("tracker-" + nodeId + ".yaml");
      Files.writeString(file, replaceAddresses(Files.readString(file)));
      configs.add(ConfigLoader.loadConfig(file, TrackerConfig.ROLE, TrackerConfig.class));
    }
    Path keyFile = directory.resolve("cluster.keys");
    keyRing = KeyRing.parse(Files.readString(keyFile));
    // The stored credentials expire.
    Path credentialFile = directory.resolve("new.credential");
    runLocal("token", "operator", "--key-file", keyFile, "--output", credentialFile);
    List<URI> urls =
        configs.stream()
            .map(config -> config.admin().createClientSettings().urls().getFirst())
            .toList();
    runner = new CommandRunner(urls, credentialFile, null);
    client =
        new AdminClient(new AdminSettings(urls, null), Files.readString(credentialFile)::strip);
  }

  void startTrackers() throws IOException {
    for (TrackerConfig config : configs) {
      trackers.add(Tracker.start(config));
    }
  }

  void waitUntilReady() {
    await().atMost(TIMEOUT).untilAsserted(() -> runner.runCommand("status"));
  }

  /** Returns what a shard stores for a source. */
  Acknowledgement auditSource(Role role, long sourceId, int shardId) {
    String credential =
        keyRing.issueCredential(role, sourceId, Instant.now().plusSeconds(600), null).toText();
    var echo = new AtomicReference<>(Stamp.NONE);
    var sequence = new AtomicLong();
    return await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(20))
        .ignoreExceptions()
        .until(
            () -> {
              var audit =
                  new Exchange(
                      shardId,
                      1,
                      sequence.incrementAndGet(),
                      Purpose.AUDIT,
                      echo.get(),
                      0,
                      null,
                      null,
                      Usage.NONE,
                      0);
              Reply reply = sendExchange(credential, audit);
              if (reply.refusal() != null) {
                echo.set(reply.refusal().stamp());
              }
              return reply.acknowledgement();
            },
            Objects::nonNull);
  }

  @Override
  public void close() throws IOException {
    client.close();
    httpClient.close();
    trackers.parallelStream().forEach(Tracker::close);
    for (PortBlock ports : portBlocks) {
      ports.close();
    }
  }

  private String replaceAddresses(String config) {
    return STORED_ADDRESS
        .matcher(config)
        .replaceAll(match ->
            portBlocks
                .get(Integer.parseInt(match.group(1)) - 1)
                .getAddress(Integer.parseInt(match.group(2)))
                .toString());
  }

  private Reply sendExchange(String credential, Exchange exchange)
      throws IOException, InterruptedException {
    URI url = URI.create("http://" + configs.getFirst().exchange().address() + ExchangeJson.PATH);
    HttpResponse<byte[]> response =
        httpClient.send(
            HttpRequest.newBuilder(url)
                .header("Authorization", "Bearer " + credential)
                .POST(HttpRequest.BodyPublishers.ofByteArray(ExchangeJson.encodeExchange(exchange)))
                .build(),
            HttpResponse.BodyHandlers.ofByteArray());
    assertThat(response.statusCode()).isEqualTo(200);
    return ExchangeJson.decodeReply(response.body());
  }

  /** An upgrade must leave peers on for every viewer. */
  static JsonNode addDefaultPeers(JsonNode releasedPolicy) {
    String peers = "{\"is_enabled\": true, \"rollout_percent\": 100, \"server_only_titles\": []}";
    return releasedPolicy.asObject().set("peers", Json.MAPPER.readTree(peers));
  }
}
