package com.sowatch.lab.scenario;

import com.google.common.base.CaseFormat;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.SequenceNode;

/**
 * Converts YAML nodes to the scenario's records. It works on nodes, not on a parser's stream,
 * because a merged scenario has lines from several files, and every error must name its own.
 */
final class RecordBinder {
  private static final Pattern DURATION = Pattern.compile("(-?[0-9]{1,9}(?:\\.[0-9]+)?)(ms|s|m|h)");
  private static final Map<String, Integer> UNIT_MS =
      Map.of("ms", 1, "s", 1_000, "m", 60_000, "h", 3_600_000);
  private static final String EVENT_KEY = "event";

  private final IdentityHashMap<Object, Node> nodesByRecord = new IdentityHashMap<>();

  Scenario bindScenario(Node node) {
    return (Scenario) bindRecord(Scenario.class, node, YamlNodes.getEntries("scenario", node));
  }

  /** Returns an error at the line where {@code record} starts. */
  ScenarioException createError(Object record, String message) {
    return new ScenarioException(Objects.requireNonNull(nodesByRecord.get(record)), message);
  }

  private Object bindValue(String key, Type type, @Nullable Range range, Node node) {
    if (type instanceof ParameterizedType container) {
      Type[] arguments = container.getActualTypeArguments();
      if (container.getRawType() == Map.class) {
        Map<String, Object> values = new LinkedHashMap<>();
        YamlNodes.getEntries(key, node)
            .forEach((name, entry) ->
                values.put(name, bindValue(name, arguments[1], range, entry.getValueNode())));
        return Collections.unmodifiableMap(values);
      }
      if (!(node instanceof SequenceNode sequence)) {
        throw new ScenarioException(node, key + " must be a list");
      }
      return sequence.getValue().stream()
          .map(element -> bindValue(key, arguments[0], range, element))
          .toList();
    }
    Class<?> valueClass = (Class<?>) type;
    if (valueClass == TimelineEvent.class) {
      return bindEvent(node);
    }
    if (valueClass == TrackerTarget.class) {
      return createRecord(valueClass, node, YamlNodes.getText(key, node));
    }
    return valueClass.isRecord()
        ? bindRecord(valueClass, node, YamlNodes.getEntries(key, node))
        : bindScalar(key, valueClass, range, node);
  }

  private static Object bindScalar(String key, Class<?> type, @Nullable Range range, Node node) {
    String text = YamlNodes.getText(key, node);
    if (type == String.class) {
      return text;
    }
    if (type == boolean.class) {
      return selectChoice(key, node, Map.of("true", true, "false", false));
    }
    if (type.isEnum()) {
      Map<String, Object> constants = new TreeMap<>();
      for (Object constant : type.getEnumConstants()) {
        constants.put(constant.toString().toLowerCase(Locale.ROOT), constant);
      }
      return selectChoice(key, node, constants);
    }
    if (type == Duration.class) {
      Matcher matcher = DURATION.matcher(text);
      if (!matcher.matches()) {
        throw createValueError(key, node, "a duration such as 500ms, 30s, 12m or 1h");
      }
      double durationMs =
          Double.parseDouble(matcher.group(1))
              * Objects.requireNonNull(UNIT_MS.get(matcher.group(2)));
      checkRange(key, node, durationMs / 1_000, range, " seconds");
      return Duration.ofMillis(Math.round(durationMs));
    }
    boolean isInteger = type == int.class || type == Integer.class;
    if (!text.matches(isInteger ? "-?[0-9]+" : "-?[0-9]+(\\.[0-9]+)?")) {
      throw createValueError(key, node, isInteger ? "an integer" : "a decimal number");
    }
    double value = Double.parseDouble(text);
    checkRange(key, node, value, range, "");
    return isInteger ? (Object) (int) value : (Object) value;
  }

  private Object bindEvent(Node node) {
    Map<String, NodeTuple> entries = YamlNodes.getEntries("a timeline entry", node);
    NodeTuple label = entries.remove(EVENT_KEY);
    if (label == null) {
      throw new ScenarioException(node, "missing key '" + EVENT_KEY + "'");
    }
    Map<String, Class<?>> eventClasses = new TreeMap<>();
    collectEventClasses(TimelineEvent.class, eventClasses);
    return bindRecord(selectChoice(EVENT_KEY, label.getValueNode(), eventClasses), node, entries);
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

  private Object bindRecord(Class<?> type, Node node, Map<String, NodeTuple> entries) {
    RecordComponent[] components = type.getRecordComponents();
    List<String> keys =
        Arrays.stream(components)
            .map(component ->
                CaseFormat.LOWER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, component.getName()))
            .toList();
    entries.forEach((key, entry) -> {
      if (!keys.contains(key)) {
        throw new ScenarioException(
            entry.getKeyNode(), "unknown key '" + key + "'; expected one of " + keys);
      }
    });
    @Nullable Object[] values = new Object[components.length];
    for (int i = 0; i < components.length; i++) {
      RecordComponent component = components[i];
      NodeTuple entry = entries.get(keys.get(i));
      Default fallback = component.getAnnotation(Default.class);
      Node valueNode =
          entry != null
              ? entry.getValueNode()
              : fallback != null ? YamlNodes.parseText("default", fallback.value()) : null;
      if (valueNode != null) {
        Range range = component.getAnnotation(Range.class);
        values[i] = bindValue(keys.get(i), component.getGenericType(), range, valueNode);
      } else if (!component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
        throw new ScenarioException(node, "missing key '" + keys.get(i) + "'");
      }
    }
    return createRecord(type, node, values);
  }

  private Object createRecord(Class<?> type, Node node, @Nullable Object... values) {
    try {
      Object record = type.getConstructors()[0].newInstance(values);
      nodesByRecord.put(record, node);
      return record;
    } catch (InvocationTargetException e) {
      throw new ScenarioException(node, String.valueOf(e.getTargetException().getMessage()));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(type + " has no public canonical constructor", e);
    }
  }

  private static <T> T selectChoice(String key, Node node, Map<String, T> choices) {
    T choice = choices.get(YamlNodes.getText(key, node));
    if (choice == null) {
      throw createValueError(key, node, "one of " + new TreeMap<>(choices).keySet());
    }
    return choice;
  }

  private static void checkRange(
      String key, Node node, double value, @Nullable Range range, String unit) {
    double min = range == null ? 0 : range.min();
    double max = range == null ? Range.DEFAULT_MAX : range.max();
    if (value < min || value > max) {
      throw createValueError(key, node, formatNumber(min) + " to " + formatNumber(max) + unit);
    }
  }

  private static String formatNumber(double value) {
    return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
  }

  private static ScenarioException createValueError(String key, Node node, String expected) {
    return new ScenarioException(
        node, key + " is '" + YamlNodes.getText(key, node) + "'; expected " + expected);
  }
}
