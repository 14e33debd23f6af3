package com.sowatch.cli.map;

import com.sowatch.admin.AdminClient;
import com.sowatch.cli.AdminOptions;
import com.sowatch.cli.OutputOptions;
import com.sowatch.tracker.map.MapClient;
import com.sowatch.tracker.map.VersionInfo;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Lists versions. */
@Command(name = "history", description = "List the versions that a tracker retains, newest first.")
@SuppressWarnings("NullAway.Init") // Fields are set by picocli.
final class HistoryCommand implements Callable<Integer> {
  @Mixin AdminOptions admin;
  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    try (AdminClient client = admin.createClient()) {
      List<VersionInfo> versions = new MapClient(client).listVersions().reversed();
      String text =
          versions.stream().map(HistoryCommand::formatVersion).collect(Collectors.joining("\n"));
      output.printResult(versions, versions.isEmpty() ? "no map has been published" : text);
    }
    return 0;
  }

  static String formatVersion(VersionInfo info) {
    String time = info.version() == 0 ? "" : Instant.ofEpochSecond(info.timeMs() / 1000) + "  ";
    return info.version() + "  " + time + info.description();
  }
}
