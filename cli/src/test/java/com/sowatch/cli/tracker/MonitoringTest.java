package com.sowatch.cli.tracker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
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

  @BeforeAll
  @Timeout(120)
  static void startTracker() throws Exception {
    single = new SingleTracker(directory, false);
    single.client.registerTitle(ControlFailureTest.createRegistration(MARKUP_NAME));
    single.runner.runCommand("title", "split", MARKUP_NAME, "--partitions", 2);
    do {
      Thread.sleep(100); // The shards' gauges appear with the first load sample.
      metrics =
          new String(single.client.sendRequest("/metrics", _ -> {}).body().readAllBytes(), UTF_8);
    } while (!metrics.contains("sowatch_tracker_viewers{"));
  }

  @AfterAll
  static void stopTracker() throws IOException {
    single.close();
  }

  @Test
  void promtoolAcceptsTheMetricsAndRules() throws Exception {
    runProgram(metrics, "promtool", "check", "metrics");
    runProgram("", "promtool", "check", "rules", "../deploy/monitoring/alerts.yaml");
    assertThat(metrics).contains("sowatch_tracker_split_titles 1").doesNotContain("img");
  }

  @ParameterizedTest
  @ValueSource(strings = {"alerts.yaml", "dashboard.json"})
  void queriesUseOnlyMetricsThatExist(String fileName) throws IOException {
    String text = Files.readString(Path.of("../deploy/monitoring", fileName));

    assertThat(
            Pattern.compile("sowatch_tracker_\\w+")
                .matcher(text)
                .results()
                .map(match -> match.group()))
        .isNotEmpty()
        .allMatch(name -> Pattern.compile("(?m)^" + name + "[ {]").matcher(metrics).find());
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
        .contains("<span class=\"good\">ready</span>", "shard-1", "&lt;img src=x")
        .doesNotContain("<img", "Not updating");
  }

  private static String runProgram(String input, String... command) throws Exception {
    assumeTrue(
        Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
            .anyMatch(entry -> Files.isExecutable(Path.of(entry, command[0]))),
        command[0] + " is not installed");
    Path outputFile = Files.createTempFile(directory, "output", "");
    Process process =
        new ProcessBuilder(command)
            .redirectInput(Files.writeString(directory.resolve("input"), input).toFile())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      assertThat(process.waitFor()).as(Files.readString(outputFile)).isZero();
    } finally {
      process.destroy();
    }
    return Files.readString(outputFile);
  }
}
