package com.sowatch.alto;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;

/**
 * The prefixes of a network map in address order, with a default prefix of each address type for
 * the unmapped group. A later version merges its changes into them, instead of sorting all.
 */
final class SortedPrefixes {
  record Entry(Prefix prefix, boolean isIpv6, int group) {}

  static final SortedPrefixes EMPTY = new SortedPrefixes(0);

  /**
   * A default prefix of the map precedes and overrides the unmapped group's. An IPv4 prefix
   * likewise overrides the same addresses given as IPv4-mapped IPv6.
   */
  private static final Comparator<Entry> ENTRY_ORDER =
      Comparator.comparing(Entry::prefix)
          .thenComparing(Entry::isIpv6)
          .thenComparingInt(Entry::group);

  private final Prefix[] prefixes;
  private final char[] groups;
  private final BitSet ipv6Indexes = new BitSet();
  private int count;

  private SortedPrefixes(int capacity) {
    prefixes = new Prefix[capacity];
    groups = new char[capacity];
  }

  /**
   * Returns the prefixes of {@code pids}.
   *
   * @param newGroups for each PID of this version, its index in {@code pids} if it is unchanged,
   *     else -1
   */
  SortedPrefixes withPids(List<Pid> pids, int[] newGroups) {
    var result = new SortedPrefixes(2 + pids.stream().mapToInt(Pid::getPrefixCount).sum());
    Queue<Entry> changedEntries = new ArrayDeque<>(sortChangedEntries(pids, newGroups));
    for (int index = 0; index < count; index++) {
      int group = groups[index] < newGroups.length ? newGroups[groups[index]] : -1;
      if (group >= 0) {
        var entry = new Entry(prefixes[index], ipv6Indexes.get(index), group);
        while (!changedEntries.isEmpty()
            && ENTRY_ORDER.compare(changedEntries.element(), entry) < 0) {
          result.appendEntry(changedEntries.remove());
        }
        result.appendEntry(entry);
      }
    }
    changedEntries.forEach(result::appendEntry);
    return result;
  }

  private void appendEntry(Entry entry) {
    prefixes[count] = entry.prefix();
    groups[count] = (char) entry.group();
    ipv6Indexes.set(count++, entry.isIpv6());
  }

  int getCount() {
    return count;
  }

  Entry getEntry(int index) {
    return new Entry(prefixes[index], ipv6Indexes.get(index), groups[index]);
  }

  private static List<Entry> sortChangedEntries(List<Pid> pids, int[] newGroups) {
    BitSet retainedGroups = new BitSet();
    IntStream.of(newGroups).filter(group -> group >= 0).forEach(retainedGroups::set);
    List<Entry> entries = new ArrayList<>();
    for (int group = 0; group < pids.size(); group++) {
      if (!retainedGroups.get(group)) {
        for (Prefix prefix : pids.get(group).ipv4Prefixes()) {
          entries.add(new Entry(prefix, false, group));
        }
        for (Prefix prefix : pids.get(group).ipv6Prefixes()) {
          entries.add(new Entry(prefix, true, group));
        }
      }
    }
    entries.add(new Entry(Prefix.ALL_IPV4, true, pids.size()));
    entries.add(new Entry(Prefix.ALL_IPV6, true, pids.size()));
    entries.sort(ENTRY_ORDER);
    return entries;
  }
}
