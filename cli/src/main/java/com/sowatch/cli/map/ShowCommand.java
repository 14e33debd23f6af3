package com.sowatch.cli.map;

import com.sowatch.admin.AdminClient;
import com.sowatch.cli.AdminOptions;
import com.sowatch.cli.OutputOptions;
import com.sowatch.tracker.map.MapClient;
import com.sowatch.tracker.map.MapStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Prints the active version. */
@Command(
    name = "show",
    description = "Show the active version, its feeds and the servers that are followed.")
@SuppressWarnings("NullAway.Init") // Fields are set by picocli.
final class ShowCommand implements Callable<Integer> {
  @Mixin AdminOptions admin;
  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    try (AdminClient client = admin.createClient()) {
      MapStatus status = new MapClient(client).getStatus();
      List<String> lines = new ArrayList<>();
      lines.add("version " + HistoryCommand.formatVersion(status.active()));
      if (status.active().version() > 0) {
        lines.addAll(status.summary().formatLines());
      }
      status
          .feeds()
          .forEach((name, summary) -> lines.add("feed " + name + ": " + summary.formatSize()));
      status
          .upstreams()
          .forEach((name, upstream) ->
              lines.add(name + " follows " + upstream.directoryUrl() + ": " + upstream.status()));
      output.printResult(status, String.join("\n", lines));
    }
    return 0;
  }
}
