package com.sowatch.alto.csv;

import com.google.common.base.Splitter;
import com.sowatch.alto.AltoException;
import com.sowatch.alto.CostMatrix;
import com.sowatch.alto.NetworkMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Costs between scopes. A scope is "*", an ISP, ISP:METRO, ISP:METRO:GROUP, or a unique metro or
 * group name. The more specific of two rules wins, whatever their order, and a rule also applies in
 * reverse unless an equally specific one states that direction.
 */
final class CostRules {
  private record Scope(String name, int depth, List<Integer> groups) {}

  private final NetworkMap network;
  private final Map<String, Scope> scopesByName = new HashMap<>();
  private final Map<String, Set<String>> fullNamesByShortName = new HashMap<>();
  private final Map<String, Scope> scopesByText = new HashMap<>();
  private final CostMatrix.Editor costs;
  private final byte[][] precedences;

  /** Pairs on which two rules of one precedence disagree. A higher precedence resolves them. */
  private final boolean[][] conflicts;

  CostRules(NetworkMap network) {
    this.network = network;
    int size = network.getPidCount();
    costs = CostMatrix.createUndefined(size).createEditor();
    precedences = new byte[size][size];
    conflicts = new boolean[size][size];
    for (int group = 0; group < size; group++) {
      List<String> parts =
          Splitter.on(':').splitToList(network.getPidName(group).toLowerCase(Locale.ROOT));
      addToScope("*", 0, group);
      for (int depth = 1; depth <= parts.size(); depth++) {
        String name = String.join(":", parts.subList(0, depth));
        addToScope(name, depth, group);
        fullNamesByShortName
            .computeIfAbsent(parts.get(depth - 1), _ -> new LinkedHashSet<>())
            .add(name);
      }
    }
  }

  private void addToScope(String name, int depth, int group) {
    scopesByName
        .computeIfAbsent(name, _ -> new Scope(name, depth, new ArrayList<>()))
        .groups()
        .add(group);
  }

  void addRule(String sourceText, String destinationText, float cost) {
    Scope source = scopesByText.computeIfAbsent(sourceText, text -> findScope("source", text));
    Scope destination =
        scopesByText.computeIfAbsent(destinationText, text -> findScope("destination", text));
    int precedence = 2 * (source.depth() + destination.depth()) + 2;
    applyRule(source, destination, cost, precedence);
    applyRule(destination, source, cost, precedence - 1);
  }

  private Scope findScope(String field, String text) {
    String name =
        text.equals("*")
            ? text
            : Splitter.on(':')
                .splitToStream(text)
                .map(part -> PrefixImporter.normalizeName(part).toLowerCase(Locale.ROOT))
                .collect(Collectors.joining(":"));
    List<Scope> scopes =
        fullNamesByShortName.getOrDefault(name, Set.of(name)).stream()
            .filter(scopesByName::containsKey)
            .map(scopesByName::get)
            .toList();
    if (scopes.isEmpty()) {
      throw AltoException.forFieldValue(
          field, text, "is not an ISP, metro or group of the prefix table");
    }
    for (Scope other : scopes) {
      if (!other.groups().equals(scopes.getFirst().groups())) {
        throw AltoException.forFieldValue(
            field, text, "may mean " + scopes.getFirst().name() + " or " + other.name());
      }
    }
    return scopes.getLast();
  }

  private void applyRule(Scope sourceScope, Scope destinationScope, float cost, int precedence) {
    for (int destination : destinationScope.groups()) {
      for (int source : sourceScope.groups()) {
        if (precedence > precedences[destination][source]) {
          precedences[destination][source] = (byte) precedence;
          conflicts[destination][source] = false;
          costs.setCost(source, destination, cost);
        } else if (precedence == precedences[destination][source]) {
          conflicts[destination][source] |= cost != costs.getCost(source, destination);
        }
      }
    }
  }

  CostMatrix buildCosts() {
    for (int destination = 0; destination < conflicts.length; destination++) {
      for (int source = 0; source < conflicts.length; source++) {
        if (conflicts[destination][source]) {
          throw AltoException.forFieldValue(
              "cost",
              CostMatrix.formatCost(costs.getCost(source, destination)),
              "from %s to %s conflicts with another row that is equally specific"
                  .formatted(network.getPidName(source), network.getPidName(destination)));
        }
      }
    }
    return costs.build();
  }
}
