package com.sowatch.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.configuration.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioLoaderTest {
  private static final Path SCENARIOS = Path.of("../scenarios").toAbsolutePath();

  @TempDir Path directory;

  @Test
  void everyShippedScenarioLoadsUnderItsFileName() throws IOException {
    try (var files = Files.list(SCENARIOS)) {
      List<Path> paths = files.filter(path -> path.toString().endsWith(".yaml")).toList();
      assertThat(paths).hasSizeGreaterThanOrEqualTo(10);
      for (Path path : paths) {
        assertThat(ScenarioLoader.loadScenario(path).name() + ".yaml")
            .isEqualTo(path.getFileName().toString());
      }
    }
  }

  @Test
  void extensionMergesMappingsThroughTwoLevels() throws IOException {
    Scenario scenario = ScenarioLoader.loadScenario(SCENARIOS.resolve("lean-servers.yaml"));

    assertThat(scenario.servers().classes().get("standard"))
        .isEqualTo(new Servers.ServerClass(300, 10, 300, 10_000, 0.6));
    assertThat(scenario.duration()).isEqualTo(Duration.ofMinutes(12));
    assertThat(scenario.timeline())
        .extracting(TimelineEvent::getLabel)
        .containsExactly(
            "publish_title",
            "join",
            "change_costs",
            "leave",
            "kill_tracker",
            "restart_tracker",
            "pause_tracker");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          viewers: {cuont: 5} | unknown key 'cuont'
          viewers: {count: -5} | count is '-5'; expected 0 to 100000000
          viewers: {count: 2.5} | count is '2.5'; expected an integer
          viewers: {count: [1]} | count must be a single value
          viewers: {classes: {one_slot: {share: 0.5}}} | sum to 1.25
          viewers: {classes: {extra: {share: 0}}} | missing key 'slots'
          viewers: {downlink_mbit: {min: 400}} | min 400.0 exceeds max 300.0
          duration: 12 | expected a duration
          name: again | duplicate key 'name'
          timeline: [{at: 1s, event: explode}] | event is 'explode'; expected one of
          timeline: [{at: 1s, event: leave, select: {isps: [90]}}] | isps has 90; expected 0 to 89
          timeline: [{at: 1s, event: leave, select: {class_name: x}}] | class_name is 'x'
          timeline: [{at: 1s, event: switch_title, title: sequel}] | title is 'sequel'
          timeline: [{at: 1s, event: kill_tracker, tracker: 6}] | tracker has 6
          timeline: [{at: 1s, event: kill_tracker, tracker: any}] | tracker is 'any'
          timeline: [{at: 2s, event: leave}, {at: 1s, event: leave}] | at is earlier
          """)
  void badValueNamesItsFileAndLine(String line, String expectedMessage) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("bad.yaml"),
            "extends: " + SCENARIOS.resolve("steady.yaml") + "\nname: bad\n" + line + "\n");

    assertThatThrownBy(() -> ScenarioLoader.loadScenario(file))
        .isInstanceOf(ConfigException.class)
        .hasMessageStartingWith(file + ":3: ")
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void errorInExtendedFileNamesThatFile() throws IOException {
    Path base = Files.writeString(directory.resolve("base.yaml"), "name: base\nunknown: 1\n");
    Path file = Files.writeString(directory.resolve("derived.yaml"), "extends: base.yaml\n");

    assertThatThrownBy(() -> ScenarioLoader.loadScenario(file))
        .hasMessageStartingWith(base + ":2: unknown key");
  }

  @Test
  void extensionCycleIsRefused() throws IOException {
    Files.writeString(directory.resolve("first.yaml"), "extends: second.yaml\n");
    Path file = Files.writeString(directory.resolve("second.yaml"), "extends: first.yaml\n");

    assertThatThrownBy(() -> ScenarioLoader.loadScenario(file))
        .hasMessageContaining("extends itself");
  }
}
