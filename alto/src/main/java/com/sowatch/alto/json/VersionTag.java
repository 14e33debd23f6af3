package com.sowatch.alto.json;

import com.sowatch.alto.AltoException;
import com.sowatch.alto.NetworkMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** An RFC 7285 "vtag". Tags are opaque and have no order. */
public record VersionTag(String resourceId, String tag) {
  /** The resource ids under which Sowatch publishes its maps. */
  public static final String NETWORK_MAP_ID = "network-map";

  public static final String COST_MAP_ID = "cost-map";

  /** Returns the tag under which Sowatch publishes {@code network}; replicas agree on it. */
  public static VersionTag forNetwork(NetworkMap network) {
    return new VersionTag(NETWORK_MAP_ID, network.getDigest());
  }

  static @Nullable VersionTag fromJson(String field, JsonNode node) {
    if (node.isMissingNode() || node.isNull()) {
      return null;
    }
    if (!node.isObject()) {
      throw AltoException.forFieldType(field, "a JSON object");
    }
    return new VersionTag(readMember(field, node, "resource-id"), readMember(field, node, "tag"));
  }

  private static String readMember(String field, JsonNode node, String name) {
    JsonNode member = node.path(name);
    return member.isIntegralNumber()
        ? member.asString()
        : JsonFields.getString(node, field + "/" + name);
  }

  public ObjectNode toJson() {
    return JsonFields.createObject().put("resource-id", resourceId).put("tag", tag);
  }

  @Override
  public String toString() {
    return AltoException.sanitizeText(resourceId + " " + tag);
  }
}
