package com.sowatch.cli.map;

import com.sowatch.alto.SyntheticNetwork.TierCosts;
import picocli.CommandLine.Option;

/** The costs between two groups by what they share. */
final class TierCostOptions {
  @Option(names = "--group-cost", description = "Cost inside a group.")
  float groupCost = 1;

  @Option(names = "--metro-cost", description = "Cost inside a metro.")
  float metroCost = 3;

  @Option(names = "--isp-cost", description = "Cost inside an ISP.")
  float ispCost = 10;

  @Option(names = "--transit-cost", description = "Cost between ISPs.")
  float transitCost = 50;

  TierCosts getTierCosts() {
    return new TierCosts(groupCost, metroCost, ispCost, transitCost);
  }
}
