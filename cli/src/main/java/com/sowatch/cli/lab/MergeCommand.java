package com.sowatch.cli.lab;

import com.sowatch.lab.cluster.HostResult;
import com.sowatch.lab.cluster.ResultMerger;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Combines the results of a run's hosts. */
@Command(
    name = "merge",
    description =
        "Combine the results of `lab host` into a report. Exits with 1 on a violation or a void"
            + " run.")
@SuppressWarnings("NullAway.Init") // Fields are set by picocli.
final class MergeCommand implements Callable<Integer> {
  @Parameters(arity = "1..*", paramLabel = "RESULT", description = "The result file of every host.")
  List<Path> files;

  @Option(names = "--partial", description = "Write a void report if results are missing.")
  boolean isPartial;

  @Mixin ReportOptions reportOptions;

  @Override
  public Integer call() throws IOException {
    ReportOptions.checkWritable(reportOptions.file);
    var merger = new ResultMerger(HostResult.readFile(files.getFirst()));
    for (Path file : files.subList(1, files.size())) {
      merger.addResult(HostResult.readFile(file));
    }
    return reportOptions.publishReport(
        isPartial ? merger.createPartialReport() : merger.createReport());
  }
}
