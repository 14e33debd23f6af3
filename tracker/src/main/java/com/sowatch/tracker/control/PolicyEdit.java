package com.sowatch.tracker.control;

import com.sowatch.admin.PolicyWrite;
import com.sowatch.core.ShardPolicy;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.io.Json;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The policy within one attempt at a transaction, by the subjects and values of {@link
 * PolicyWrite}.
 */
final class PolicyEdit {
  /** The whole policy is one value of the control table. */
  private static final int MAX_SET_SIZE = 20_000;

  private final ControlStore.Draft draft;
  private final ShardPolicy oldPolicy;
  private final ObjectNode tree;
  private final Map<PolicyLever, Set<String>> sets = new EnumMap<>(PolicyLever.class);

  PolicyEdit(ControlStore.Draft draft) {
    this.draft = draft;
    String text = draft.getValue(ControlPlane.POLICY_KEY);
    oldPolicy = text == null ? ShardPolicy.DEFAULT : Json.MAPPER.readValue(text, ShardPolicy.class);
    tree = Json.MAPPER.valueToTree(oldPolicy);
  }

  String getValue(String subject) {
    PolicyLever lever = Objects.requireNonNull(PolicyLever.findLever(subject));
    return lever.isSet
        ? Boolean.toString(getElements(lever).contains(lever.parseElement(subject)))
        : tree.requiredAt("/" + lever.field).toString();
  }

  void setValue(String subject, String value) {
    PolicyLever lever = Objects.requireNonNull(PolicyLever.findLever(subject));
    if (!lever.isSet) {
      setField(lever, Json.MAPPER.readTree(value));
    } else if (Boolean.parseBoolean(value)) {
      Set<String> elements = getElements(lever);
      elements.add(lever.parseElement(subject));
      Arguments.checkRange("the size of " + lever.field, elements.size(), 0, MAX_SET_SIZE);
    } else {
      getElements(lever).remove(lever.parseElement(subject));
    }
  }

  /** Adds the changes to the draft. Throws {@link IllegalArgumentException} for a bad value. */
  ShardPolicy writePolicy() {
    sets.forEach((lever, elements) -> setField(lever, Json.MAPPER.valueToTree(elements)));
    try {
      ShardPolicy policy = Json.MAPPER.treeToValue(tree, ShardPolicy.class);
      if (!policy.equals(oldPolicy)) {
        draft.putValue(ControlPlane.POLICY_KEY, Json.toText(policy));
      }
      return policy;
    } catch (JacksonException e) {
      throw new IllegalArgumentException(Json.describeError(e), e);
    }
  }

  private Set<String> getElements(PolicyLever lever) {
    return sets.computeIfAbsent(
        lever,
        _ ->
            tree.requiredAt("/" + lever.field)
                .valueStream()
                .map(JsonNode::asString)
                .collect(Collectors.toCollection(HashSet::new)));
  }

  private void setField(PolicyLever lever, JsonNode value) {
    JsonPointer path = JsonPointer.compile("/" + lever.field);
    tree.withObject(path.head()).set(path.last().getMatchingProperty(), value);
  }
}
