package com.sowatch.alto.json;

import com.sowatch.alto.AltoException;
import com.sowatch.alto.CostMatrix;
import com.sowatch.alto.NetworkMap;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.io.SerializedString;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Applies one document to a cost map. A full map is a merge patch to undefined costs. */
final class CostMapReader extends DocumentReader {
  private static final String DATA_MEMBER = "cost-map";
  private static final int MAX_LOADED_COST_COUNT = 1_000_000;
  private static final int MAX_NUMBER_LENGTH = 100;

  private final NetworkMap network;
  private final CostEditor costs;

  private final Consumer<JsonNode> checkMeta;
  private final RowBuffer rowBuffer;
  private final SerializedString[] encodedNames;

  /** The group that last followed each group in a row; the last element is for the row's start. */
  private final int[] nextGroups;

  private boolean hasRowOperation;

  /**
   * Creates a reader that changes {@code costs} and {@code meta}.
   *
   * @param checkMeta receives "meta" as stated by the document, before the costs if it comes first
   */
  CostMapReader(CostEditor costs, JsonNode meta, Consumer<JsonNode> checkMeta) {

    super(DATA_MEMBER, meta);
    network = costs.getPids();
    this.costs = costs;

    this.checkMeta = checkMeta;
    rowBuffer = new RowBuffer(costs, network.getPidCount());
    encodedNames =
        network.getPids().stream()
            .map(pid -> new SerializedString(pid.name()))
            .toArray(SerializedString[]::new);
    nextGroups = new int[network.getPidCount() + 1];
  }

  @Override
  void readData(JsonInput input) {
    input.forEachMember(
        DATA_MEMBER,
        sourceName -> {
          int source = network.findPid(sourceName);
          if (input.isNull()) {
            clearRow(source);
          } else if (source < 0) {
            input.forEachMember(
                DATA_MEMBER + "/" + sourceName, name -> skipCost(input, sourceName, name));
          } else {
            readRow(input, source, sourceName);
          }
        });
    rowBuffer.flushRows();
  }

  /** Rows usually list their PIDs in one order, so matching the expected name avoids a lookup. */
  private void readRow(JsonInput input, int source, String sourceName) {
    JsonParser parser = input.getParser();
    if (!parser.hasToken(JsonToken.START_OBJECT)) {
      throw AltoException.forFieldType(DATA_MEMBER + "/" + sourceName, "a JSON object");
    }
    rowBuffer.startRow(source);
    int previous = network.getPidCount();
    while (true) {
      int destination = nextGroups[previous];
      boolean isExpected = parser.nextName(encodedNames[destination]);
      if (parser.hasToken(JsonToken.END_OBJECT)) {
        return;
      }
      String name = parser.currentName();
      destination = isExpected ? destination : network.findPid(name);
      parser.nextToken();
      if (destination < 0) {
        skipCost(input, sourceName, name);
      } else if (rowBuffer.setCost(destination, readCost(parser, sourceName, name))) {
        nextGroups[previous] = destination;
        previous = destination;
      } else {
        throw JsonInput.createDuplicateError(DATA_MEMBER + "/" + sourceName, name);
      }
    }
  }

  /** Reads the cost of a pair with an unknown PID, which is an error unless it is null. */
  private void skipCost(JsonInput input, String sourceName, String destinationName) {
    if (!Float.isNaN(readCost(input.getParser(), sourceName, destinationName))) {
      checkPids(sourceName, destinationName);
    }
  }

  private void clearRow(int source) {
    for (int destination = 0; source >= 0 && destination < network.getPidCount(); destination++) {
      costs.setCost(source, destination, CostMatrix.UNDEFINED);
    }
  }

  private void checkPids(String sourceName, String destinationName) {
    for (String name : List.of(sourceName, destinationName)) {
      if (network.findPid(name) < 0) {
        throw createUnknownPidError(sourceName, destinationName, name);
      }
    }
  }

  static AltoException createUnknownPidError(
      String sourceName, String destinationName, String name) {
    return AltoException.forFieldValue(
        getField(sourceName, destinationName), name, "is not a PID of the network map");
  }

  /** An operation on rows also carries costs that the document does not state. */
  void checkRemovedPids() {
    if (!hasRowOperation) {
      costs.checkRemovedPids();
    }
  }

  private static String getField(String sourceName, String destinationName) {
    return DATA_MEMBER + "/" + sourceName + "/" + destinationName;
  }

