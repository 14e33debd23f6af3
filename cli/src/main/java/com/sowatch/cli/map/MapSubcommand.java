package com.sowatch.cli.map;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A map command: it prints its result, or the cause of a failure with exit status 1. */
abstract class MapSubcommand implements Callable<Integer> {
  @SuppressWarnings("NullAway.Init") // Set by picocli.
  @Spec
  CommandSpec spec;

  /** Runs the command and returns the lines of its result. */
  abstract List<String> runCommand() throws IOException, InterruptedException;

  final PrintWriter getErrorWriter() {
    return spec.commandLine().getErr();
  }

  @Override
  public final Integer call() throws InterruptedException {
    try {
      runCommand().forEach(spec.commandLine().getOut()::println);
      return 0;
    } catch (NoSuchFileException e) {
      getErrorWriter().println("sowatch: " + e.getFile() + ": no such file");
    } catch (IOException | IllegalArgumentException e) {
      getErrorWriter().println("sowatch: " + e.getMessage());
    }
    return 1;
  }
}
