package com.sowatch.alto.service;

import com.sowatch.alto.Address;
import com.sowatch.alto.AltoException;
import com.sowatch.alto.CostFunction;
import com.sowatch.alto.CostMatrix;
import com.sowatch.alto.CostType;
import com.sowatch.alto.MapPair;
import com.sowatch.alto.NetworkMap;
import com.sowatch.alto.Pid;
import com.sowatch.alto.json.JsonFields;
import com.sowatch.alto.json.MapWriter;
import com.sowatch.alto.json.VersionTag;
import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The RFC 7285 services on one version of the maps. Each method validates its request, throwing
 * {@link AltoException}, before it returns a body. Costs are served as "routingcost" whatever their
 * metric was, because they are what Sowatch routes by and the RFC requires that metric.
 */
public final class AltoService {
  static final String PID_PROPERTY = VersionTag.NETWORK_MAP_ID + ".pid";

  /** Tags have no order, so the cost map's "meta" also carries the version counter. */
  static final String VERSION_MEMBER = "sowatch-version";

  private static final int MAX_ENDPOINT_PAIR_COUNT = 1_000_000;
  private static final CostType RANK_TYPE =
      new CostType(CostType.ORDINAL, CostType.ROUTING_COST.metric());

  private final MapPair maps;
  private final NetworkMap network;
  private final CostType costType;
  private final long version;
  private final String costTag;

  /** {@code costTag} must differ between any two versions. */
  public AltoService(MapPair maps, long version, String costTag) {
    this.version = version;
    this.maps = maps;
    this.network = maps.network();
    this.costType = new CostType(maps.costType().mode(), CostType.ROUTING_COST.metric());
    this.costTag = costTag;
  }

  /** Returns the body of an error response, whose status is 400. */
  public static ResponseBody formatError(AltoException error) {
    ObjectNode document = JsonFields.createObject();
    ObjectNode meta = document.putObject("meta").put("code", error.getCode().name());
    if (error.getField() != null) {
      meta.put("field", error.getField());
    } else {
      meta.put("syntax-error", error.getMessage());
    }
    if (error.getValue() != null) {
      meta.put("value", error.getValue());
    }
    return ResponseBody.fromJson(document);
  }

  MapPair getMaps() {
    return maps;
  }

  String getTag(AltoResource resource) {
    return resource == AltoResource.NETWORK_MAP ? network.getDigest() : costTag;
  }

  ObjectNode createCostMeta() {
    return MapWriter.createCostMeta(network, costType)
        .put(VERSION_MEMBER, version)
        .set("vtag", new VersionTag(VersionTag.COST_MAP_ID, costTag).toJson());
  }

  public ResponseBody getDirectory(URI directoryUri) {
    return ResponseBody.fromJson(Directory.createDocument(directoryUri, getEndpointCostTypes()));
  }

  private List<CostType> getEndpointCostTypes() {
    return costType.isOrdinal() ? List.of(costType) : List.of(costType, RANK_TYPE);
  }

  public ResponseBody getNetworkMap() {
    return createNetworkBody(network.getPids());
  }

  public ResponseBody getCostMap() {
    return output -> MapWriter.writeCostMap(createCostMeta(), maps, output);
  }

  private ResponseBody createNetworkBody(List<Pid> pids) {
    return output -> MapWriter.writeNetworkMap(MapWriter.createNetworkMeta(network), pids, output);
  }

  public ResponseBody filterNetworkMap(JsonNode request) {
    JsonFields.getMember(request, "pids");
    List<String> types = JsonFields.findStrings(request, "address-types");
    return createNetworkBody(
        Arrays.stream(selectGroups(request, "pids"))
            .mapToObj(network.getPids()::get)
            .map(pid ->
                new Pid(
                    pid.name(),
                    types.isEmpty() || types.contains("ipv4") ? pid.ipv4Prefixes() : List.of(),
                    types.isEmpty() || types.contains("ipv6") ? pid.ipv6Prefixes() : List.of()))
            .toList());
  }

  /** An empty list selects every PID, but a list of only unknown PIDs selects none. */
  private int[] selectGroups(JsonNode parent, String field) {
    List<String> names = JsonFields.findStrings(parent, field);
    return names.isEmpty()
        ? IntStream.range(0, network.getPidCount()).toArray()
        : names.stream().mapToInt(network::findPid).filter(group -> group >= 0).toArray();
  }

  public ResponseBody filterCostMap(JsonNode request) {
    readCostType(request, List.of(costType));
    CostConstraints constraints = CostConstraints.fromRequest(request);
    JsonNode pids =
        request.has("pids") ? JsonFields.getObject(request, "pids") : request.path("pids");
    int[] sources = selectGroups(pids, "pids/srcs");
    int[] destinations = selectGroups(pids, "pids/dsts");
    return output ->
        MapWriter.writeCosts(
            MapWriter.createCostMeta(network, costType),
            "cost-map",
            Arrays.stream(sources).mapToObj(network::getPidName).toList(),
            Arrays.stream(destinations).mapToObj(network::getPidName).toList(),
            constraints.filterCosts(selectCosts(sources, destinations)),
            output);
  }

