package com.sowatch.cli.map;

import com.sowatch.alto.MapPair;
import com.sowatch.alto.MapSummary;
import com.sowatch.alto.NetworkMap;
import com.sowatch.alto.csv.CostImporter;
import com.sowatch.alto.csv.PrefixColumns;
import com.sowatch.alto.csv.PrefixImporter;
import com.sowatch.cli.UnusedOptions;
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
    showDefaultValues = true,
    footer = {
      "%nA COLUMN is a header, or a number from 1. For CAIDA's pfx2as table:",
      "  sowatch map import pfx2as.txt --output-directory maps --max-groups 2000 \\",
      "      --prefix-column 1 --length-column 2 --isp-column 3"
    })
@SuppressWarnings("NullAway.Init") // Fields are set by picocli.
final class ImportCommand extends MapSubcommand {
  @Parameters(
      index = "0",
      paramLabel = "PREFIXES_CSV",
      description = "Table with the columns prefix, group, metro and isp, or the chosen ones.")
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

  @Option(
      names = "--prefix-column",
      paramLabel = "COLUMN",
      description = "The prefix, or a range's first address.")
  @Nullable String prefixColumn;

  @Option(
      names = "--length-column",
      paramLabel = "COLUMN",
      description = "The prefix length, if it is apart.")
  @Nullable String lengthColumn;

  @Option(names = "--end-column", paramLabel = "COLUMN", description = "A range's last address.")
  @Nullable String endColumn;

  @Option(
      names = "--isp-column",
      paramLabel = "COLUMN",
      description = "The ISP or AS number. Metro and group are then optional.")
  @Nullable String ispColumn;

  @Option(names = "--metro-column", paramLabel = "COLUMN", description = "The metro.")
  @Nullable String metroColumn;

  @Option(names = "--group-column", paramLabel = "COLUMN", description = "The group.")
  @Nullable String groupColumn;

  @Option(
      names = "--max-groups",
      paramLabel = "N",
      description = "Fold the groups with the fewest addresses until N PIDs remain.")
  @Nullable Integer maxGroupCount;

  @Mixin TierCostOptions tierCosts;

  @Override
  List<String> runCommand() throws IOException {
    if (costFile == null) {
      UnusedOptions.refuseOptions(spec, "without COSTS_CSV", "--decimal-separator");
    } else {
      UnusedOptions.refuseOptions(
          spec, "with COSTS_CSV", "--group-cost", "--metro-cost", "--isp-cost", "--transit-cost");
    }
    var importer = new CostImporter(charset, decimalSeparator);
    var columns =
        new PrefixColumns(
            prefixColumn, lengthColumn, endColumn, ispColumn, metroColumn, groupColumn);
    PrefixImporter.Result prefixes =
        PrefixImporter.readPrefixes(prefixFile, charset, columns, maxGroupCount);
    NetworkMap network = prefixes.network();
    MapPair maps =
        costFile == null
            ? CostImporter.assignTierCosts(network, tierCosts.getTierCosts())
            : importer.readCosts(costFile, network);
    List<String> lines = new ArrayList<>(MapSummary.summarizeMaps(maps).formatLines());
    prefixes.notes().forEach(note -> lines.add("note: " + note));
    lines.add(new MapFiles(getErrorWriter()).writeMaps(maps, outputDirectory));
    return lines;
  }
}
