package com.sowatch.cli.map;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.cli.CommandRunner;
import com.sowatch.protocol.io.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class MapCommandTest {
  @TempDir Path directory;

  private static String runCommand(int expectedStatus, Object... arguments) {
    var result =
        CommandRunner.tryLocal(Stream.concat(Stream.of("map"), Stream.of(arguments)).toArray());
    assertThat(result.status()).as(result.getAllOutput()).isEqualTo(expectedStatus);
    return result.getAllOutput();
  }

  @Test
  void checkAcceptsGeneratedMapsAndNamesTheCauseOtherwise() throws IOException {
    Path network = directory.resolve("network-map.json");
    Path costs = directory.resolve("cost-map.json");
    runCommand(0, "generate", directory, "--isps", 3, "--groups", 30, "--prefixes", 100);

    assertThat(runCommand(0, "check", network, costs))
        .startsWith("ok: 30 PIDs in 3 ISPs, 100 prefixes, 900 costs");
    assertThat(
            Json.MAPPER
                .readTree(runCommand(0, "check", "--json", network, costs))
                .at("/maps/cost_count")
                .asLong())
        .isEqualTo(900);
    assertThat(runCommand(1, "check", costs, network)).contains("expected the member network-map");
    assertThat(runCommand(1, "check", network, directory.resolve("x"))).contains("no such file");
    Files.writeString(costs, Files.readString(costs).substring(0, 5000));
    assertThat(runCommand(1, "check", network, costs))
        .contains("cost-map.json: the JSON document is truncated");
  }

  @Test
  void diffListsTheChangesBetweenImportedMaps() throws IOException {
    String table = "prefix,isp,metro,group\n10.0.0.0/8,a,m,1\n11.0.0.0/8,a,m,2\n12.0.0.0/8,a,m,";
    Path before = directory.resolve("before");
    Path after = directory.resolve("after");
    Path file = directory.resolve("prefixes.csv");
    runCommand(0, "import", Files.writeString(file, table + 1), "--output-directory", before);
    runCommand(
        0,
        "import",
        Files.writeString(file, table + 2),
        "--output-directory",
        after,
        "--metro-cost",
        4);

    Path[] files = {
      before.resolve("network-map.json"),
      before.resolve("cost-map.json"),
      after.resolve("network-map.json"),
      after.resolve("cost-map.json")
    };
    String diff = runCommand(0, "diff", "--limit=1", files[0], files[1], files[2], files[3]);
    JsonNode json =
        Json.MAPPER.readTree(
            runCommand(0, "diff", "--json", files[0], files[1], files[2], files[3]));

    assertThat(json.at("/prefixes/changes/0/new_pid").asString()).isEqualTo("a:m:2");
    assertThat(json.at("/costs/count").asLong()).isEqualTo(2);
    assertThat(json.at("/costs/changes/1/new_cost").asDouble()).isEqualTo(4);
    assertThat(diff.lines())
        .containsExactly(
            "PIDs added or removed: 0",
            "prefixes added, removed or moved: 1",
            "  12.0.0.0/8: a:m:1 -> a:m:2",
            "costs changed: 2",
            "  a:m:1 to a:m:2: 3 -> 4",
            "  and 1 more");
  }
}
