package com.sowatch.cli.map;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A map command whose result is lines of text. */
abstract class MapSubcommand implements Callable<Integer> {
  @SuppressWarnings("NullAway.Init") // Set by picocli.
  @Spec
  CommandSpec spec;

  /** Runs the command and returns the lines of its result. */
  abstract List<String> runCommand() throws IOException;

  final PrintWriter getErrorWriter() {
    return spec.commandLine().getErr();
  }

  @Override
  public final Integer call() throws IOException {
    runCommand().forEach(spec.commandLine().getOut()::println);
    return 0;
  }
}
