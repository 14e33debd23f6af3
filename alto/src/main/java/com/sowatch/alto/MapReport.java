package com.sowatch.alto;

import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/** Describes maps and their differences as lines of text for an operator. */
public final class MapReport {
  private final int maxDetailCount;
  private final List<String> lines = new ArrayList<>();
  private final List<String> details = new ArrayList<>();
  private long changeCount;

  private MapReport(int maxDetailCount) {
    this.maxDetailCount = maxDetailCount;
  }

  /** Returns the size of {@code maps}, and a note for each default that applies to them. */
  public static List<String> describeMaps(MapPair maps) {
    NetworkMap network = maps.network();
    long pairCount = (long) network.getPidCount() * network.getPidCount();
    long costCount = maps.costs().countDefinedCosts();
    List<String> lines = new ArrayList<>();
    lines.add(
        formatLine(
            "%,d PIDs in %,d ISPs, %,d prefixes, %,d costs (%s %s)",
            network.getPidCount(),
            network.getPids().stream().map(Pid::getIspName).distinct().count(),
            network.getPrefixCount(),
            costCount,
            maps.costType().mode(),
            maps.costType().metric()));
    if (costCount < pairCount) {
      lines.add(
          formatLine(
              "note: undefined costs: %,d. They count as %s, or within one PID as half the lowest"
                  + " cost to it",
              pairCount - costCount, formatCost(new CostDefaults(maps.costs()).getMissingCost())));
    }
    for (Prefix prefix : List.of(Prefix.ALL_IPV4, Prefix.ALL_IPV6)) {
      if (network.getPids().stream().flatMap(Pid::streamPrefixes).noneMatch(prefix::equals)) {
        lines.add("note: no PID has " + prefix + ". An unmapped address is far from every PID");
      }
    }
    return lines;
  }

  /** Returns the counts of changes, each followed by up to {@code maxDetailCount} of them. */
  public static List<String> describeDiff(MapDiff diff, int maxDetailCount) {
    MapReport report = new MapReport(maxDetailCount);
    report.comparePids(diff);
    report.comparePrefixes(diff);
    report.compareCosts(diff);
    CostType oldType = diff.getOldMaps().costType();
    CostType newType = diff.getNewMaps().costType();
    if (!oldType.equals(newType)) {
      report.lines.add(
          formatLine(
              "cost type: %s %s -> %s %s",
              oldType.mode(), oldType.metric(), newType.mode(), newType.metric()));
    }
    return report.lines;
  }

  /** Returns the shortest decimal text that identifies {@code cost}. */
  public static String formatCost(float cost) {
    if (Float.isNaN(cost)) {
      return "undefined";
    }
    return CostMatrix.isSmallInteger(cost) ? Integer.toString((int) cost) : Float.toString(cost);
  }

  private void comparePids(MapDiff diff) {
    for (int group : diff.findRemovedGroups()) {
      addChange(() -> "- " + diff.getOldMaps().network().getPidName(group));
    }
    for (Pid pid : diff.findChangedPids()) {
      if (diff.getOldMaps().network().findPid(pid.name()) < 0) {
        addChange(() -> "+ " + pid.name());
      }
    }
    finishSection("PIDs added or removed");
  }

  private void comparePrefixes(MapDiff diff) {
    List<Pid> oldPids = diff.getOldMaps().network().getPids();
    Map<Prefix, String> oldNames = new HashMap<>();
    Map<Prefix, String> newNames = new HashMap<>();
    for (int group : diff.findRemovedGroups()) {
      indexPrefixes(oldPids.get(group), oldNames);
    }
    for (Pid pid : diff.findChangedPids()) {
      indexPrefixes(pid, newNames);
      int oldGroup = diff.getOldMaps().network().findPid(pid.name());
      if (oldGroup >= 0) {
        indexPrefixes(oldPids.get(oldGroup), oldNames);
      }
    }
    Set<Prefix> prefixes = new TreeSet<>();
    prefixes.addAll(oldNames.keySet());
    prefixes.addAll(newNames.keySet());
    for (Prefix prefix : prefixes) {
      String oldName = oldNames.getOrDefault(prefix, "(none)");
      String newName = newNames.getOrDefault(prefix, "(none)");
      if (!oldName.equals(newName)) {
        addChange(() -> prefix + ": " + oldName + " -> " + newName);
      }
    }
    finishSection("prefixes added, removed or moved");
  }

  private static void indexPrefixes(Pid pid, Map<Prefix, String> namesByPrefix) {
    pid.streamPrefixes().forEach(prefix -> namesByPrefix.put(prefix, pid.name()));
  }

  private void compareCosts(MapDiff diff) {
    NetworkMap network = diff.getNewMaps().network();
    for (int group = 0; group < network.getPidCount(); group++) {
      diff.forEachChangeFrom(
          group,
          (source, destination, oldCost, newCost) ->
              addChange(() ->
                  formatLine(
                      "%s to %s: %s -> %s",
                      network.getPidName(source),
                      network.getPidName(destination),
                      formatCost(oldCost),
                      formatCost(newCost))));
    }
    finishSection("costs changed");
  }

  private void addChange(Supplier<String> detail) {
    if (changeCount++ < maxDetailCount) {
      details.add("  " + detail.get());
    }
  }

  private void finishSection(String title) {
    lines.add(formatLine("%s: %,d", title, changeCount));
    lines.addAll(details);
    if (!details.isEmpty() && changeCount > details.size()) {
      lines.add(formatLine("  and %,d more", changeCount - details.size()));
    }
    details.clear();
    changeCount = 0;
  }

  @FormatMethod
  private static String formatLine(String format, Object... arguments) {
    return String.format(Locale.ROOT, format, arguments);
  }
}
