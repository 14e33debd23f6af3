package com.sowatch.cli;

import picocli.CommandLine.Model.CommandSpec;

/** Refuses options that would otherwise be ignored silently. */
public final class UnusedOptions {
  private UnusedOptions() {}

  /** Fails if one of {@code names} was given. {@code condition} is such as "with --stop". */
  public static void refuseOptions(CommandSpec spec, String condition, String... names) {
    for (String name : names) {
      if (spec.commandLine().getParseResult().hasMatchedOption(name)) {
        throw new IllegalArgumentException(name + " has no effect " + condition);
      }
    }
  }
}
