package com.sowatch.cli.map;

import com.sowatch.admin.AdminClient;
import com.sowatch.cli.AdminOptions;
import com.sowatch.tracker.map.MapClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Publishes old content. */
@Command(
    name = "revert",
    description = "Publish the maps and feeds of an earlier version as a new, higher version.")
@SuppressWarnings("NullAway.Init") // Fields are set by picocli.
final class RevertCommand implements Callable<Integer> {
  @Parameters(paramLabel = "VERSION", description = "A version from `map history`.")
  long version;

  @Mixin VersionOptions versionOptions;
  @Mixin AdminOptions admin;

  @Override
  public Integer call() throws IOException {
    try (AdminClient client = admin.createClient()) {
      versionOptions.printResult(
          new MapClient(client).revertMaps(version, versionOptions.getChangeOptions(null)));
    }
    return 0;
  }
}
