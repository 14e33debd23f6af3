package com.sowatch.cli.tracker;

import static com.sowatch.cli.CommandRunner.runLocal;
import static com.sowatch.cli.CommandRunner.tryLocal;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.cli.CommandRunner;
import com.sowatch.protocol.io.Json;
import com.sowatch.tracker.map.MapClient;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** The map commands that need a tracker. */
@Timeout(120)
class MapPushTest {
  @TempDir static Path directory;
  private static SingleTracker single;

  @BeforeAll
  @Timeout(120)
  static void startTracker() throws Exception {
    single = new SingleTracker(directory, false);
    runLocal("map", "generate", directory.resolve("large"), "--isps=2", "--groups=20");
    runLocal("map", "generate", directory.resolve("small"), "--isps=2", "--groups=4");
  }

  @AfterAll
  static void stopTracker() throws IOException {
    single.close();
  }

  @Test
  void dryRunReportsTheChangesAndPublishesNothing() throws IOException {
    assertThat(pushMaps("large", "--yes").status()).isZero();
    long version = getVersion();

    JsonNode preview = Json.MAPPER.readTree(pushMaps("small", "--dry-run", "--json").output());

    assertThat(preview.path("old_prefix_count").asInt()).isEqualTo(40);
    assertThat(preview.path("dropped_prefix_count").asInt()).isGreaterThanOrEqualTo(32);
    assertThat(preview.at("/maps/pid_count").asInt()).isEqualTo(4);
    assertThat(getVersion()).isEqualTo(version);
  }

  @Test
  void pushThatDropsMostPrefixesNeedsConfirmation() throws IOException {
    assertThat(pushMaps("large", "--yes").status()).isZero();
    long version = getVersion();

    assertThat(pushSmallMapsWithInput("").errors()).contains("of the 40 published", "--yes");
    assertThat(pushSmallMapsWithInput("n\n").status()).isOne();
    assertThat(getVersion()).isEqualTo(version);
    assertThat(pushSmallMapsWithInput("y\n").status()).isZero();
    assertThat(getVersion()).isEqualTo(version + 1);
  }

  @Test
  void exportWritesTheFilesThatWerePushed() throws IOException {
    pushMaps("small", "--yes");
    long smallVersion = getVersion();
    pushMaps("large", "--yes");

    single.runner.runCommand("map", "export", directory.resolve("active"));
    single.runner.runCommand(
        "map", "export", directory.resolve("old"), "--map-version", smallVersion);

    assertThat(diffMaps("large", "active")).isEqualTo(diffMaps("large", "large"));
    assertThat(diffMaps("small", "old")).isEqualTo(diffMaps("large", "large"));
    assertThat(single.runner.tryCommand("map", "export", directory, "--isp", "none").errors())
        .contains("has no maps of none");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          follow --stop --poll-seconds=5            | --poll-seconds has no effect with --stop
          push --isp=a --remove-feed --as-version=9 | --as-version has no effect with --remove-feed
          """)
  void optionWithoutEffectIsRefused(String command, String cause) {
    assertThat(single.runner.tryCommand((Object[]) ("map " + command).split(" ")).errors())
        .contains(cause);
  }

  @Test
  void tierCostBesideACostTableIsRefused() {
    assertThat(
            tryLocal(
                    "map",
                    "import",
                    "a.csv",
                    "b.csv",
                    "--output-directory",
                    directory,
                    "--isp-cost=2")
                .errors())
        .contains("--isp-cost has no effect with COSTS_CSV");
  }

  private static CommandRunner.Result pushSmallMapsWithInput(String input) {
    InputStream original = System.in;
    System.setIn(new ByteArrayInputStream(input.getBytes(UTF_8)));
    try {
      return pushMaps("small");
    } finally {
      System.setIn(original);
    }
  }

  private static CommandRunner.Result pushMaps(String name, String... options) {
    return single.runner.tryCommand(
        Stream.of(Stream.of("map", "push"), listFiles(name), Stream.of(options))
            .flatMap(words -> words)
            .toArray());
  }

  private static String diffMaps(String oldName, String newName) {
    return runLocal(
        Stream.of(Stream.of("map", "diff"), listFiles(oldName), listFiles(newName))
            .flatMap(words -> words)
            .toArray());
  }

  private static Stream<Path> listFiles(String name) {
    return Stream.of("network-map.json", "cost-map.json").map(directory.resolve(name)::resolve);
  }

  private static long getVersion() throws IOException {
    return new MapClient(single.client).getActiveVersion().version();
  }
}
