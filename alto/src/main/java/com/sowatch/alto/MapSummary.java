package com.sowatch.alto;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The size of a pair of maps, with a note for each default that applies to them. */
public record MapSummary(
    int pidCount,
    long ispCount,
    long prefixCount,
    long costCount,
    CostType costType,
    List<String> notes) {

  public static MapSummary summarizeMaps(MapPair maps) {
    NetworkMap network = maps.network();
    long pairCount = (long) network.getPidCount() * network.getPidCount();
    long costCount = maps.costs().countDefinedCosts();
    List<String> notes = new ArrayList<>();
    if (costCount < pairCount) {
      notes.add(
          String.format(
              Locale.ROOT,
              "undefined costs: %,d. They count as %s, or within one PID as half the lowest cost"
                  + " to it",
              pairCount - costCount,
              CostMatrix.formatCost(new CostDefaults(maps.costs()).getMissingCost())));
    }
    for (Prefix prefix : List.of(Prefix.ALL_IPV4, Prefix.ALL_IPV6)) {
      if (network.getPids().stream().flatMap(Pid::streamPrefixes).noneMatch(prefix::equals)) {
        notes.add("no PID has " + prefix + ". An unmapped address is far from every PID");
      }
    }
    return createSummary(maps, costCount, notes);
  }

  /** Has no notes, because the operator's maps apply where a feed defines nothing. */
  public static MapSummary summarizeFeed(MapPair maps) {
    return createSummary(maps, maps.costs().countDefinedCosts(), List.of());
  }

  private static MapSummary createSummary(MapPair maps, long costCount, List<String> notes) {
    NetworkMap network = maps.network();
    return new MapSummary(
        network.getPidCount(),
        network.getPids().stream().map(Pid::getIspName).distinct().count(),
        network.getPrefixCount(),
        costCount,
        maps.costType(),
        notes);
  }

  public String formatSize() {
    return String.format(
        Locale.ROOT,
        "%,d PIDs in %,d ISPs, %,d prefixes, %,d costs (%s %s)",
        pidCount,
        ispCount,
        prefixCount,
        costCount,
        costType.mode(),
        costType.metric());
  }

  /** Returns the size, followed by the notes. */
  public List<String> formatLines() {
    List<String> lines = new ArrayList<>(List.of(formatSize()));
    notes.forEach(note -> lines.add("note: " + note));
    return lines;
  }
}
