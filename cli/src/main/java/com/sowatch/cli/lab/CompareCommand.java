package com.sowatch.cli.lab;

import com.sowatch.lab.report.HtmlPage;
import com.sowatch.lab.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Puts reports side by side. */
@Command(
    name = "compare",
    description = "Write one HTML page with reports side by side, such as one for each policy.")
@SuppressWarnings("NullAway.Init") // Fields are set by picocli.
final class CompareCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(arity = "1..*", paramLabel = "REPORT", description = "JSON reports.")
  List<Path> files;

  @Option(
      names = "--page",
      required = true,
      paramLabel = "FILE",
      description = "The HTML page to write.")
  Path page;

  @Override
  public Integer call() throws IOException {
    ReportOptions.checkWritable(page);
    List<Report> reports = new ArrayList<>();
    for (Path file : files) {
      reports.add(Report.readReport(file));
    }
    Files.writeString(page, HtmlPage.renderPage(reports));
    spec.commandLine().getOut().println("Wrote " + page);
    return 0;
  }
}
