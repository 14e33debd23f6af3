package com.sowatch.configuration;

import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.io.Json;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;
import tools.jackson.dataformat.yaml.YAMLMapper;
import tools.jackson.dataformat.yaml.YAMLWriteFeature;

/**
 * Reads and writes the configuration of a role.
 *
 * <p>The environment variable {@code SOWATCH_TRACKER_ADMIN_TRUST_FILE} overrides the key {@code
 * trust_file} under {@code admin} for the role {@code tracker}. A relative {@link Path} is resolved
 * against the file's directory.
 */
public final class ConfigLoader extends RecordBinder {
  private static final Pattern ENDPOINT_PATTERN = Pattern.compile("(\\[.+]|[^:]+):\\d+");

  /** Matches NAME=VALUE of the variables that Kubernetes sets for each Service of a namespace. */
  private static final Pattern SERVICE_VARIABLE_PATTERN =
      Pattern.compile(
          "\\w+_(SERVICE_(HOST|PORT\\w*)=|PORT_\\d+_(TCP|UDP|SCTP)\\w*=|PORT=(tcp|udp|sctp)://).*");

  private final Path file;
  private final Map<String, String> environment;
  private final Set<String> knownVariables = new HashSet<>();

  private ConfigLoader(Path file, Map<String, String> environment) {
    super(Integer.MIN_VALUE, Integer.MAX_VALUE);
    this.file = file;
    this.environment = new HashMap<>(environment);
    this.environment
        .entrySet()
        .removeIf(entry ->
            SERVICE_VARIABLE_PATTERN.matcher(entry.getKey() + "=" + entry.getValue()).matches());
  }

  /** Loads {@code file} with the overrides in this process's environment. */
  public static <T extends Record> T loadConfig(Path file, String role, Class<T> type)
      throws IOException {
    return loadConfig(file, role, type, System.getenv());
  }

  /**
   * Loads {@code file} with the overrides in {@code environment}.
   *
   * @throws IllegalArgumentException naming the key, and its line or variable
   */
  public static <T extends Record> T loadConfig(
      Path file, String role, Class<T> type, Map<String, String> environment) throws IOException {
    var loader = new ConfigLoader(file, environment);
    String prefix = "SOWATCH_" + role.toUpperCase(Locale.ROOT) + "_";
    Node document = loader.applyOverrides("", prefix, type, YamlNodes.parseFile(file));
    for (String variable : loader.environment.keySet()) {
      if (variable.startsWith(prefix) && !loader.knownVariables.contains(variable)) {
        throw new IllegalArgumentException(variable + " names no setting of a " + role);
      }
    }
    return loader.bindDocument(type, document);
  }

  /** Returns the values of {@code config} as a tree. */
  public static JsonNode describeConfig(Record config) {
    return toTree(config);
  }

  /** Writes a file that {@link #loadConfig} reads back as {@code config}. */
  public static void writeConfig(Path file, Record config) throws IOException {
    Files.writeString(file, formatYaml(toTree(config)));
  }

  public static String formatYaml(JsonNode tree) {
    return YAMLMapper.builder()
        .enable(YAMLWriteFeature.MINIMIZE_QUOTES)
        .enable(YAMLWriteFeature.ALWAYS_QUOTE_NUMBERS_AS_STRINGS)
        .disable(YAMLWriteFeature.WRITE_DOC_START_MARKER)
        .build()
        .writeValueAsString(tree);
  }

  /** Like {@link URI#create}, which accepts any port, and whose error would quote a secret. */
  public static URI parseUrl(String text) {
    URI url;
    try {
      url = new URI(text);
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(
          "the URL is invalid: " + e.getReason() + " at index " + e.getIndex());
    }
    if (url.getPort() != -1) {
      Arguments.checkRange("port", url.getPort(), 1, 65_535);
    }
    return url;
  }

  @Override
  protected Object bindClass(String key, Class<?> type, @Nullable Range range, Node node) {
    if (type == Path.class) {
      if (YamlNodes.getText(key, node).isEmpty()) {
        throw createValueError(key, node, "a path");
      }
      return parseScalar(
          key, node, "a path", text -> file.toAbsolutePath().resolveSibling(text).normalize());
    }
    if (type == URI.class) {
      String text = YamlNodes.getText(key, node);
      try {
        return parseUrl(text);
      } catch (IllegalArgumentException e) {
        throw new ConfigException(node, key + ": " + e.getMessage());
      }
    }
    return type == Endpoint.class
        ? bindEndpoint(key, node)
        : super.bindClass(key, type, range, node);
  }

  private static Endpoint bindEndpoint(String key, Node node) {
    String text = YamlNodes.getText(key, node);
    // Jackson reads a missing port as 0, for which a listener would choose a random one.
    if (!ENDPOINT_PATTERN.matcher(text.strip()).matches()) {
      throw createValueError(key, node, "HOST:PORT");
    }
    try {
      return Json.MAPPER.treeToValue(StringNode.valueOf(text), Endpoint.class);
    } catch (JacksonException e) {
      throw createValueError(key, node, "HOST:PORT (" + Json.describeError(e) + ")");
    }
  }

  /** Returns {@code section} with the values of the variables that start with {@code prefix}. */
  private Node applyOverrides(String key, String prefix, Class<?> type, Node section) {
    Map<String, NodeTuple> entries = YamlNodes.getEntries(key, section);
    for (RecordComponent component : type.getRecordComponents()) {
      String name = toKey(component.getName());
      String variable = prefix + name.toUpperCase(Locale.ROOT);
      Class<?> valueType = component.getType();
      knownVariables.add(variable);
      String text = environment.get(variable);
      if (text != null) {
        boolean isStructured =
            isSection(valueType) || valueType == List.class || valueType == Map.class;
        Node value =
            isStructured
                ? YamlNodes.parseText(variable, text)
                : YamlNodes.createScalar(variable, text);
        entries.put(name, new NodeTuple(YamlNodes.createScalar(variable, name), value));
      }
      if (isSection(valueType)
          && environment.keySet().stream().anyMatch(each -> each.startsWith(variable + "_"))) {
        Node keyNode = YamlNodes.createScalar(variable + "_*", name);
        NodeTuple entry =
            entries.getOrDefault(
                name, new NodeTuple(keyNode, YamlNodes.createNull(variable + "_*")));
        Node value =
            applyOverrides(joinKey(key, name), variable + "_", valueType, entry.getValueNode());
        entries.put(name, new NodeTuple(entry.getKeyNode(), value));
      }
    }
    return YamlNodes.replaceEntries(section, entries);
  }

  private static JsonNode toTree(Object value) {
    if (value instanceof List<?> list) {
      return Json.MAPPER.createArrayNode().addAll(list.stream().map(ConfigLoader::toTree).toList());
    }
    if (!isSection(value.getClass())) {
      return Json.MAPPER.valueToTree(value instanceof Path ? value.toString() : value);
    }
    ObjectNode tree = Json.MAPPER.createObjectNode();
    for (RecordComponent component : value.getClass().getRecordComponents()) {
      Object child = readComponent(value, component);
      if (child != null) {
        tree.set(toKey(component.getName()), toTree(child));
      }
    }
    return tree;
  }

  private static @Nullable Object readComponent(Object value, RecordComponent component) {
    try {
      component.getAccessor().setAccessible(true);
      return component.getAccessor().invoke(value);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot read " + component, e);
    }
  }

  private static boolean isSection(Class<?> type) {
    return type.isRecord() && type != Endpoint.class;
  }
}
