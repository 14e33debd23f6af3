package com.sowatch.alto;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A bounded report of a {@link MapDiff}, for an operator. A null value is absent from its map. */
public record MapChanges(
    Section<PidChange> pids,
    Section<PrefixChange> prefixes,
    Section<CostChange> costs,
    CostType oldCostType,
    CostType newCostType) {

  /** The number of changes of one kind, and the first of them. */
  public record Section<T>(long count, List<T> changes) {
    private void appendLines(String title, Function<T, String> formatter, List<String> lines) {
      lines.add(String.format(Locale.ROOT, "%s: %,d", title, count));
      changes.forEach(change -> lines.add("  " + formatter.apply(change)));
      if (!changes.isEmpty() && count > changes.size()) {
        lines.add(String.format(Locale.ROOT, "  and %,d more", count - changes.size()));
      }
    }
  }

  /** A PID that was added or removed. */
  public record PidChange(String name, boolean isAdded) {
    private String formatLine() {
      return (isAdded ? "+ " : "- ") + name;
    }
  }

  /** A prefix that was added, removed or moved. */
  public record PrefixChange(String prefix, @Nullable String oldPid, @Nullable String newPid) {
    private String formatLine() {
      return "%s: %s -> %s"
          .formatted(
              prefix,
              Objects.requireNonNullElse(oldPid, "(none)"),
              Objects.requireNonNullElse(newPid, "(none)"));
    }
  }

  /** A cost that was added, removed or changed. */
  public record CostChange(
      String source, String destination, @Nullable Float oldCost, @Nullable Float newCost) {
    private String formatLine() {
      return "%s to %s: %s -> %s"
          .formatted(source, destination, formatCost(oldCost), formatCost(newCost));
    }

    private static String formatCost(@Nullable Float cost) {
      return CostMatrix.formatCost(Objects.requireNonNullElse(cost, CostMatrix.UNDEFINED));
    }
  }

  private record TypedPrefix(Prefix prefix, boolean isIpv6) {
    String formatText() {
      return isIpv6 ? prefix.formatAsIpv6() : prefix.toString();
    }
  }

  /** Counts all changes, and lists up to {@code maxListedCount} of each kind. */
  public static MapChanges listChanges(MapDiff diff, int maxListedCount) {
    return new MapChanges(
        comparePids(diff, new SectionBuilder<>(maxListedCount)),
        comparePrefixes(diff, new SectionBuilder<>(maxListedCount)),
        compareCosts(diff, new SectionBuilder<>(maxListedCount)),
        diff.getOldMaps().costType(),
        diff.getNewMaps().costType());
  }

  public List<String> formatLines() {
    List<String> lines = new ArrayList<>();
    pids.appendLines("PIDs added or removed", PidChange::formatLine, lines);
    prefixes.appendLines("prefixes added, removed or moved", PrefixChange::formatLine, lines);
    costs.appendLines("costs changed", CostChange::formatLine, lines);
    if (!oldCostType.equals(newCostType)) {
      lines.add(
          "cost type: %s %s -> %s %s"
              .formatted(
                  oldCostType.mode(),
                  oldCostType.metric(),
                  newCostType.mode(),
                  newCostType.metric()));
    }
    return lines;
  }

  private static Section<PidChange> comparePids(MapDiff diff, SectionBuilder<PidChange> section) {
    NetworkMap oldNetwork = diff.getOldMaps().network();
    for (int group : diff.findRemovedGroups()) {
      section.addChange(() -> new PidChange(oldNetwork.getPidName(group), false));
    }
    for (Pid pid : diff.findChangedPids()) {
      if (oldNetwork.findPid(pid.name()) < 0) {
        section.addChange(() -> new PidChange(pid.name(), true));
      }
    }
    return section.build();
  }

  private static Section<PrefixChange> comparePrefixes(
      MapDiff diff, SectionBuilder<PrefixChange> section) {
    List<Pid> oldPids = diff.getOldMaps().network().getPids();
    Map<TypedPrefix, String> oldNames = new HashMap<>();
    Map<TypedPrefix, String> newNames = new HashMap<>();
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
    Set<TypedPrefix> prefixes =
        new TreeSet<>(Comparator.comparing(TypedPrefix::prefix).thenComparing(TypedPrefix::isIpv6));
    prefixes.addAll(oldNames.keySet());
    prefixes.addAll(newNames.keySet());
    for (TypedPrefix prefix : prefixes) {
      String oldName = oldNames.get(prefix);
      String newName = newNames.get(prefix);
      if (!Objects.equals(oldName, newName)) {
        section.addChange(() -> new PrefixChange(prefix.formatText(), oldName, newName));
      }
    }
    return section.build();
  }

  private static void indexPrefixes(Pid pid, Map<TypedPrefix, String> namesByPrefix) {
    pid.ipv4Prefixes()
        .forEach(prefix -> namesByPrefix.put(new TypedPrefix(prefix, false), pid.name()));
    pid.ipv6Prefixes()
        .forEach(prefix -> namesByPrefix.put(new TypedPrefix(prefix, true), pid.name()));
  }

  private static Section<CostChange> compareCosts(
      MapDiff diff, SectionBuilder<CostChange> section) {
    NetworkMap network = diff.getNewMaps().network();
    for (int group = 0; group < network.getPidCount(); group++) {
      diff.forEachChangeFrom(
          group,
          (source, destination, oldCost, newCost) ->
              section.addChange(() ->
                  new CostChange(
                      network.getPidName(source),
                      network.getPidName(destination),
                      Float.isNaN(oldCost) ? null : oldCost,
                      Float.isNaN(newCost) ? null : newCost)));
    }
    return section.build();
  }

  private static final class SectionBuilder<T> {
    private final int maxListedCount;
    private final List<T> changes = new ArrayList<>();
    private long count;

    SectionBuilder(int maxListedCount) {
      this.maxListedCount = maxListedCount;
    }

    void addChange(Supplier<T> change) {
      if (count++ < maxListedCount) {
        changes.add(change.get());
      }
    }

    Section<T> build() {
      return new Section<>(count, changes);
    }
  }
}
