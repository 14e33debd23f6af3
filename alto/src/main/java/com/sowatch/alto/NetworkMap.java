package com.sowatch.alto;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An immutable, validated list of PIDs. The index of a PID in the list is its group. */
public final class NetworkMap {
  /** Costs take 4 bytes a pair, so one version at this limit takes 400 MB. */
  public static final int MAX_PID_COUNT = 10_000;

  public static final int MAX_PREFIX_COUNT = 2_000_000;
  public static final NetworkMap EMPTY = new NetworkMap(List.of());

  private final List<Pid> pids;
  private final Map<String, Integer> groupsByName = new HashMap<>();
  private final int prefixCount;
  private final SortedPrefixes sortedPrefixes;
  private final PrefixTable prefixTable;
  private final Supplier<String> digest = Suppliers.memoize(this::computeDigest);

  public NetworkMap(List<Pid> pids) {
    this(checkPids(pids), List.of(), SortedPrefixes.EMPTY);
  }

  private NetworkMap(List<Pid> pids, List<Pid> basePids, SortedPrefixes basePrefixes) {
    this.pids = List.copyOf(pids);
    this.prefixCount = pids.stream().mapToInt(Pid::getPrefixCount).sum();

    for (Pid pid : pids) {
      if (groupsByName.putIfAbsent(pid.name(), groupsByName.size()) != null) {
        throw AltoException.forFieldValue("network-map", pid.name(), "is defined twice");
      }
    }
    sortedPrefixes =
        basePrefixes.withPids(pids, basePids.stream().mapToInt(this::findEqualPid).toArray());
    prefixTable = new PrefixTable(pids, sortedPrefixes);
  }

  /** Returns the map of {@code newPids}, without sorting the prefixes of unchanged PIDs again. */
  public NetworkMap withPids(List<Pid> newPids) {
    return newPids.equals(pids) ? this : new NetworkMap(checkPids(newPids), pids, sortedPrefixes);
  }

  /**
   * Appends, without prefixes, the PIDs that only {@code oldMap} has. The result may exceed {@link
   * #MAX_PID_COUNT}, so it must not be published.
   */
  public NetworkMap withRemovedPids(NetworkMap oldMap) {
    List<Pid> allPids =
        Stream.concat(
                pids.stream(),
                oldMap.pids.stream()
                    .filter(pid -> findPid(pid.name()) < 0)
                    .map(pid -> Pid.of(pid.name(), List.of())))
            .toList();
    return allPids.size() == pids.size() ? this : new NetworkMap(allPids, pids, sortedPrefixes);
  }

  private static List<Pid> checkPids(List<Pid> pids) {
    checkSize(pids.size(), pids.stream().mapToInt(Pid::getPrefixCount).sum());
    return pids;
  }

  private int findEqualPid(Pid pid) {
    int group = findPid(pid.name());
    return group >= 0 && pids.get(group).equals(pid) ? group : -1;
  }

  /** Refuses counts above the limits. Parsers call it as they read, to refuse early. */
  public static void checkSize(int pidCount, int prefixCount) {
    if (pidCount > MAX_PID_COUNT) {
      throw AltoException.forFieldValue(
          "network-map", pidCount, "PIDs exceed the limit of " + MAX_PID_COUNT);
    }
    if (prefixCount > MAX_PREFIX_COUNT) {
      throw AltoException.forFieldValue(
          "network-map", prefixCount, "prefixes exceed the limit of " + MAX_PREFIX_COUNT);
    }
  }

  public List<Pid> getPids() {
    return pids;
  }

  public int getPidCount() {
    return pids.size();
  }

  public int getPrefixCount() {
    return prefixCount;
  }

  public String getPidName(int group) {
    return pids.get(group).name();
  }

  /** Returns the group of the PID {@code name}, or -1. */
  public int findPid(String name) {
    return groupsByName.getOrDefault(name, -1);
  }

  /** Returns the group by longest-prefix match, or {@link #getPidCount} for an unmapped address. */
  public int findGroup(long addressHigh, long addressLow) {
    return prefixTable.findGroup(addressHigh, addressLow);
  }

  List<PrefixTable.Range> listRanges(Address first, Address last) {
    return prefixTable.listRanges(first, last);
  }

  /** Returns, for each group of this map, the group of the same name in {@code other}, or -1. */
  public int[] findGroupsIn(NetworkMap other) {
    return pids.stream().mapToInt(pid -> other.findPid(pid.name())).toArray();
  }

  /** Returns how many of this map's prefixes no PID of {@code other} has. */
  public long countPrefixesAbsentFrom(NetworkMap other) {
    Set<Prefix> retained =
        other.pids.stream()
            .filter(pid -> findEqualPid(pid) < 0)
            .flatMap(Pid::streamPrefixes)
            .collect(Collectors.toSet());
    return pids.stream()
        .filter(pid -> other.findEqualPid(pid) < 0)
        .flatMap(Pid::streamPrefixes)
        .filter(prefix -> !retained.contains(prefix))
        .count();
  }

  /** Returns 40 hexadecimal digits that differ whenever the content does. */
  public String getDigest() {
    return digest.get();
  }

  boolean hasSameGroups(NetworkMap other) {
    return pids.size() == other.pids.size() && prefixTable.hasSameRanges(other.prefixTable);
  }

  private String computeDigest() {
    Hasher hasher = Hashing.sha256().newHasher();
    for (Pid pid : pids) {
      hasher.putInt(pid.name().length()).putUnencodedChars(pid.name());
      hasher.putInt(pid.ipv4Prefixes().size()).putInt(pid.ipv6Prefixes().size());
      pid.streamPrefixes()
          .forEach(prefix ->
              hasher.putLong(prefix.high()).putLong(prefix.low()).putInt(prefix.length()));
    }
    return hasher.hash().toString().substring(0, 40);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof NetworkMap map && pids.equals(map.pids);
  }

  @Override
  public int hashCode() {
    return pids.hashCode();
  }
}
