package com.sowatch.cli.map;

import com.sowatch.admin.AdminClient;
import com.sowatch.cli.AdminOptions;
import com.sowatch.tracker.map.MapClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Downloads published maps. */
@Command(name = "export", description = "Write the published maps as files that `push` accepts.")
@SuppressWarnings("NullAway.Init") // Fields are set by picocli.
final class ExportCommand extends MapSubcommand {
  @Parameters(paramLabel = "OUTPUT_DIRECTORY", description = "Where to write the two files.")
  Path outputDirectory;

  @Option(
      names = "--map-version",
      paramLabel = "VERSION",
      description = "A version in `history`. Default: the active one.")
  @Nullable Long requestedVersion;

  @Option(
      names = "--isp",
      paramLabel = "ISP",
      description = "This ISP's feed, instead of the operator's maps.")
  @Nullable String ispName;

  @Mixin AdminOptions admin;

  @Override
  List<String> runCommand() throws IOException {
    try (AdminClient client = admin.createClient()) {
      var maps = new MapClient(client);
      long version =
          requestedVersion != null ? requestedVersion : maps.getStatus().active().version();
      String written =
          new MapFiles(getErrorWriter())
              .writeMaps(
                  output -> maps.exportMap("network-map", version, ispName, output),
                  output -> maps.exportMap("cost-map", version, ispName, output),
                  outputDirectory);
      return List.of("map version " + version + ": " + written);
    }
  }
}
