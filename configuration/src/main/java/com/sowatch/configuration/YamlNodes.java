package com.sowatch.configuration;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.common.FlowStyle;
import org.snakeyaml.engine.v2.common.ScalarStyle;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.Tag;
import org.snakeyaml.engine.v2.schema.CoreSchema;

/** Reads and merges YAML nodes, which remember their file and line. */
public final class YamlNodes {
  private static final Pattern UNICODE_SPACE_PATTERN = Pattern.compile("[\\p{Zs}&&[^ ]]");

  private YamlNodes() {}

  /** Parses a file in UTF-8, or in UTF-16 with a byte order mark. An empty file is a null node. */
  public static Node parseFile(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + ": is a directory; expected a YAML file");
    }
    return parseBytes(file.toString(), Files.readAllBytes(file));
  }

  static Node parseText(String origin, String text) {
    return parseBytes(origin, text.getBytes(UTF_8));
  }

  static Node createScalar(String origin, String text) {
    return new ScalarNode(
        Tag.STR, true, text, ScalarStyle.PLAIN, createMark(origin), Optional.empty());
  }

  static Node createNull(String origin) {
    return new ScalarNode(
        Tag.NULL, true, "", ScalarStyle.PLAIN, createMark(origin), Optional.empty());
  }

  static boolean isNull(Node node) {
    return node.getTag().equals(Tag.NULL);
  }

  public static String getText(String key, Node node) {
    if (!(node instanceof ScalarNode scalar)) {
      throw new ConfigException(node, key + " must be a single value");
    }
    return scalar.getValue();
  }

  /** Returns a modifiable copy of a mapping's entries, in order. A null node has none. */
  public static Map<String, NodeTuple> getEntries(String key, Node node) {
    if (isNull(node)) {
      return new LinkedHashMap<>();
    }
    String subject = key.isEmpty() ? "the file" : key;
    if (!(node instanceof MappingNode mapping)) {
      throw new ConfigException(node, subject + " must be a mapping");
    }
    if (node.isRecursive()) {
      throw new ConfigException(node, subject + " contains itself");
    }
    Map<String, NodeTuple> entries = new LinkedHashMap<>();
    for (NodeTuple entry : mapping.getValue()) {
      String name = getText("a key", entry.getKeyNode());
      if (entries.put(name, entry) != null) {
        throw new ConfigException(entry.getKeyNode(), "duplicate key '" + name + "'");
      }
    }
    return entries;
  }

  /** Merges mappings key by key. Any other {@code override} replaces {@code base}. */
  public static Node mergeNodes(Node base, Node override) {
    if (!(base instanceof MappingNode && override instanceof MappingNode)) {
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
    return replaceEntries(override, entries);
  }

  public static Node replaceEntries(Node node, Map<String, NodeTuple> entries) {
    return new MappingNode(
        Tag.MAP,
        true,
        new ArrayList<>(entries.values()),
        FlowStyle.AUTO,
        node.getStartMark(),
        node.getEndMark());
  }

  private static Node parseBytes(String origin, byte[] content) {
    LoadSettings settings =
        LoadSettings.builder().setLabel(origin).setSchema(new CoreSchema()).build();
    try {
      return new Compose(settings)
          .composeInputStream(new ByteArrayInputStream(content))
          .orElseGet(() -> createNull(origin));
    } catch (MarkedYamlEngineException e) {
      // The full message quotes the file, which may be a secret that was passed by mistake.
      throw new ConfigException(
          e.getProblemMark(), "invalid YAML: " + e.getProblem() + describeUnicodeSpace(content));
    } catch (YamlEngineException e) {
      String problem =
          e.getCause() instanceof CharacterCodingException
              ? "the text is not UTF-8"
              : e.getMessage();
      throw new ConfigException(createMark(origin), "invalid YAML: " + problem);
    }
  }

  /** Such a space, usually pasted from a web page, looks like an ordinary one in an editor. */
  private static String describeUnicodeSpace(byte[] content) {
    String text = new String(content, UTF_8);
    Matcher space = UNICODE_SPACE_PATTERN.matcher(text);
    return space.find()
        ? "; line %d has U+%04X, which YAML does not treat as a space"
            .formatted(
                text.substring(0, space.end()).lines().count(), text.codePointAt(space.start()))
        : "";
  }

  /** Returns a position without a line. */
  private static Optional<Mark> createMark(String origin) {
    return Optional.of(new Mark(origin, 0, -1, 0, new int[0], 0));
  }
}
