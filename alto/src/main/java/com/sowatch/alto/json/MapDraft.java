package com.sowatch.alto.json;

import com.sowatch.alto.AltoException;
import com.sowatch.alto.CostType;
import com.sowatch.alto.MapPair;
import com.sowatch.alto.NetworkMap;
import com.sowatch.alto.SourceMaps;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Applies full maps and patches to a copy of a source's maps. Apply a network map before the costs
 * that depend on it. A patch is a JSON patch if it is an array, else a merge patch. Invalid input
 * throws {@link AltoException}; discard the draft after any exception. Not thread-safe.
 */
public final class MapDraft {
  private static final String DEPENDENCY_MEMBER = "dependent-vtags";

  private NetworkMap network;
  private JsonNode networkMeta;

  /** The costs with the network map that was current when they last changed. */
  private MapPair costMaps;

  private JsonNode costMeta;

  public MapDraft(SourceMaps base) {
    network = base.maps().network();
    networkMeta = JsonFields.parseMeta(base.networkMeta());
    costMaps = base.maps();
    costMeta = JsonFields.parseMeta(base.costMeta());
  }

  /** Reads a full network map or, if {@code isPatch}, a patch to the current one. */
  public void readNetworkMap(InputStream stream, boolean isPatch) throws IOException {
    checkPatchBase(isPatch, network);
    NetworkMapReader reader =
        isPatch
            ? new NetworkMapReader(network, networkMeta)
            : new NetworkMapReader(NetworkMap.EMPTY, JsonFields.createObject());
    reader.readDocument(stream, isPatch);
    network = reader.buildMap();
    networkMeta = reader.getMeta();
    VersionTag.fromJson("meta/vtag", networkMeta.path("vtag"));
  }

  /** Reads a full cost map or, if {@code isPatch}, a patch to the current one. */
  public void readCostMap(InputStream stream, boolean isPatch) throws IOException {
    checkPatchBase(isPatch, costMaps.network());
    if (network.getPidCount() == 0) {
      throw AltoException.forSyntax("a cost map needs a network map, and there is none yet");
    }
    var costs = new CostEditor(network, isPatch ? costMaps : MapPair.EMPTY);
    CostMapReader reader =
        new CostMapReader(
            costs,
            isPatch ? costMeta : JsonFields.createObject(),
            meta -> checkStatedMeta(meta, isPatch));
    reader.readDocument(stream, isPatch);
    reader.checkRemovedPids();
    costMeta = reader.getMeta();
    CostType costType = JsonFields.getCostType(costMeta, "meta/cost-type");
    costMaps = new MapPair(network, costType, costs.buildCosts());
  }

  private static void checkPatchBase(boolean isPatch, NetworkMap base) {
    if (isPatch && base.getPidCount() == 0) {
      throw AltoException.forSyntax("there is no map to patch; supply full maps first");
    }
  }

  private void checkStatedMeta(JsonNode meta, boolean isPatch) {
    if (!isPatch && meta.has("cost-type")) {
      JsonFields.getCostType(meta, "meta/cost-type");
    }
    List<VersionTag> dependencies = readDependencies(meta);
    if (!isSatisfied(dependencies)) {
      VersionTag networkTag = VersionTag.fromJson("meta/vtag", networkMeta.path("vtag"));
      throw AltoException.forFieldValue(
          "meta/" + DEPENDENCY_MEMBER,
          dependencies.getFirst(),
          networkTag == null
              ? "cannot match the network map, which has no meta/vtag"
              : "does not match the network map's vtag '" + networkTag + "'");
    }
  }

  private static List<VersionTag> readDependencies(JsonNode meta) {
    JsonNode member = meta.path(DEPENDENCY_MEMBER);
    List<VersionTag> tags = new ArrayList<>();
    for (JsonNode element : member.isArray() ? member.values() : List.of(member)) {
      VersionTag tag = VersionTag.fromJson("meta/" + DEPENDENCY_MEMBER, element);
      if (tag != null) {
        tags.add(tag);
      }
    }
    return tags;
  }

  /** A cost map may name the publisher's tag, or the one that Sowatch serves for the same map. */
  private boolean isSatisfied(List<VersionTag> dependencies) {
    return dependencies.isEmpty()
        || dependencies.contains(VersionTag.fromJson("meta/vtag", networkMeta.path("vtag")))
        || dependencies.contains(VersionTag.forNetwork(network));
  }

  public NetworkMap getNetworkMap() {
    return network;
  }

  /** Returns whether there are costs and they were published for the current network map. */
  public boolean hasMatchingCosts() {
    List<VersionTag> dependencies = readDependencies(costMeta);
    return costMaps.network().getPidCount() > 0
        && (dependencies.isEmpty()
            ? costMaps.network().equals(network)
            : isSatisfied(dependencies));
  }

  /**
   * Returns the maps. If only the network map changed, the PIDs that it retains keep their costs.
   */
  public SourceMaps buildMaps() {
    if (costMaps.network().getPidCount() == 0) {
      throw AltoException.forSyntax("the first update needs both a network map and a cost map");
    }
    MapPair maps = costMaps.withNetwork(network);
    if (!maps.costs().hasDefinedCost()) {
      throw AltoException.forFieldValue("cost-map", "{}", "has no cost between PIDs of the map");
    }
    ObjectNode meta = (ObjectNode) costMeta.deepCopy();
    if (!hasMatchingCosts() && networkMeta.hasNonNull("vtag")) {
      meta.putArray(DEPENDENCY_MEMBER).add(networkMeta.get("vtag"));
    }
    return new SourceMaps(maps, networkMeta.toString(), meta.toString());
  }
}
