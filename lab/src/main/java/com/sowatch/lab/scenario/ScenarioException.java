package com.sowatch.lab.scenario;

import org.snakeyaml.engine.v2.nodes.Node;

/** A scenario file is not usable. The message names the file and the line. */
public final class ScenarioException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  ScenarioException(String message, Throwable cause) {
    super(message, cause);
  }

  ScenarioException(Node node, String message) {
    super(
        node.getStartMark().map(mark -> mark.getName() + ":" + (mark.getLine() + 1)).orElse("")
            + ": "
            + message);
  }
}
