package com.sowatch.tracker.map;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.sowatch.alto.NetworkMap;
import com.sowatch.alto.Pid;
import com.sowatch.alto.Topology;
import com.sowatch.core.ShardPolicy;
import com.sowatch.protocol.io.Json;
import com.sowatch.tracker.control.ControlPlane;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Keeps the policy's ISPs and PIDs in force when a map version renames them. */
public final class PolicyNames {
  private PolicyNames() {}

  /**
   * Returns a warning for the ISPs, and one for the PIDs, that the policy has and the map lacks.
   */
  public static List<String> describeMissingNames(ShardPolicy policy, Topology map) {
    return Stream.concat(
            describeMissing(policy.serverOnlyIsps(), map, map::getIspName, "peers on --isp ISP"),
            describeMissing(
                policy.drainedGroupNames(), map, map::getGroupName, "drain-cluster PID --undo"))
        .toList();
  }

  private static Stream<String> describeMissing(
      Set<String> names, Topology map, IntFunction<String> nameOfGroup, String command) {
    Set<String> mapNames =
        IntStream.range(0, map.getGroupCount()).mapToObj(nameOfGroup).collect(Collectors.toSet());
    List<String> missingNames = Sets.difference(names, mapNames).stream().sorted().toList();
    return missingNames.isEmpty()
        ? Stream.empty()
        : Stream.of(
            "the policy names %s, which map version %d lacks. Check that `sowatch policy show` has the new names of those addresses, then run `sowatch policy %s`"
                .formatted(missingNames, map.getVersion(), command));
  }

  /** Runs in the transaction that commits {@code next}, so no tracker has the map without it. */
  static void updatePolicy(MapCluster.Table table, NetworkMap previous, NetworkMap next) {
    String text = table.getValue(ControlPlane.POLICY_KEY);
    if (text != null) {
      ShardPolicy policy = Json.MAPPER.readValue(text, ShardPolicy.class);
      ShardPolicy changed = addNewNames(policy, previous, next);
      if (!changed.equals(policy)) {
        table.putValue(ControlPlane.POLICY_KEY, Json.toText(changed));
      }
    }
  }

  /**
   * A new ISP inherits the setting with any address of a removed one. A new PID does only if all
   * its addresses were drained or unmapped, since a merge must not drain other servers. The old
   * names stay for a revert.
   */
  static ShardPolicy addNewNames(ShardPolicy policy, NetworkMap previous, NetworkMap next) {
    return new ShardPolicy(
        policy.serverPrice(),
        policy.excludedSourceIds(),
        policy.withdrawnTitleIds(),
        addSuccessors(policy.serverOnlyIsps(), previous, next, Pid::getIspName, (_, _) -> true),
        addSuccessors(policy.drainedGroupNames(), previous, next, Pid::name, Set::containsAll),
        policy.traversal(),
        policy.copyBudgetPercent(),
        policy.peers());
  }

  /** {@code acceptsOwners} gets {@code names}, and the earlier owners of a new name's addresses. */
  private static Set<String> addSuccessors(
      Set<String> names,
      NetworkMap previous,
      NetworkMap next,
      Function<Pid, String> nameOfPid,
      BiPredicate<Set<String>, Set<String>> acceptsOwners) {
    if (names.isEmpty()) {
      return names;
    }
    List<String> previousNames = previous.getPids().stream().map(nameOfPid).toList();
    List<String> nextNames = next.getPids().stream().map(nameOfPid).toList();
    Set<String> previousSet = Set.copyOf(previousNames);
    Set<String> removedNames =
        Sets.difference(Sets.intersection(names, previousSet), Set.copyOf(nextNames))
            .immutableCopy();
    if (removedNames.isEmpty()) {
      return names;
    }
    SetMultimap<String, String> ownersByNewName = HashMultimap.create();
    Stream.concat(previous.getPids().stream(), next.getPids().stream())
        .flatMap(Pid::streamPrefixes)
        .flatMap(prefix -> Stream.of(prefix.getFirstAddress(), prefix.getLastAddress()))
        .forEach(address -> {
          int oldGroup = previous.findGroup(address.high(), address.low());
          int newGroup = next.findGroup(address.high(), address.low());
          if (oldGroup < previousNames.size()
              && newGroup < nextNames.size()
              && !previousSet.contains(nextNames.get(newGroup))) {
            ownersByNewName.put(nextNames.get(newGroup), previousNames.get(oldGroup));
          }
        });
    Set<String> result = new HashSet<>(names);
    for (String newName : ownersByNewName.keySet()) {
      Set<String> owners = ownersByNewName.get(newName);
      if (!Collections.disjoint(owners, removedNames) && acceptsOwners.test(names, owners)) {
        result.add(newName);
      }
    }
    return result;
  }
}
