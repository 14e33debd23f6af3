package com.sowatch.service.config;

import com.sowatch.protocol.Endpoint;
import com.sowatch.service.Json;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;
import tools.jackson.dataformat.yaml.YAMLMapper;
import tools.jackson.dataformat.yaml.YAMLWriteFeature;

/**
 * Maps a YAML file to a record.
 *
 * <p>The component {@code admin.listenAddress} of the role {@code tracker} is read from the
 * environment variable {@code SOWATCH_TRACKER_ADMIN_LISTEN_ADDRESS}, else from the key {@code
 * listen_address} under {@code admin}, else from its {@link Default}. Without any, it must be
 * {@link Nullable}. A relative {@link Path} is resolved against the file's directory. A record
 * validates itself by throwing {@link IllegalArgumentException} with a message that starts with the
 * component's name.
 */
public final class ConfigLoader {
  private static final YAMLMapper YAML =
      YAMLMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(YAMLWriteFeature.MINIMIZE_QUOTES)
          .disable(YAMLWriteFeature.WRITE_DOC_START_MARKER)
          .build();

  private final Path file;
  private final String variablePrefix;
  private final Map<String, String> environment;
  private final Map<String, Integer> lineByKey = new HashMap<>();
  private final Set<String> knownVariables = new HashSet<>();

  private ConfigLoader(Path file, String role, Map<String, String> environment) {
    this.file = file;
    this.environment = environment;
    variablePrefix = "SOWATCH_" + role.toUpperCase(Locale.ROOT) + "_";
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
    var loader = new ConfigLoader(file, role, environment);
    T config = type.cast(loader.bindRecord(type, loader.parseFile(), ""));
    for (String variable : environment.keySet()) {
      if (variable.startsWith(loader.variablePrefix) && !loader.knownVariables.contains(variable)) {
        throw new IllegalArgumentException(variable + " names no setting of a " + role);
      }
    }
    return config;
  }

  /** Returns the values of {@code config} as a tree, with each {@link Secret} hidden. */
  public static JsonNode describeConfig(Record config) {
    return toTree(config, true);
  }

  /** Writes a file that {@link #loadConfig} reads back as {@code config}. */
  public static void writeConfig(Path file, Record config) throws IOException {
    Files.writeString(file, formatYaml(toTree(config, false)));
  }

  public static String formatYaml(JsonNode tree) {
    return YAML.writeValueAsString(tree);
  }

