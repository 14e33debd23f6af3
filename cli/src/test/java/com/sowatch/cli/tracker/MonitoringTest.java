package com.sowatch.cli.tracker;

import static com.sowatch.cli.CommandRunner.runLocal;
import static com.sowatch.cli.tracker.Programs.runProgram;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.client.HttpAccountClient;
import com.sowatch.configuration.ConfigLoader;
import com.sowatch.launcher.PortBlock;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.io.ProductVersion;
import com.sowatch.server.web.WebGateway;
import com.sowatch.server.web.WebGatewayConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the metrics with promtool and the status page with Chromium. CI installs both. */
@Timeout(120)
class MonitoringTest {
  private static final String MARKUP_NAME = "<img src=x onerror=\"document.title='x'\">";

  @TempDir static Path directory;
  private static SingleTracker single;
  private static String metrics;
  private static String allMetrics;

  @BeforeAll
  @Timeout(120)
  static void startTracker() throws Exception {
    single = new SingleTracker(directory, false);
    single.client.registerTitle(ControlFailureTest.createRegistration(MARKUP_NAME));
    single.runner.runCommand("title", "split", MARKUP_NAME, "--partitions", 2);
    // The shards' gauges appear with the first load sample.
    metrics =
        await()
            .atMost(Duration.ofMinutes(1))
            .until(
                () ->
                    new String(
                        single.client.sendRequest("/metrics", _ -> {}).body().readAllBytes(),
                        UTF_8),
                text ->
                    text.contains("sowatch_tracker_viewers{")
                        && text.contains("sowatch_tracker_servers{"));
    allMetrics = metrics + fetchOtherRolesMetrics();
  }

  @Test
  void statusAndMetricsNameTheVersion() {
    assertThat(single.runner.runCommand("status")).contains("VERSION", ProductVersion.CURRENT);
    assertThat(metrics)
        .contains("sowatch_tracker_version{version=\"" + ProductVersion.CURRENT + "\"} 1");
  }

  private static String fetchOtherRolesMetrics() throws Exception {
    Path certificateFile = directory.resolve("tls.pem");
    runLocal(
        "keys", "certificate", certificateFile, directory.resolve("tls.key"), "--host=127.0.0.1");
    String config =
        "health_address: %s\nhealth_tls: {certificate_file: tls.pem, key_file: tls.key}";
    var roles = new SingleTrackerRoles(single);
    try (PortBlock ports = PortBlock.reserve();
        var _ = startWebGateway(config.formatted(ports.getAddress(2)), ports.getAddress(3));
        var _ = roles.startServer(config.formatted(ports.getAddress(0)));
        var account = roles.startAccountService(config.formatted(ports.getAddress(1)))) {
      new HttpAccountClient(account.getUri()).fetchCredential(null);
      await()
          .untilAsserted(() ->
              assertThat(fetchMetrics(ports.getAddress(1)))
                  .contains(
                      "sowatch_account_requests_total{route=\"credentials\",status=\"200\"} 1"));
      return fetchMetrics(ports.getAddress(0))
          + fetchMetrics(ports.getAddress(1))
          + fetchMetrics(ports.getAddress(2));
    }
  }

  private static WebGateway startWebGateway(String healthConfig, Endpoint address)
      throws IOException {
    Path credentialFile = directory.resolve("web-gateway.credential");
    runLocal("token", "gateway", "--key-file", single.getKeyFile(), "--output", credentialFile);
    String text =
        "%s\nlisten_address: %s\nstun_ports: [0]\ncredential_file: %s\ntrackers: {urls: [%s]}"
            .formatted(healthConfig, address, credentialFile, single.settings.urls().getFirst());
    Path file = Files.writeString(directory.resolve("web-gateway.yaml"), text);
    return WebGateway.start(
        ConfigLoader.loadConfig(file, WebGatewayConfig.ROLE, WebGatewayConfig.class));
  }

  private static String fetchMetrics(Endpoint address) throws Exception {
    return runProgram(
        "",
        "curl",
        "--silent",
        "--fail",
        "--noproxy",
        "*",
        "--cacert",
        directory.resolve("tls.pem").toString(),
        "https://" + address + "/metrics");
  }

  @AfterAll
  static void stopTracker() throws IOException {
    single.close();
  }

  @Test
  void promtoolAcceptsTheMetricsAndRules() throws Exception {
    runProgram(allMetrics, "promtool", "check", "metrics");
    runProgram("", "promtool", "check", "rules", "../deploy/monitoring/alerts.yaml");
    runProgram(
        "", "promtool", "check", "config", "--syntax-only", "../deploy/monitoring/prometheus.yaml");
    runProgram("", "promtool", "test", "rules", "../deploy/monitoring/alerts.test.yaml");
    runProgram("", "promtool", "test", "rules", "../deploy/monitoring/cut-off.test.yaml");
    assertThat(metrics).contains("sowatch_tracker_split_titles 1").doesNotContain("img");
  }

  @Test
  void everyAlertIsTestedWithATrackerCutOff() throws IOException {
    String rules = Files.readString(Path.of("../deploy/monitoring/alerts.yaml"));

    assertThat(Files.readString(Path.of("../deploy/monitoring/cut-off.test.yaml")))
        .contains(
            Pattern.compile("alert: (\\w+)")
                .matcher(rules)
                .results()
                .map(match -> '"' + match.group(1) + '"')
                .toList());
  }

  @ParameterizedTest
  @ValueSource(strings = {"alerts.yaml", "dashboard.json"})
  void queriesUseOnlyMetricsThatExist(String fileName) throws IOException {
    String text = Files.readString(Path.of("../deploy/monitoring", fileName));

    assertThat(
            Pattern.compile("sowatch_(tracker|server|account|web_gateway)_\\w+")
                .matcher(text)
                .results()
                .map(match -> match.group()))
        .isNotEmpty()
        // This tracker has no TLS; FleetTest checks that metric.
        .filteredOn(name -> !name.startsWith("sowatch_tracker_certificate"))
        .allMatch(name -> Pattern.compile("(?m)^" + name + "[ {]").matcher(allMetrics).find());
  }

  @Test
  void statusPageShowsTheClusterAndKeepsNamesAsText() throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--no-first-run",
                "--disable-sync",
                "--disable-background-networking",
                "--disable-component-update",
                "--user-data-dir=" + directory.resolve("chromium"),
                "--virtual-time-budget=1000",
                "--dump-dom"));
    if (System.getProperty("user.name").equals("root")) {
      command.add("--no-sandbox");
    }
    command.add(
        single.settings.urls().getFirst()
            + "/#"
            + Files.readString(single.runner.credentialFile()));

    assertThat(runProgram("", command.toArray(String[]::new)))
        .contains("<span class=\"good\">ready</span>", "shard-1", "&lt;img src=x", "drained; ")
        .doesNotContain("<img", "Not updating");
  }
}
