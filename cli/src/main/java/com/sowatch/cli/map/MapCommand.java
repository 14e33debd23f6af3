package com.sowatch.cli.map;

import picocli.CommandLine.Command;

/** Groups the commands for ALTO maps. */
@Command(
    name = "map",
    description = "Create, check, publish and inspect ALTO network and cost maps.",
    subcommands = {
      GenerateCommand.class,
      ImportCommand.class,
      CheckCommand.class,
      PushCommand.class,
      ExportCommand.class,
      ShowCommand.class,
      DiffCommand.class,
      HistoryCommand.class,
      RevertCommand.class,
      FollowCommand.class
    })
public final class MapCommand {}
