package com.sowatch.lab.scenario;

import com.sowatch.configuration.ConfigException;
import com.sowatch.configuration.YamlNodes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;

/** Reads scenario files. */
public final class ScenarioLoader {
  private static final String EXTENDS_KEY = "extends";

  private ScenarioLoader() {}

  /**
   * Reads {@code file} and the files that it extends.
   *
   * @throws ConfigException if they are not a valid scenario
   */
  public static Scenario loadScenario(Path file) throws IOException {
    ScenarioBinder binder = new ScenarioBinder();
    Scenario scenario = binder.bindDocument(Scenario.class, readMergedNode(file, new HashSet<>()));
    new TimelineValidator(scenario, binder).validateTimeline();
    return scenario;
  }

  private static Node readMergedNode(Path file, Set<Path> visitedFiles) throws IOException {
    visitedFiles.add(file.toRealPath());
    Node node = YamlNodes.parseFile(file);
    Map<String, NodeTuple> entries = YamlNodes.getEntries("a scenario", node);
    NodeTuple extension = entries.remove(EXTENDS_KEY);
    if (extension == null) {
      return node;
    }
    Path baseFile = file.resolveSibling(YamlNodes.getText(EXTENDS_KEY, extension.getValueNode()));
    if (!Files.isRegularFile(baseFile)) {
      throw new ConfigException(extension.getValueNode(), baseFile + " is not a file");
    }
    if (visitedFiles.contains(baseFile.toRealPath())) {
      throw new ConfigException(extension.getValueNode(), baseFile + " extends itself");
    }
    return YamlNodes.mergeNodes(
        readMergedNode(baseFile, visitedFiles), YamlNodes.replaceEntries(node, entries));
  }
}
