package com.sowatch.cli.lab;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.cli.Main;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MissingLabTest {
  @Test
  void otherCommandsLoadWithoutLab() throws IOException, InterruptedException {
    assertThat(runWithoutLab(0, "--help")).contains("demo", "tracker", "Needs the archive");
    assertThat(runWithoutLab(1, "lab", "run", "steady.yaml", "--mode", "sim"))
        .startsWith("sowatch: the lab is not installed");
  }

  private static String runWithoutLab(int expectedStatus, String... arguments)
      throws IOException, InterruptedException {
    String classPath =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .filter(entry -> !entry.matches(".*/(lab/target/.*|sowatch-lab-[^/]*|HdrHistogram.*)"))
            .collect(Collectors.joining(File.pathSeparator));
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    List<String> command = new ArrayList<>(List.of(java, "-cp", classPath, Main.class.getName()));
    command.addAll(List.of(arguments));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isEqualTo(expectedStatus);
    return output;
  }
}
