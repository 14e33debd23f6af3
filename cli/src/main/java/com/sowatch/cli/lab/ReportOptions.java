package com.sowatch.cli.lab;

import com.sowatch.cli.OutputOptions;
import com.sowatch.lab.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Where a report goes. */
@SuppressWarnings("NullAway.Init") // Fields are set by picocli.
final class ReportOptions {
  @Option(
      names = "--report",
      required = true,
      paramLabel = "FILE",
      description = "The JSON report to write. An HTML page is written beside it.")
  Path file;

  @Mixin final OutputOptions output = new OutputOptions();

  /** Fails now, and not after a long run, if {@code outputFile} cannot be written. */
  static void checkWritable(Path outputFile) throws IOException {
    if (Files.isDirectory(outputFile)) {
      throw new IOException(outputFile + " is a directory; expected a file name");
    }
    Path parent = Objects.requireNonNull(outputFile.toAbsolutePath().getParent());
    if (!Files.isDirectory(parent)) {
      Files.createDirectories(parent);
    }
    if (!Files.isWritable(Files.exists(outputFile) ? outputFile : parent)) {
      throw new IOException(outputFile + " is not writable");
    }
  }

  /** Writes the files, prints the summary, and returns the exit status. */
  int publishReport(Report report) throws IOException {
    Path page = report.writeFiles(file);
    output.printResult(report.json(), report.formatSummary() + "Wrote " + file + " and " + page);
    return report.isClean() ? 0 : 1;
  }
}
