package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Runs the other programs that CI installs. */
final class Programs {
  private Programs() {}

  /** Returns the output of a program that must succeed. */
  static String runProgram(String input, String... command) throws Exception {
    assumeTrue(
        Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
            .anyMatch(entry -> Files.isExecutable(Path.of(entry, command[0]))),
        command[0] + " is not installed");
    Path inputFile = Files.writeString(Files.createTempFile("input", ""), input);
    Path outputFile = Files.createTempFile("output", "");
    Process process =
        new ProcessBuilder(command)
            .redirectInput(inputFile.toFile())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      assertThat(process.waitFor()).as(Files.readString(outputFile)).isZero();
      return Files.readString(outputFile);
    } finally {
      process.destroy();
      Files.delete(inputFile);
      Files.delete(outputFile);
    }
  }
}
