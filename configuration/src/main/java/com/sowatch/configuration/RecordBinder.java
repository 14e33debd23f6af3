package com.sowatch.configuration;

import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.SequenceNode;

/**
 * Converts YAML nodes to records. It works on nodes, not on a parser's stream, because one document
 * may combine several files and variables, and every error must name its own.
 *
 * <p>A component is read from its name in snake_case, else from its {@link Default}. Without
 * either, it must be {@link Nullable}. A record validates itself by throwing {@link
 * IllegalArgumentException}; a message such as "slotCount is ..." is reported at that key.
 */
public abstract class RecordBinder {
  private static final Pattern DURATION = Pattern.compile("(-?[0-9]{1,9}(?:\\.[0-9]+)?)(ms|s|m|h)");
  private static final Pattern COMPONENT_MESSAGE = Pattern.compile("(\\w+)( (?:is|has|must) .*)");
  private static final Map<String, Integer> UNIT_MS =
      Map.of("ms", 1, "s", 1_000, "m", 60_000, "h", 3_600_000);

  private final IdentityHashMap<Object, Node> nodesByRecord = new IdentityHashMap<>();
  private final double defaultMin;
  private final double defaultMax;

  /** The bounds apply to components without a {@link Range}. */
  protected RecordBinder(double defaultMin, double defaultMax) {
    this.defaultMin = defaultMin;
    this.defaultMax = defaultMax;
  }

  public final <T extends Record> T bindDocument(Class<T> type, Node node) {
    return type.cast(bindRecord("", type, node));
  }

  /** Returns an error at the line where {@code record} starts. */
  public final ConfigException createError(Object record, String message) {
    return new ConfigException(Objects.requireNonNull(nodesByRecord.get(record)), message);
  }

  /** Binds anything but a list or a map. {@code key} is the dotted path from the document. */
  protected Object bindClass(String key, Class<?> type, @Nullable Range range, Node node) {
    if (type.isRecord()) {
      return bindRecord(key, type, node);
    }
    String text = YamlNodes.getText(key, node);
    if (type == String.class) {
      return text;
    }
    if (type == boolean.class) {
      return selectChoice(key, node, Map.of("true", true, "false", false));
    }
    if (type.isEnum()) {
      Map<String, Object> constants = new HashMap<>();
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
    if (!isInteger && type != double.class && type != Double.class) {
      throw new IllegalStateException(key + " has the unsupported type " + type);
    }
    if (!text.matches(isInteger ? "-?[0-9]+" : "-?[0-9]+(\\.[0-9]+)?")) {
      throw createValueError(key, node, isInteger ? "an integer" : "a decimal number");
    }
    double value = Double.parseDouble(text);
    checkRange(key, node, value, range, "");
    return isInteger ? (Object) (int) value : (Object) value;
  }

  protected final Object bindRecord(String key, Class<?> type, Node node) {
    RecordComponent[] components = type.getRecordComponents();
    List<String> names = Arrays.stream(components).map(each -> toKey(each.getName())).toList();
    String location = key.isEmpty() ? "" : " in " + key;
    Map<String, NodeTuple> entries = YamlNodes.getEntries(key, node);
    entries.forEach((name, entry) -> {
      if (!names.contains(name)) {
        throw new ConfigException(
            entry.getKeyNode(),
            "unknown key '" + name + "'" + location + "; expected one of " + names);
      }
    });
    @Nullable Object[] values = new Object[components.length];
    for (int i = 0; i < components.length; i++) {
      RecordComponent component = components[i];
      Node valueNode = findValue(component, entries.get(names.get(i)));
      if (valueNode != null) {
        Range range = component.getAnnotation(Range.class);
        values[i] =
            bindValue(joinKey(key, names.get(i)), component.getGenericType(), range, valueNode);
      } else if (!component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
        throw new ConfigException(node, "missing key '" + names.get(i) + "'" + location);
      }
    }
    try {
      Constructor<?> constructor =
          type.getDeclaredConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      Object record = constructor.newInstance(values);
      nodesByRecord.put(record, node);
      return record;
    } catch (ReflectiveOperationException e) {
      if (e.getCause() instanceof IllegalArgumentException cause) {
        throw describeRejection(key, node, names, String.valueOf(cause.getMessage()));
      }
      throw new IllegalStateException("cannot construct " + type, e);
    }
  }

  /** Returns the result of {@code parser}, which throws {@link IllegalArgumentException}. */
  protected static Object parseScalar(
      String key, Node node, String expected, Function<String, Object> parser) {
    String text = YamlNodes.getText(key, node);
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw createValueError(key, node, expected);
    }
  }

