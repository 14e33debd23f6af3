package com.sowatch.cli.tracker;

import static com.sowatch.cli.CommandRunner.runLocal;
import static com.sowatch.cli.CommandRunner.tryLocal;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.cli.CommandRunner;
import com.sowatch.configuration.ConfigLoader;
import com.sowatch.core.ShardPolicy;
import com.sowatch.launcher.PortBlock;
import com.sowatch.protocol.io.Json;
import com.sowatch.server.ContentServer;
import com.sowatch.source.runtime.CloseStack;
import com.sowatch.tracker.Tracker;
import com.sowatch.tracker.TrackerConfig;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What an operator sees of a server and an account service. */
@Timeout(180)
class FleetTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private static final String NETWORK_MAP =
      """
      {"meta": {"vtag": {"resource-id": "map", "tag": "1"}},
       "network-map": {"isp:city:rack": {"ipv4": ["127.0.0.0/8"]}}}
      """;
  private static final String COST_MAP =
      """
      {"meta": {"dependent-vtags": [{"resource-id": "map", "tag": "1"}],
                "cost-type": {"cost-mode": "numerical", "cost-metric": "routingcost"}},
       "cost-map": {"isp:city:rack": {"isp:city:rack": 1}}}
      """;

  private final CloseStack resources = new CloseStack();
  @TempDir Path directory;
  private SingleTracker single;

  @BeforeEach
  void startTracker() throws Exception {
    single = resources.push(new SingleTracker(directory, false));
  }

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @Test
  void deadServerDegradesTheStatusEvenAfterTheShardsHaveForgottenIt() throws Exception {
    Path video = Files.write(directory.resolve("film"), new byte[1_000]);
    single.runner.runCommand(
        "publish", video, "--bitrate=1", "--content-directory", directory.resolve("content"));
    assertThat(single.runner.runCommand("status"))
        .contains("is ready", "titles without a live server: 1, such as film");
    ContentServer server = resources.push(new SingleTrackerRoles(single).startServer());
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() ->
            assertThat(single.runner.runCommand("status", "--all-servers"))
                .contains("1 live, 0 down", "of 100 slots", server.getAddress().toString())
                .doesNotContain("warning"));
    assertThat(single.runner.runCommand("explain", "film", "10.0.0.1")).contains("1 of 1 are live");
    assertThat(fetchMetrics())
        .contains("sowatch_tracker_servers{state=\"live\"} 1", "sowatch_tracker_unserved_titles 0");
    // The control leader records the live servers at intervals.
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() -> readControlTable().contains("servers/1"));

    server.close();
    single.stopTracker();
    single.startTracker();

    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() -> single.client.getStatus().areTrackersReady());
    CommandRunner.Result status = single.runner.tryCommand("status");
    assertThat(status.status()).isEqualTo(3);
    assertThat(status.output()).contains("DEGRADED", "0 live, 1 down", "such as film");
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() ->
            assertThat(fetchMetrics())
                .contains(
                    "sowatch_tracker_servers{state=\"down\"} 1",
                    "sowatch_tracker_unserved_titles 1"));
    String oldGroup = single.client.getStatus().fleet().servers().getFirst().group();
    Path map = Files.writeString(directory.resolve("network.json"), NETWORK_MAP);
    Path costs = Files.writeString(directory.resolve("costs.json"), COST_MAP);
    single.runner.runCommand("map", "push", map, costs);
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() ->
            assertThat(single.client.getStatus().fleet().servers().getFirst().group())
                .isNotEqualTo(oldGroup)
                .endsWith("rack"));

    single.runner.runCommand("policy", "drain-server", 1);
    assertThat(single.runner.tryCommand("status").output())
        .contains("DEGRADED", "0 down, 1 drained");
    single.runner.runCommand("title", "delete", "film");
    assertThat(single.runner.runCommand("status")).contains("0 down, 1 drained");
  }

  @Test
  void titleWhoseFileIsLostDegradesTheStatusAlsoAfterARestore() throws Exception {
    Path video = Files.write(directory.resolve("film"), new byte[1_000]);
    Path content = directory.resolve("content");
    single.runner.runCommand("publish", video, "--bitrate=1", "--content-directory", content);
    ContentServer server = resources.push(new SingleTrackerRoles(single).startServer());
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() ->
            readControlTable().contains("served-titles/")
                && readControlTable().contains("servers/1"));

    Files.delete(content.resolve(single.client.getTitle("film").title().id() + ".title"));
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() ->
            assertThat(single.runner.tryCommand("status").output())
                .contains("DEGRADED", "1 live, 0 down"));

    Path backup = directory.resolve("backup.zip");
    single.runner.runCommand("backup", backup);
    server.close();
    single.restoreBackup(backup);
    assertThat(single.runner.tryCommand("status").output()).contains("DEGRADED", "0 live, 1 down");
  }

  @Test
  void lostTitleDegradesTheStatusOnlyUntilItsReplacementIsServed() throws Exception {
    Path video = Files.write(directory.resolve("film"), new byte[1_000]);
    Path content = directory.resolve("content");
    single.runner.runCommand("publish", video, "--bitrate=1", "--content-directory", content);
    resources.push(new SingleTrackerRoles(single).startServer());
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() -> readControlTable().contains("served-titles/"));
    Files.delete(content.resolve(single.client.getTitle("film").title().id() + ".title"));
    await().atMost(TIMEOUT).until(() -> single.client.getStatus().fleet().hasLostTitle());

    Files.write(video, new byte[2_000]);
    Path staging = directory.resolve("staging");
    single.runner.runCommand(
        "publish", video, "--bitrate=1", "--replace", "--content-directory", staging);
    assertThat(single.runner.tryCommand("status").output()).contains("DEGRADED");

    single.runner.runCommand("publish", video, "--bitrate=1", "--content-directory", content);
    await().atMost(TIMEOUT).until(() -> single.runner.tryCommand("status").status() == 0);
  }

  @Test
  void renamedIspAndPidKeepTheirPolicy() throws Exception {
    Path map = Files.writeString(directory.resolve("network.json"), NETWORK_MAP);
    Path costs = Files.writeString(directory.resolve("costs.json"), COST_MAP);
    single.runner.runCommand("map", "push", map, costs);
    single.runner.runCommand("policy", "peers", "off", "--isp", "isp");
    single.runner.runCommand("policy", "drain-cluster", "isp:city:rack");

    Files.writeString(map, NETWORK_MAP.replace("isp:", "renamed:"));
    Files.writeString(costs, COST_MAP.replace("isp:", "renamed:"));
    single.runner.runCommand("map", "push", map, costs, "--yes");

    ShardPolicy policy = single.client.getJson("/v1/policy", ShardPolicy.class);
    assertThat(policy.serverOnlyIsps()).containsExactlyInAnyOrder("isp", "renamed");
    assertThat(policy.drainedGroupNames())
        .containsExactlyInAnyOrder("isp:city:rack", "renamed:city:rack");
    assertThat(single.runner.runCommand("status"))
        .contains("the policy names [isp]", "the policy names [isp:city:rack]");
  }

  @Test
  void idsSurviveAParserOfDoublesAndAnUnknownOneIsRefused() {
    long peerId = (1L << 62) + 1;
    long roundedId = (long) (double) peerId;

    assertThat(single.runner.tryCommand("policy", "block-peer", peerId).errors())
        .contains("no tracker knows", "--force");
    String policy = single.runner.runCommand("policy", "block-peer", peerId, "--force", "--json");
    assertThat(Json.MAPPER.readTree(policy).at("/excluded_source_ids/0").stringValue())
        .isEqualTo(Long.toString(peerId));
    assertThat(single.runner.tryCommand("policy", "block-peer", roundedId, "--undo").errors())
        .contains("it is not excluded");
    assertThat(single.runner.tryCommand("policy", "disable-peers", "typo", "--undo").errors())
        .contains("has no ISP named");
    assertThat(single.runner.runCommand("policy", "block-peer", peerId, "--undo"))
        .doesNotContain(Long.toString(peerId));
    String token =
        runLocal("token", "viewer", "--id", peerId, "--key-file", single.getKeyFile(), "--json");
    assertThat(Json.MAPPER.readTree(token).path("id").stringValue())
        .isEqualTo(Long.toString(peerId));
  }

  @Test
  void changedShardCountIsRefusedAndAnOmittedOneIsPrintedAsStored() throws IOException {
    single.stopTracker();
    Path file = directory.resolve("tracker.yaml");
    String original = Files.readString(file);

    Files.writeString(file, original.replace("shard_count: 2", "shard_count: 5"));
    assertThat(tryLocal("tracker", "-c", file, "--print-config").errors())
        .contains("shard_count is 5");
    var config = ConfigLoader.loadConfig(file, TrackerConfig.ROLE, TrackerConfig.class);
    assertThatThrownBy(() -> resources.push(Tracker.start(config)))
        .hasMessageContaining("shard_count is 5");
    Files.writeString(file, original.replace("shard_count: 2", ""));
    assertThat(runLocal("tracker", "-c", file, "--print-config")).contains("shard_count: 2");
  }

  @Test
  void expiringCertificateIsReported() throws Exception {
    single.stopTracker();
    runLocal(
        "keys",
        "certificate",
        directory.resolve("tls.pem"),
        directory.resolve("tls.key"),
        "--host=127.0.0.1",
        "--days=10");
    PortBlock ports = resources.push(PortBlock.reserve());
    Path file = directory.resolve("tracker.yaml");
    Files.writeString(
        file,
        "exchange: {address: '%s', tls: {certificate_file: tls.pem, key_file: tls.key}}"
            .formatted(ports.getAddress(0)),
        StandardOpenOption.APPEND);
    resources.push(
        Tracker.start(ConfigLoader.loadConfig(file, TrackerConfig.ROLE, TrackerConfig.class)));
    single.waitUntilReady();

    assertThat(single.runner.runCommand("status"))
        .contains("node 1: the certificate of exchange.tls is valid only until");
    assertThat(fetchMetrics())
        .contains("sowatch_tracker_certificate_expiry_timestamp_seconds{listener=\"exchange\"}");
  }

  private String fetchMetrics() throws IOException {
    try (InputStream body = single.client.sendRequest("/metrics", _ -> {}).body()) {
      return new String(body.readAllBytes(), UTF_8);
    }
  }

  private String readControlTable() throws IOException {
    try (var input =
        new GZIPInputStream(Files.newInputStream(directory.resolve("data/control-table.gz")))) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }
}
