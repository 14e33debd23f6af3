package com.sowatch.cli.lab;

import com.sowatch.cli.OutputOptions;
import com.sowatch.lab.report.Report;
import com.sowatch.lab.report.RunDescription;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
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

  @Option(
      names = "--reference",
      paramLabel = "FILE",
      description = "The report of this run with --without-faults, to judge the server share by.")
  @Nullable Path referenceFile;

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

  /** Fails now, and not after {@code run}, if its report cannot be published. */
  void checkFiles(RunDescription run) throws IOException {
    checkWritable(file);
    if (referenceFile != null) {
      Report.readReport(referenceFile).checkReferenceOf(run);
    }
  }

  /** Writes the files, prints the summary, and returns the exit status. */
  int publishReport(Report measured) throws IOException {
    Report report =
        referenceFile == null ? measured : measured.withReference(Report.readReport(referenceFile));
    Path page = report.writeFiles(file);
    output.printResult(report.json(), report.formatSummary() + "Wrote " + file + " and " + page);
    return report.isClean() ? 0 : 1;
  }
}
