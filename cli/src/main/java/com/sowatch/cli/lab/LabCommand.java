package com.sowatch.cli.lab;

import picocli.CommandLine.Command;

/** Groups the lab's commands. */
@Command(
    name = "lab",
    description = "Run scenarios, check the promises from outside, and report.",
    subcommands = {
      RunCommand.class,
      FaultsCommand.class,
      HostCommand.class,
      MergeCommand.class,
      CompareCommand.class
    })
public final class LabCommand {}