  private CostFunction selectCosts(int[] sources, int[] destinations) {
    return (source, destination) ->
        Math.max(sources[source], destinations[destination]) == network.getPidCount()
            ? CostMatrix.UNDEFINED
            : maps.costs().getCost(sources[source], destinations[destination]);
  }

  private static CostType readCostType(JsonNode request, List<CostType> offeredTypes) {
    CostType type = JsonFields.getCostType(request, "cost-type");
    if (!type.metric().equals(CostType.ROUTING_COST.metric())) {
      throw AltoException.forFieldValue("cost-type/cost-metric", type.metric(), "is not offered");
    }
    if (!offeredTypes.contains(type)) {
      throw AltoException.forFieldValue("cost-type/cost-mode", type.mode(), "is not offered");
    }
    return type;
  }

  public ResponseBody findEndpointProperties(JsonNode request) {
    for (String property : getNonEmptyStrings(request, "properties")) {
      if (!property.equals(PID_PROPERTY)) {
        throw AltoException.forFieldValue("properties", property, "is not offered");
      }
    }
    ObjectNode document = JsonFields.createObject();
    document
        .putObject("meta")
        .putArray("dependent-vtags")
        .add(VersionTag.forNetwork(network).toJson());
    for (String endpoint : getNonEmptyStrings(request, "endpoints")) {
      int group = findEndpointGroup("endpoints", endpoint);
      ObjectNode values = document.withObjectProperty("endpoint-properties").putObject(endpoint);
      if (group < network.getPidCount()) {
        values.put(PID_PROPERTY, network.getPidName(group));
      }
    }
    return ResponseBody.fromJson(document);
  }

  private static List<String> getNonEmptyStrings(JsonNode request, String field) {
    JsonNode member = JsonFields.getMember(request, field);
    List<String> strings = JsonFields.findStrings(request, field);
    if (strings.isEmpty()) {
      throw AltoException.forFieldValue(field, member, "needs at least one element");
    }
    return strings;
  }

  private int findEndpointGroup(String field, String endpoint) {
    String type = endpoint.lastIndexOf(':') > "ipv4".length() ? "ipv6:" : "ipv4:";
    if (!endpoint.startsWith(type)) {
      throw AltoException.forFieldValue(field, endpoint, "is not a typed IPv4 or IPv6 address");
    }
    Address address = Address.parse(field, endpoint.substring(type.length()));
    return network.findGroup(address.high(), address.low());
  }

  /** An empty list of sources or destinations stands for {@code clientAddress}. */
  public ResponseBody findEndpointCosts(JsonNode request, Address clientAddress) {
    CostType type = readCostType(request, getEndpointCostTypes());
    CostConstraints constraints = CostConstraints.fromRequest(request);
    JsonNode endpoints = JsonFields.getObject(request, "endpoints");
    List<String> statedSources = JsonFields.findStrings(endpoints, "endpoints/srcs");
    List<String> statedDestinations = JsonFields.findStrings(endpoints, "endpoints/dsts");
    if (statedSources.isEmpty() && statedDestinations.isEmpty()) {
      throw AltoException.forFieldValue("endpoints", endpoints, "needs srcs or dsts");
    }
    List<String> client = List.of((clientAddress.isIpv4() ? "ipv4:" : "ipv6:") + clientAddress);
    List<String> sources = statedSources.isEmpty() ? client : statedSources;
    List<String> destinations = statedDestinations.isEmpty() ? client : statedDestinations;
    long pairCount = (long) sources.size() * destinations.size();
    if (pairCount > MAX_ENDPOINT_PAIR_COUNT) {
      throw AltoException.forFieldValue(
          "endpoints", pairCount, "pairs exceed the limit of " + MAX_ENDPOINT_PAIR_COUNT);
    }
    CostFunction costs =
        selectCosts(
            sources.stream().mapToInt(text -> findEndpointGroup("endpoints/srcs", text)).toArray(),
            destinations.stream()
                .mapToInt(text -> findEndpointGroup("endpoints/dsts", text))
                .toArray());
    CostFunction values =
        type.equals(costType) ? costs : rankCosts(costs, sources.size(), destinations.size());
    ObjectNode meta = JsonFields.createObject().set("cost-type", JsonFields.convertToJson(type));
    return output ->
        MapWriter.writeCosts(
            meta,
            "endpoint-cost-map",
            sources,
            destinations,
            constraints.filterCosts(values),
            output);
  }

  private static CostFunction rankCosts(CostFunction costs, int sourceCount, int destinationCount) {
    double[] sortedCosts =
        IntStream.range(0, sourceCount * destinationCount)
            .mapToDouble(pair -> costs.getCost(pair / destinationCount, pair % destinationCount))
            .distinct()
            .sorted()
            .toArray();
    return (source, destination) -> {
      float cost = costs.getCost(source, destination);
      return Float.isNaN(cost) ? cost : (float) (1 + Arrays.binarySearch(sortedCosts, cost));
    };
  }
}
