package com.sowatch.alto.csv;

import com.sowatch.alto.Pid;
import com.sowatch.alto.Prefix;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Merges the smallest groups, because costs grow with the square of the PID count. An ISP that
 * keeps a group gets {@code ISP:@other} for the rest, and all other ISPs share {@code @other}.
 * Dropping them instead would put a nested prefix into the ISP of the enclosing one.
 */
final class GroupFolder {
  static final String FOLDED_NAME = "@other";

  private record SizedPid(Pid pid, double ipv4AddressCount, double ipv6AddressCount) {}

  private GroupFolder() {}

  /** Returns at most {@code maxPidCount} PIDs with the prefixes of {@code pids}, by name. */
  static List<Pid> foldGroups(List<Pid> pids, int maxPidCount) {
    if (pids.size() <= maxPidCount) {
      return pids;
    }
    Map<String, Double> ipv4Counts = countAddresses(pids, Pid::ipv4Prefixes);
    Map<String, Double> ipv6Counts = countAddresses(pids, Pid::ipv6Prefixes);
    List<Pid> largestFirst =
        pids.stream()
            .map(pid ->
                new SizedPid(
                    pid,
                    ipv4Counts.getOrDefault(pid.name(), 0.0),
                    ipv6Counts.getOrDefault(pid.name(), 0.0)))
            .sorted(
                Comparator.comparingDouble(SizedPid::ipv4AddressCount)
                    .thenComparingDouble(SizedPid::ipv6AddressCount)
                    .reversed())
            .map(SizedPid::pid)
            .toList();
    List<Pid> kept = largestFirst.subList(0, countKeptGroups(largestFirst, maxPidCount));
    Set<String> keptIsps = kept.stream().map(Pid::getIspName).collect(Collectors.toSet());
    Map<String, PrefixGroup> foldedByName = new HashMap<>();
    for (Pid pid : largestFirst.subList(kept.size(), largestFirst.size())) {
      String ispName = pid.getIspName();
      PrefixGroup folded =
          foldedByName.computeIfAbsent(
              keptIsps.contains(ispName) ? ispName + ":" + FOLDED_NAME : FOLDED_NAME,
              PrefixGroup::new);
      folded.ipv4Prefixes.addAll(pid.ipv4Prefixes());
      folded.ipv6Prefixes.addAll(pid.ipv6Prefixes());
    }
    return Stream.concat(kept.stream(), foldedByName.values().stream().map(PrefixGroup::createPid))
        .sorted(Comparator.comparing(Pid::name))
        .toList();
  }

  /** Returns how many of the first groups fit beside the PIDs that the others are folded into. */
  private static int countKeptGroups(List<Pid> largestFirst, int maxPidCount) {
    Map<String, Long> remainingByIsp =
        largestFirst.stream()
            .collect(Collectors.groupingBy(Pid::getIspName, Collectors.counting()));
    Set<String> keptIsps = new HashSet<>();
    Set<String> partlyFoldedIsps = new HashSet<>();
    for (int index = 0; ; index++) {
      String ispName = largestFirst.get(index).getIspName();
      keptIsps.add(ispName);
      if (remainingByIsp.merge(ispName, -1L, Long::sum) > 0) {
        partlyFoldedIsps.add(ispName);
      } else {
        partlyFoldedIsps.remove(ispName);
      }
      int sharedPidCount = keptIsps.size() < remainingByIsp.size() ? 1 : 0;
      if (index + 1 + partlyFoldedIsps.size() + sharedPidCount > maxPidCount) {
        return index;
      }
    }
  }

  /** Counts each address once, for the PID with the longest matching prefix. */
  private static Map<String, Double> countAddresses(
      List<Pid> pids, Function<Pid, List<Prefix>> prefixes) {
    Map<Prefix, String> namesByPrefix = new TreeMap<>();
    pids.forEach(
        pid -> prefixes.apply(pid).forEach(prefix -> namesByPrefix.put(prefix, pid.name())));
    Map<String, Double> countsByName = new HashMap<>();
    Deque<Map.Entry<Prefix, String>> enclosingEntries = new ArrayDeque<>();
    for (Map.Entry<Prefix, String> entry : namesByPrefix.entrySet()) {
      while (!enclosingEntries.isEmpty()
          && !enclosingEntries.getFirst().getKey().containsPrefix(entry.getKey())) {
        enclosingEntries.removeFirst();
      }
      double addressCount = entry.getKey().countAddresses();
      countsByName.merge(entry.getValue(), addressCount, Double::sum);
      if (!enclosingEntries.isEmpty()) {
        countsByName.merge(enclosingEntries.getFirst().getValue(), -addressCount, Double::sum);
      }
      enclosingEntries.addFirst(entry);
    }
    return countsByName;
  }
}
