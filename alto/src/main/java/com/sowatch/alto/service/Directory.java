package com.sowatch.alto.service;

import com.sowatch.alto.CostType;
import com.sowatch.alto.json.JsonFields;
import java.net.URI;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/** Builds the information resource directory (RFC 7285 section 9). */
final class Directory {
  private Directory() {}

  /** The first of {@code endpointCostTypes} is the type of the cost map. */
  static ObjectNode createDocument(URI directoryUri, List<CostType> endpointCostTypes) {
    ObjectNode document = JsonFields.createObject();
    ObjectNode meta = document.putObject("meta");
    for (CostType type : endpointCostTypes) {
      meta.withObjectProperty("cost-types").set(getName(type), JsonFields.convertToJson(type));
    }
    meta.put("default-alto-network-map", AltoResource.NETWORK_MAP.getId());
    for (AltoResource resource : AltoResource.values()) {
      if (resource != AltoResource.DIRECTORY) {
        ObjectNode entry = document.withObjectProperty("resources").putObject(resource.getId());
        entry.put("uri", directoryUri.resolve(resource.getId()).toString());
        entry.put("media-type", resource.getMediaType());
        if (resource.getRequestMediaType() != null) {
          entry.put("accepts", resource.getRequestMediaType());
        }
        addCapabilities(resource, entry, endpointCostTypes);
      }
    }
    return document;
  }

  private static String getName(CostType type) {
    return type.mode() + "-" + type.metric();
  }

  private static void addCapabilities(
      AltoResource resource, ObjectNode entry, List<CostType> endpointCostTypes) {
    String networkId = AltoResource.NETWORK_MAP.getId();
    switch (resource) {
      case DIRECTORY, NETWORK_MAP -> {}
      case FILTERED_NETWORK_MAP -> entry.putArray("uses").add(networkId);
      case COST_MAP, FILTERED_COST_MAP -> {
        addCostTypes(resource, entry, endpointCostTypes.subList(0, 1));
        entry.putArray("uses").add(networkId);
      }
      case ENDPOINT_COST -> addCostTypes(resource, entry, endpointCostTypes);
      case ENDPOINT_PROPERTY ->
          entry.putObject("capabilities").putArray("prop-types").add(AltoService.PID_PROPERTY);
      case UPDATES -> {
        ObjectNode capabilities = entry.putObject("capabilities");
        for (AltoResource map : UpdateStream.RESOURCES) {
          entry.withArrayProperty("uses").add(map.getId());
          capabilities
              .withObjectProperty("incremental-change-media-types")
              .put(map.getId(), AltoResource.MERGE_PATCH_MEDIA_TYPE);
        }
        capabilities.put("support-stream-control", false);
      }
    }
  }

  private static void addCostTypes(AltoResource resource, ObjectNode entry, List<CostType> types) {
    ObjectNode capabilities = entry.putObject("capabilities");
    types.forEach(type -> capabilities.withArrayProperty("cost-type-names").add(getName(type)));
    if (resource != AltoResource.COST_MAP) {
      capabilities.put("cost-constraints", true);
    }
  }
}