  protected static <T> T selectChoice(String key, Node node, Map<String, T> choices) {
    T choice = choices.get(YamlNodes.getText(key, node).toLowerCase(Locale.ROOT));
    if (choice == null) {
      throw createValueError(key, node, "one of " + new TreeSet<>(choices.keySet()));
    }
    return choice;
  }

  static ConfigException createValueError(String key, Node node, String expected) {
    return new ConfigException(
        node, key + " is '" + YamlNodes.getText(key, node) + "'; expected " + expected);
  }

  static String toKey(String componentName) {
    return componentName.replaceAll("([A-Z])", "_$1").toLowerCase(Locale.ROOT);
  }

  static String joinKey(String parentKey, String name) {
    return parentKey.isEmpty() ? name : parentKey + "." + name;
  }

  private Object bindValue(String key, Type type, @Nullable Range range, Node node) {
    if (!(type instanceof ParameterizedType container)) {
      return bindClass(key, (Class<?>) type, range, node);
    }
    Type[] arguments = container.getActualTypeArguments();
    if (container.getRawType() == Map.class) {
      Map<Object, Object> values = new LinkedHashMap<>();
      YamlNodes.getEntries(key, node)
          .forEach((name, entry) ->
              values.put(
                  bindValue("a key of " + key, arguments[0], null, entry.getKeyNode()),
                  bindValue(joinKey(key, name), arguments[1], range, entry.getValueNode())));
      return Collections.unmodifiableMap(values);
    }
    if (!(node instanceof SequenceNode sequence)) {
      throw new ConfigException(node, key + " must be a list");
    }
    List<Object> values = new ArrayList<>();
    for (Node element : sequence.getValue()) {
      values.add(bindValue(key + "[" + values.size() + "]", arguments[0], range, element));
    }
    return List.copyOf(values);
  }

  private static @Nullable Node findValue(RecordComponent component, @Nullable NodeTuple entry) {
    if (entry != null && !YamlNodes.isNull(entry.getValueNode())) {
      return entry.getValueNode();
    }
    Default fallback = component.getAnnotation(Default.class);
    return fallback == null ? null : YamlNodes.parseText("default", fallback.value());
  }

  private static ConfigException describeRejection(
      String key, Node node, List<String> names, String message) {
    Matcher matcher = COMPONENT_MESSAGE.matcher(message);
    if (!matcher.matches() || !names.contains(toKey(matcher.group(1)))) {
      return new ConfigException(node, key.isEmpty() ? message : key + ": " + message);
    }
    String name = toKey(matcher.group(1));
    NodeTuple entry = YamlNodes.getEntries(key, node).get(name);
    return new ConfigException(
        entry == null ? node : entry.getKeyNode(), joinKey(key, name) + matcher.group(2));
  }

  private void checkRange(String key, Node node, double value, @Nullable Range range, String unit) {
    double min = range == null ? defaultMin : range.min();
    double max = range == null ? defaultMax : range.max();
    if (value < min || value > max) {
      throw createValueError(key, node, formatNumber(min) + " to " + formatNumber(max) + unit);
    }
  }

  private static String formatNumber(double value) {
    return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
  }
}
