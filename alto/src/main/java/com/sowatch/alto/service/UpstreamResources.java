package com.sowatch.alto.service;

import com.sowatch.alto.AltoException;
import com.sowatch.alto.CostType;
import com.sowatch.alto.json.JsonFields;
import java.net.URI;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.jena.rfc3986.IRIParseException;
import org.apache.jena.rfc3986.RFC3986;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The resources to follow in another server's directory: its default network map, the most suitable
 * full cost map for it, and an update stream that offers both, if there is one.
 */
public record UpstreamResources(
    String networkId, URI networkUri, String costId, URI costUri, @Nullable URI updateStreamUri) {

  /** Prefers the metric "routingcost", then the numerical mode. */
  public static UpstreamResources fromDirectory(URI directoryUri, JsonNode directory) {
    JsonNode resources = JsonFields.getObject(directory, "resources");
    JsonNode meta = directory.path("meta");
    List<String> networkIds = findResources(resources, AltoResource.NETWORK_MAP).toList();
    String networkId =
        networkIds.size() == 1
            ? networkIds.getFirst()
            : JsonFields.getString(meta, "meta/default-alto-network-map");
    record Candidate(String id, String mode, String metric) {}
    String costId =
        findResources(resources, AltoResource.COST_MAP)
            .filter(id -> usesResource(resources.path(id), networkId, networkIds.size() == 1))
            .map(id -> {
              String name = resources.path(id).at("/capabilities/cost-type-names/0").asString("");
              JsonNode type = meta.path("cost-types").path(name);
              return new Candidate(
                  id, type.path("cost-mode").asString(""), type.path("cost-metric").asString(""));
            })
            .filter(candidate -> !CostType.isHigherBetter(candidate.metric()))
            .min(
                Comparator.comparing(
                        (Candidate other) -> !other.metric().equals(CostType.ROUTING_COST.metric()))
                    .thenComparing(other -> !other.mode().equals(CostType.NUMERICAL)))
            .orElseThrow(() ->
                AltoException.forFieldValue(
                    "resources", networkId, "has no full cost map with a lower-is-better metric"))
            .id();
    return new UpstreamResources(
        networkId,
        resolveUri(directoryUri, resources, networkId),
        costId,
        resolveUri(directoryUri, resources, costId),
        findResources(resources, AltoResource.UPDATES)
            .filter(id -> usesResource(resources.path(id), networkId, false))
            .filter(id -> usesResource(resources.path(id), costId, false))
            .findFirst()
            .map(id -> resolveUri(directoryUri, resources, id))
            .orElse(null));
  }

  private static Stream<String> findResources(JsonNode resources, AltoResource kind) {
    return resources
        .propertyStream()
        .filter(
            entry -> entry.getValue().path("media-type").asString("").equals(kind.getMediaType()))
        .filter(entry ->
            entry.getValue().path("accepts").asString("").isEmpty()
                == (kind.getRequestMediaType() == null))
        .map(Map.Entry::getKey);
  }

  private static boolean usesResource(JsonNode entry, String id, boolean isImplied) {
    return entry.path("uses").isEmpty()
        ? isImplied
        : JsonFields.findStrings(entry, "uses").contains(id);
  }

  private static URI resolveUri(URI directoryUri, JsonNode resources, String id) {
    String field = "resources/" + id + "/uri";
    String text = JsonFields.getString(resources.path(id), field);
    try {
      return URI.create(
          RFC3986.create(directoryUri.toString()).resolve(RFC3986.create(text)).str());
    } catch (IllegalArgumentException | IRIParseException e) {
      throw AltoException.forFieldValue(field, "(not shown)", "is not a URI");
    }
  }
}
