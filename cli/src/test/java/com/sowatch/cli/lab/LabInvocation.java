package com.sowatch.cli.lab;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.cli.CommandRunner;
import com.sowatch.lab.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The outcome of `sowatch lab` in this process. */
record LabInvocation(int status, String output) {
  static final Path SCENARIOS = Path.of("../lab/src/test/resources/checker");

  static LabInvocation runLab(Object... arguments) {
    var result =
        CommandRunner.tryLocal(Stream.concat(Stream.of("lab"), Stream.of(arguments)).toArray());
    return new LabInvocation(result.status(), result.getAllOutput());
  }

  /**
   * Reads the report of a run that must have kept every promise. Lag voids a run's timings, but not
   * its checks, and depends on the machine.
   */
  JsonNode readCleanReport(Path file) throws IOException {
    assertThat(file).as(output).exists();
    JsonNode report = Report.readReport(file).json();
    assertThat(report.get("violation_count").asLong()).as(output).isZero();
    assertThat(report.get("void_reasons"))
        .as(output)
        .allMatch(reason -> reason.asString().contains(" lagged "));
    assertThat(status).as(output).isEqualTo(report.get("void_reasons").isEmpty() ? 0 : 1);
    return report;
  }
}
