package com.sowatch.cli.map;

import com.sowatch.alto.MapPair;
import com.sowatch.alto.MapSummary;
import com.sowatch.alto.NetworkMap;
import com.sowatch.alto.csv.CsvImporter;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Converts CSV tables to ALTO maps. */
@Command(
    name = "import",
    description = "Write network-map.json and cost-map.json from CSV tables.",
    showDefaultValues = true)
@SuppressWarnings("NullAway.Init") // Fields are set by picocli.
final class ImportCommand extends MapSubcommand {
  @Parameters(
      index = "0",
      paramLabel = "PREFIXES_CSV",
      description = "Table with the columns prefix, group, metro and isp.")
  Path prefixFile;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "COSTS_CSV",
      description =
          "Table with the columns source, destination and cost. Without it, the --*-cost options"
              + " apply.")
  @Nullable Path costFile;

  @Option(names = "--output-directory", required = true, description = "Where to write the maps.")
  Path outputDirectory;

  @Option(names = "--encoding", description = "Encoding of tables without a byte order mark.")
  Charset charset = StandardCharsets.UTF_8;

  @Option(names = "--decimal-separator", description = "'.' or ',', for costs such as 1,234.")
  @Nullable Character decimalSeparator;

  @Mixin TierCostOptions tierCosts;

  @Override
  List<String> runCommand() throws IOException {
    CsvImporter importer = new CsvImporter(charset, decimalSeparator);
    NetworkMap network = importer.readPrefixes(prefixFile);
    MapPair maps =
        costFile == null
            ? CsvImporter.assignTierCosts(network, tierCosts.getTierCosts())
            : importer.readCosts(costFile, network);
    List<String> lines = new ArrayList<>(MapSummary.summarizeMaps(maps).formatLines());
    lines.add(new MapFiles(getErrorWriter()).writeMaps(maps, outputDirectory));
    return lines;
  }
}