  private static float readCost(JsonParser parser, String sourceName, String destinationName) {
    JsonToken token = parser.currentToken();
    if (token == JsonToken.VALUE_NULL) {
      return CostMatrix.UNDEFINED;
    }
    if (!token.isNumeric() && token != JsonToken.VALUE_STRING) {
      throw AltoException.forFieldType(getField(sourceName, destinationName), "a number");
    }
    float cost = token.isNumeric() ? parser.getFloatValue() : parseNumber(parser.getString());
    if (!CostMatrix.isValidCost(cost)) {
      throw AltoException.forFieldValue(
          getField(sourceName, destinationName),
          parser.getString(),
          cost < 0 ? "is a negative cost" : "is not a number from 0 to " + CostMatrix.MAX_COST);
    }
    return cost;
  }

  private static float parseNumber(String text) {
    try {
      return text.length() > MAX_NUMBER_LENGTH
          ? Float.NaN
          : new BigDecimal(text.strip()).floatValue();
    } catch (NumberFormatException e) {
      return Float.NaN;
    }
  }

  @Override
  void checkStatedMeta(JsonNode statedMeta) {
    checkMeta.accept(statedMeta);
  }

  @Override
  void applyOperation(JsonNode operation) {
    List<String> path = getPath(operation, "path");
    String name = JsonFields.getString(operation, "op");
    boolean hasSource = name.equals("move") || name.equals("copy");
    List<String> from = hasSource ? getPath(operation, "from") : path;
    if (!isCostPath(path) || !isCostPath(from)) {
      super.applyOperation(operation);
      flushDataTree();
    } else if (hasSource) {
      checkPids(from.get(1), from.get(2));
      checkPids(path.get(1), path.get(2));
      int source = network.findPid(from.get(1));
      int destination = network.findPid(from.get(2));
      float cost = costs.getCost(source, destination);
      if (Float.isNaN(cost)) {
        throw createFailure(operation, "the map has no such cost to " + name);
      }
      costs.setCost(source, destination, name.equals("move") ? CostMatrix.UNDEFINED : cost);
      costs.setCost(network.findPid(path.get(1)), network.findPid(path.get(2)), cost);
    } else {
      applyCostOperation(operation, path.get(1), path.get(2));
    }
  }

  private static boolean isCostPath(List<String> path) {
    return path.size() == 3 && path.getFirst().equals(DATA_MEMBER);
  }

  private void applyCostOperation(JsonNode operation, String sourceName, String destinationName) {
    String name = JsonFields.getString(operation, "op");
    float cost =
        switch (name) {
          case "remove" -> CostMatrix.UNDEFINED;
          case "add", "replace", "test" ->
              readCost(
                  JsonInput.fromTree(JsonFields.getMember(operation, "value")).getParser(),
                  sourceName,
                  destinationName);

          default -> throw AltoException.forFieldValue("op", name, "is not a JSON patch operation");
        };
    checkPids(sourceName, destinationName);
    int source = network.findPid(sourceName);
    int destination = network.findPid(destinationName);

    float oldCost = costs.getCost(source, destination);
    if (Float.isNaN(oldCost) && !name.equals("add")) {
      throw createFailure(operation, "the map has no such cost to " + name);
    }
    if (name.equals("test") && oldCost != cost) {
      throw createFailure(operation, "the tested cost is " + oldCost);
    }
    costs.setCost(source, destination, cost);
  }

  @Override
  void moveDataToTree(List<String> path, ObjectNode rows) {
    hasRowOperation = true;
    int size = network.getPidCount();
    if (path.isEmpty()) {
      if (size * size > MAX_LOADED_COST_COUNT) {
        throw AltoException.forFieldValue(
            "path", "/" + DATA_MEMBER, "is too large for one operation; send a full map");
      }
      IntStream.range(0, size).forEach(source -> moveRowToTree(source, rows));
    } else if (network.findPid(path.getFirst()) >= 0) {
      moveRowToTree(network.findPid(path.getFirst()), rows);
    }
  }

  @Override
  boolean isImplicitMember(List<String> path) {
    return path.size() == 1;
  }

  private void moveRowToTree(int source, ObjectNode rows) {
    ObjectNode row = rows.withObjectProperty(network.getPidName(source));
    for (int destination = 0; destination < network.getPidCount(); destination++) {
      float cost = costs.getCost(source, destination);
      if (!Float.isNaN(cost)) {
        row.set(
            network.getPidName(destination),
            JsonInput.MAPPER.readTree(CostMatrix.formatCost(cost)));
      }
    }
    clearRow(source);
  }
}
