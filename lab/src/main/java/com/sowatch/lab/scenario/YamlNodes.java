package com.sowatch.lab.scenario;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;

/** Reads and merges YAML nodes, which remember their file and line. */
final class YamlNodes {
  private YamlNodes() {}

  static Node parseText(String fileName, String text) {
    try {
      return new Compose(LoadSettings.builder().setLabel(fileName).build())
          .composeString(text)
          .orElseThrow(() -> new YamlEngineException("the file is empty"));
    } catch (YamlEngineException e) {
      throw new ScenarioException(fileName + ": " + e.getMessage(), e);
    }
  }

  static String getText(String key, Node node) {
    if (!(node instanceof ScalarNode scalar)) {
      throw new ScenarioException(node, key + " must be a single value");
    }
    return scalar.getValue();
  }

  /** Returns a modifiable copy of a mapping's entries, in order. */
  static Map<String, NodeTuple> getEntries(String key, Node node) {
    if (!(node instanceof MappingNode mapping) || node.isRecursive()) {
      throw new ScenarioException(node, key + " must be a mapping that does not contain itself");
    }
    Map<String, NodeTuple> entries = new LinkedHashMap<>();
    for (NodeTuple entry : mapping.getValue()) {
      String name = getText("a key", entry.getKeyNode());
      if (entries.put(name, entry) != null) {
        throw new ScenarioException(entry.getKeyNode(), "duplicate key '" + name + "'");
      }
    }
    return entries;
  }

  /** Merges mappings key by key. Any other {@code override} replaces {@code base}. */
  static Node mergeNodes(Node base, Node override) {
    if (!(base instanceof MappingNode && override instanceof MappingNode mapping)) {
      return override;
    }
    Map<String, NodeTuple> entries = getEntries("the extended value", base);
    getEntries("the extending value", override)
        .forEach((name, entry) ->
            entries.merge(
                name,
                entry,
                (first, second) ->
                    new NodeTuple(
                        second.getKeyNode(),
                        mergeNodes(first.getValueNode(), second.getValueNode()))));
    return replaceEntries(mapping, entries);
  }

  static Node replaceEntries(MappingNode node, Map<String, NodeTuple> entries) {
    return new MappingNode(
        node.getTag(),
        true,
        new ArrayList<>(entries.values()),
        node.getFlowStyle(),
        node.getStartMark(),
        node.getEndMark());
  }
}
