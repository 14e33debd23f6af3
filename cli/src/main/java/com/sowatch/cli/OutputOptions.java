package com.sowatch.cli;

import com.sowatch.protocol.io.Json;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The output of a command that reports: text for people, or JSON for programs. */
public final class OutputOptions {
  @SuppressWarnings("NullAway.Init") // Set by picocli.
  @Spec
  CommandSpec spec;

  @Option(names = "--json", description = "Print the result as JSON.")
  boolean isJson;

  public boolean isJson() {
    return isJson;
  }

  /** Prints {@code result} as JSON if that was asked for, else {@code text}. */
  public void printResult(Object result, String text) {
    spec.commandLine().getOut().println(isJson ? Json.toPrettyText(result) : text.stripTrailing());
  }

  /** Warns on standard error that the result comes from an unconfirmed copy. */
  public void warnOfStaleResult() {
    printWarning("no tracker reaches a control leader, so this may be out of date");
  }

  /** Prints {@code text} on standard error. */
  public void printWarning(String text) {
    spec.commandLine().getErr().println("warning: " + text);
  }
}
