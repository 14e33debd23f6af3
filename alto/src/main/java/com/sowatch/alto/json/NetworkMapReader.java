package com.sowatch.alto.json;

import com.sowatch.alto.AltoException;
import com.sowatch.alto.NetworkMap;
import com.sowatch.alto.Pid;
import com.sowatch.alto.Prefix;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Applies one document to a network map. A full map is a merge patch to the empty map. */
final class NetworkMapReader extends DocumentReader {
  private static final String DATA_MEMBER = "network-map";

  // Sorted, so that group indexes do not depend on member order or on the patch history.
  private final Map<String, Pid> pidsByName = new TreeMap<>();
  private final NetworkMap base;
  private int prefixCount;

  NetworkMapReader(NetworkMap base, JsonNode meta) {
    super(DATA_MEMBER, meta);
    this.base = base;
    base.getPids().forEach(pid -> replacePid(pid.name(), pid));
  }

  NetworkMap buildMap() {
    if (pidsByName.isEmpty()) {
      throw AltoException.forFieldValue(DATA_MEMBER, "{}", "has no PID");
    }
    return base.withPids(List.copyOf(pidsByName.values()));
  }

  @Override
  void readData(JsonInput input) {
    input.forEachMember(
        DATA_MEMBER,
        name -> {
          replacePid(name, input.isNull() ? null : readPid(input, name));
          // A patch may add before it removes; the exact limits apply to the result.
          NetworkMap.checkSize(
              pidsByName.size() - base.getPidCount(), prefixCount - base.getPrefixCount());
        });
  }

  private void replacePid(String name, @Nullable Pid pid) {
    Pid oldPid = pid == null ? pidsByName.remove(name) : pidsByName.put(name, pid);
    prefixCount += pid == null ? 0 : pid.getPrefixCount();
    prefixCount -= oldPid == null ? 0 : oldPid.getPrefixCount();
  }

  private Pid readPid(JsonInput input, String name) {
    String field = DATA_MEMBER + "/" + name;
    Pid oldPid = pidsByName.getOrDefault(name, Pid.of(name, List.of()));
    Map<String, List<Prefix>> prefixesByType = new HashMap<>();
    input.forEachMember(
        field,
        type -> {
          if (type.equals("ipv4") || type.equals("ipv6")) {
            prefixesByType.put(type, readPrefixes(input, field + "/" + type, type.equals("ipv6")));
          } else {
            input.getParser().skipChildren();
          }
        });
    return new Pid(
        name,
        prefixesByType.getOrDefault("ipv4", oldPid.ipv4Prefixes()),
        prefixesByType.getOrDefault("ipv6", oldPid.ipv6Prefixes()));
  }

  private static List<Prefix> readPrefixes(JsonInput input, String field, boolean isIpv6) {
    List<Prefix> prefixes = new ArrayList<>();
    if (input.isNull()) {
      return prefixes;
    }
    input.forEachElement(
        field,
        () -> {
          String text = input.getParser().getString();
          if (!input.getParser().hasToken(JsonToken.VALUE_STRING) || text.contains(":") != isIpv6) {
            throw AltoException.forFieldValue(
                field, text, "is not an " + (isIpv6 ? "IPv6" : "IPv4") + " prefix");
          }
          prefixes.add(Prefix.parse(field, text.strip()));
          NetworkMap.checkSize(0, prefixes.size());
        });
    return prefixes;
  }

  @Override
  void moveDataToTree(List<String> path, ObjectNode tree) {
    for (String name : path.isEmpty() ? List.copyOf(pidsByName.keySet()) : path.subList(0, 1)) {
      Pid pid = pidsByName.get(name);
      if (pid != null) {
        tree.set(name, MapWriter.convertToJson(pid));
        replacePid(name, null);
      }
    }
    // The publisher's document may have an empty array here, which an operation can append to.
    if (path.size() > 1
        && path.get(1).matches("ipv[46]")
        && tree.path(path.getFirst()) instanceof ObjectNode members) {
      members.putIfAbsent(path.get(1), members.arrayNode());
    } else {
      removeEmptyArrays(path.isEmpty() ? tree : tree.path(path.getFirst()));
    }
  }

  @Override
  boolean isImplicitMember(List<String> path) {
    return path.size() == 2;
  }

  @Override
  void applyOperation(JsonNode operation) {
    if (operation.path("op").asString("").equals("test")
        && getPath(operation, "path").getFirst().equals(DATA_MEMBER)) {
      removeEmptyArrays(operation.path("value"));
    }
    super.applyOperation(operation);
  }

  /** A PID does not record whether an address type was absent or empty, so a test equates both. */
  private static void removeEmptyArrays(JsonNode node) {
    if (node instanceof ObjectNode members) {
      members.removeIf(member -> member.isArray() && member.isEmpty());
      members.forEach(NetworkMapReader::removeEmptyArrays);
    }
  }
}
