package com.sowatch.cli;

import com.sowatch.cli.map.MapCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of the sowatch command. */
@Command(
    name = "sowatch",
    description = "Peer selection for on-demand video.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    subcommands = {MapCommand.class})
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new Main()).execute(arguments));
  }
}
