package com.sowatch.cli.map;

import com.sowatch.alto.MapPair;
import com.sowatch.alto.MapSummary;
import com.sowatch.alto.SyntheticNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Writes the maps of a synthetic network. */
@Command(
    name = "generate",
    description = "Write network-map.json and cost-map.json for a synthetic network.",
    showDefaultValues = true)
@SuppressWarnings("NullAway.Init") // Fields are set by picocli.
final class GenerateCommand extends MapSubcommand {
  @Parameters(paramLabel = "OUTPUT_DIRECTORY", description = "Where to write the two files.")
  Path outputDirectory;

  @Option(names = "--isps", description = "Number of ISPs.")
  int ispCount = 4;

  @Option(names = "--groups", description = "Number of groups (PIDs) in all ISPs.")
  int groupCount = 100;

  @Option(names = "--groups-per-metro", description = "Number of groups in a metro.")
  int groupsPerMetro = 20;

  @Option(names = "--largest-share", description = "The first ISP's share of the groups.")
  double largestShare = 0.25;

  @Option(names = "--zipf", description = "Zipf exponent of the other ISPs' sizes.")
  double zipfExponent = 1.1;

  @Option(names = "--prefixes", description = "Number of prefixes; at least two for each group.")
  int prefixCount;

  @Option(names = "--jitter", description = "Largest relative deviation of a cost from its tier.")
  double jitter = 0.2;

  @Option(names = "--seed", description = "Seed of the jitter.")
  long seed = 1;

  @Mixin TierCostOptions tierCosts;

  @Override
  List<String> runCommand() throws IOException {
    double[] shares = SyntheticNetwork.computeIspShares(ispCount, largestShare, zipfExponent);
    int[] groupCounts = SyntheticNetwork.allocateGroups(shares, groupCount);
    MapPair maps =
        new SyntheticNetwork(groupCounts, groupsPerMetro, tierCosts.getTierCosts(), jitter, seed)
            .createMaps(prefixCount);
    return List.of(
        MapSummary.summarizeMaps(maps).formatSize(),
        new MapFiles(getErrorWriter()).writeMaps(maps, outputDirectory));
  }
}
