package com.sowatch.js;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TraceScenarioTest {
  @Test
  void traceIsTheSameOnTheJvmAndOnNode(@TempDir Path directory) throws Exception {
    Path output = directory.resolve("trace.txt");
    Process node =
        new ProcessBuilder("node", "--eval", "require('./target/javascript/trace.js').main([])")
            .redirectOutput(output.toFile())
            .start();
    List<String> expected = TraceScenario.runScenarios();
    String errors = new String(node.getErrorStream().readAllBytes(), UTF_8);

    assertThat(node.waitFor()).as(errors).isZero();
    List<String> actual = Files.readAllLines(output);
    for (int i = 0; i < Math.min(actual.size(), expected.size()); i++) {
      assertThat(actual.get(i)).as("line %d", i).isEqualTo(expected.get(i));
    }
    assertThat(actual.size()).as(errors).isEqualTo(expected.size());
    for (String event :
        List.of(
            "accept", "late", "cancel", "evict", ":CORRUPT", ":SLOW", ":NO_PATH", "descriptor")) {
      assertThat(expected.stream().filter(line -> line.contains(event)).count())
          .as(event)
          .isPositive();
    }
  }
}