  private JsonNode parseFile() throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + ": is a directory; expected a YAML file");
    }
    byte[] content = Files.readAllBytes(file);
    try (JsonParser parser = YAML.createParser(content)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token == JsonToken.PROPERTY_NAME) {
          lineByKey.put(
              parser.streamReadContext().pathAsPointer().toString().substring(1).replace('/', '.'),
              parser.currentTokenLocation().getLineNr());
        }
      }
      return YAML.readTree(content);
    } catch (JacksonException e) {
      // Later lines of the parser's message quote the file, which may hold a secret.
      throw new IllegalArgumentException(
          "%s%s: invalid YAML: %s"
              .formatted(
                  file,
                  e.getLocation() == null ? "" : ":" + e.getLocation().getLineNr(),
                  e.getOriginalMessage().lines().findFirst().orElse("")));
    }
  }

  private Object bindRecord(Class<?> type, JsonNode node, String prefix) {
    RecordComponent[] components = type.getRecordComponents();
    List<String> names = Arrays.stream(components).map(each -> toKey(each.getName())).toList();
    if (!node.isObject() && !isAbsent(node)) {
      throw createError(
          prefix.isEmpty() ? "the file" : prefix.substring(0, prefix.length() - 1),
          "must be a mapping with the keys " + names);
    }
    for (String name : node.propertyNames()) {
      if (!names.contains(name)) {
        throw createError(prefix + name, "is unknown; expected one of " + names);
      }
    }
    @Nullable Object[] values = new Object[components.length];
    for (int i = 0; i < values.length; i++) {
      values[i] = bindComponent(components[i], node.path(names.get(i)), prefix + names.get(i));
    }
    try {
      Constructor<?> constructor =
          type.getDeclaredConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      return constructor.newInstance(values);
    } catch (ReflectiveOperationException e) {
      if (!(e.getCause() instanceof IllegalArgumentException cause)) {
        throw new IllegalStateException("cannot construct " + type, e);
      }
      String[] words = String.valueOf(cause.getMessage()).split(" ", 2);
      throw createError(prefix + toKey(words[0]), words[words.length - 1]);
    }
  }

  private @Nullable Object bindComponent(RecordComponent component, JsonNode fileNode, String key) {
    Class<?> type = component.getType();
    boolean isSection = isSection(type);
    String variable = toVariable(key);
    knownVariables.add(variable);
    String override = environment.get(variable);
    Default defaultValue = component.getAnnotation(Default.class);
    JsonNode node = fileNode;
    try {
      if (override != null) {
        boolean isStructured =
            isSection || Collection.class.isAssignableFrom(type) || type == Map.class;
        node = isStructured ? YAML.readTree(override) : StringNode.valueOf(override);
      } else if (isAbsent(node) && defaultValue != null) {
        node = YAML.readTree(defaultValue.value());
      }
      if (isAbsent(node)
          && environment.keySet().stream()
              .noneMatch(name -> isSection && name.startsWith(variable + "_"))) {
        if (component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
          return null;
        }
        throw createError(key, "is required");
      }
      return isSection
          ? bindRecord(type, node, key + ".")
          : bindValue(component.getGenericType(), node);
    } catch (JacksonException e) {
      if (component.isAnnotationPresent(Secret.class)) {
        throw createError(key, "is invalid");
      }
      throw createError(
          key, "is %s; expected %s".formatted(node, describeType(type, Json.describeError(e))));
    }
  }

  private Object bindValue(Type type, JsonNode node) {
    if (type.equals(Path.class)) {
      return file.toAbsolutePath()
          .resolveSibling(Json.MAPPER.treeToValue(node, String.class))
          .normalize();
    }
    return Json.MAPPER.treeToValue(node, Json.MAPPER.constructType(type));
  }

  private static String describeType(Class<?> type, String cause) {
    return switch (type.getSimpleName()) {
      case "int", "long", "Integer", "Long" -> "a whole number";
      case "double", "Double" -> "a number";
      case "boolean" -> "true or false";
      case "String", "Path" -> "text";
      case "Endpoint" -> "HOST:PORT (" + cause + ")";
      default -> "a valid " + type.getSimpleName() + " (" + cause + ")";
    };
  }

  private IllegalArgumentException createError(String key, String problem) {
    String origin = file.toString();
    if (environment.containsKey(toVariable(key))) {
      origin = toVariable(key);
    } else if (lineByKey.containsKey(key)) {
      origin += ":" + lineByKey.get(key);
    }
    return new IllegalArgumentException(origin + ": " + key + " " + problem);
  }

  private static JsonNode toTree(Object value, boolean hidesSecrets) {
    if (!isSection(value.getClass())) {
      return Json.MAPPER.valueToTree(value instanceof Path ? value.toString() : value);
    }
    ObjectNode tree = Json.MAPPER.createObjectNode();
    for (RecordComponent component : value.getClass().getRecordComponents()) {
      Object child = readComponent(value, component);
      if (child != null) {
        boolean isHidden = hidesSecrets && component.isAnnotationPresent(Secret.class);
        tree.set(toKey(component.getName()), toTree(isHidden ? "(hidden)" : child, hidesSecrets));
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

  private static boolean isAbsent(JsonNode node) {
    return node.isMissingNode() || node.isNull();
  }

  private String toVariable(String key) {
    return variablePrefix + key.replace('.', '_').toUpperCase(Locale.ROOT);
  }

  private static String toKey(String componentName) {
    return componentName.replaceAll("(?<=[a-z0-9])([A-Z])", "_$1").toLowerCase(Locale.ROOT);
  }
}
