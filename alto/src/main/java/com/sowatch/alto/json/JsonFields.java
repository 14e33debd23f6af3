package com.sowatch.alto.json;

import com.sowatch.alto.AltoException;
import com.sowatch.alto.CostType;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads members of a JSON tree with the errors of RFC 7285. Each {@code field} is a slash-separated
 * path for the error, whose last segment names the member of {@code parent}.
 */
public final class JsonFields {
  private JsonFields() {}

  public static ObjectNode createObject() {
    return JsonInput.MAPPER.createObjectNode();
  }

  /** Parses the text of a "meta" member that was validated when it was read. */
  public static ObjectNode parseMeta(String meta) {
    return (ObjectNode) JsonInput.MAPPER.readTree(meta);
  }

  private static JsonNode findMember(JsonNode parent, String field) {
    return parent.path(field.substring(field.lastIndexOf('/') + 1));
  }

  public static JsonNode getMember(JsonNode parent, String field) {
    JsonNode member = findMember(parent, field);
    if (member.isMissingNode()) {
      throw AltoException.forMissingField(field);
    }
    return member;
  }

  public static String getString(JsonNode parent, String field) {
    JsonNode member = getMember(parent, field);
    if (!member.isString()) {
      throw AltoException.forFieldType(field, "a string");
    }
    return member.stringValue();
  }

  public static JsonNode getObject(JsonNode parent, String field) {
    JsonNode member = getMember(parent, field);
    if (!member.isObject()) {
      throw AltoException.forFieldType(field, "a JSON object");
    }
    return member;
  }

  /** Returns the distinct strings of an array, or none if the member is absent. */
  public static List<String> findStrings(JsonNode parent, String field) {
    JsonNode member = findMember(parent, field);
    if (!member.isArray() && !member.isMissingNode()) {
      throw AltoException.forFieldType(field, "a JSON array");
    }
    Set<String> strings = new LinkedHashSet<>();
    for (JsonNode element : member) {
      if (!element.isString()) {
        throw AltoException.forFieldValue(field, element, "is not a string");
      }
      strings.add(element.stringValue());
    }
    return List.copyOf(strings);
  }

  public static CostType getCostType(JsonNode parent, String field) {
    JsonNode member = getObject(parent, field);
    return new CostType(
        getString(member, field + "/cost-mode").strip().toLowerCase(Locale.ROOT),
        getString(member, field + "/cost-metric").strip().toLowerCase(Locale.ROOT));
  }

  public static ObjectNode convertToJson(CostType costType) {
    return createObject().put("cost-mode", costType.mode()).put("cost-metric", costType.metric());
  }
}
