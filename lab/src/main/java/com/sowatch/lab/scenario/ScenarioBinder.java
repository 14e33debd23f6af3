package com.sowatch.lab.scenario;

import com.google.common.base.CaseFormat;
import com.sowatch.configuration.ConfigException;
import com.sowatch.configuration.Range;
import com.sowatch.configuration.RecordBinder;
import com.sowatch.configuration.YamlNodes;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;

/** Adds the scenario's own types: timeline events, selected by name, and tracker targets. */
final class ScenarioBinder extends RecordBinder {
  private static final String EVENT_KEY = "event";

  ScenarioBinder() {
    super(0, Range.DEFAULT_MAX);
  }

  @Override
  protected Object bindClass(String key, Class<?> type, @Nullable Range range, Node node) {
    if (type == TrackerTarget.class) {
      return parseScalar(
          key, node, "an index, all, busiest, previous or another", TrackerTarget::new);
    }
    return type == TimelineEvent.class
        ? bindEvent(key, node)
        : super.bindClass(key, type, range, node);
  }

  private Object bindEvent(String key, Node node) {
    Map<String, NodeTuple> entries = YamlNodes.getEntries("a timeline entry", node);
    NodeTuple label = entries.remove(EVENT_KEY);
    if (label == null) {
      throw new ConfigException(node, "missing key '" + EVENT_KEY + "' in " + key);
    }
    Map<String, Class<?>> eventClasses = new HashMap<>();
    collectEventClasses(TimelineEvent.class, eventClasses);
    Class<?> type = selectChoice(key + "." + EVENT_KEY, label.getValueNode(), eventClasses);
    return bindRecord(key, type, YamlNodes.replaceEntries(node, entries));
  }

  private static void collectEventClasses(Class<?> type, Map<String, Class<?>> eventClasses) {
    if (type.isRecord()) {
      eventClasses.put(
          CaseFormat.UPPER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, type.getSimpleName()), type);
    } else {
      for (Class<?> subclass : type.getPermittedSubclasses()) {
        collectEventClasses(subclass, eventClasses);
      }
    }
  }
}
