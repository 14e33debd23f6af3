package com.sowatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.Console;
import java.io.IOException;
import java.io.InputStreamReader;
import picocli.CommandLine.Model.CommandSpec;

/** Asks before a destructive step. */
public final class Confirmation {
  private Confirmation() {}

  /** Throws unless the user answers yes. Without a terminal or a piped answer, it never waits. */
  @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again without a terminal.
  public static void requireYes(CommandSpec spec, String warning) throws IOException {
    Console console = System.console();
    if ((console != null && console.isTerminal()) || System.in.available() > 0) {
      spec.commandLine().getErr().printf("sowatch: %s. Continue? [y/N] ", warning).flush();
      String answer = new BufferedReader(new InputStreamReader(System.in, UTF_8)).readLine();
      if (answer != null && answer.strip().matches("(?i)y(es)?")) {
        return;
      }
    }
    throw new IOException(warning + "; nothing was changed. Pass --yes to confirm");
  }
}
