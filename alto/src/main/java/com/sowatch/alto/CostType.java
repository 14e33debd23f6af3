package com.sowatch.alto;

import java.util.Set;
import java.util.regex.Pattern;

/** The mode and metric of a cost map. Ranking needs a metric for which lower is better. */
public record CostType(String mode, String metric) {
  public static final String NUMERICAL = "numerical";
  public static final String ORDINAL = "ordinal";

  private static final Pattern METRIC_PATTERN = Pattern.compile("[A-Za-z0-9:_.-]{1,32}");
  // RFC 9439, which also allows a statistic after a colon, as in "tput:mean".
  private static final Set<String> HIGHER_IS_BETTER_METRICS =
      Set.of("tput", "bw-available", "bw-residual");

  public static final CostType ROUTING_COST = new CostType(NUMERICAL, "routingcost");

  public CostType {
    if (!mode.equals(NUMERICAL) && !mode.equals(ORDINAL)) {
      throw AltoException.forFieldValue(
          "cost-type/cost-mode", mode, "is neither numerical nor ordinal");
    }
    if (!METRIC_PATTERN.matcher(metric).matches()) {
      throw AltoException.forFieldValue("cost-type/cost-metric", metric, "is not a metric name");
    }
    if (isHigherBetter(metric)) {
      throw AltoException.forFieldValue(
          "cost-type/cost-metric",
          metric,
          "is a higher-is-better metric; use one such as routingcost, hopcount or delay-rt");
    }
  }

  public static boolean isHigherBetter(String metric) {
    return HIGHER_IS_BETTER_METRICS.contains(metric.split(":", 2)[0]);
  }

  public boolean isOrdinal() {
    return mode.equals(ORDINAL);
  }
}
