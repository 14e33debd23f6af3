package com.sowatch.cli.map;

import com.sowatch.cli.OutputOptions;
import com.sowatch.tracker.map.MapClient.ChangeOptions;
import com.sowatch.tracker.map.VersionInfo;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of commands that publish a version. */
final class VersionOptions {
  @Option(
      names = "--if-version",
      paramLabel = "VERSION",
      description = "Publish only if this version is still the current one.")
  @Nullable Long expectedVersion;

  @Option(names = "--message", paramLabel = "TEXT", description = "A note for the history.")
  @Nullable String message;

  @Mixin final OutputOptions output = new OutputOptions();

  ChangeOptions getChangeOptions(@Nullable Long newVersion) {
    return new ChangeOptions(expectedVersion, newVersion, message);
  }

  void printResult(VersionInfo info) {
    output.printResult(info, "published map version " + info.version());
  }
}
