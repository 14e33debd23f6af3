package com.sowatch.configuration;

import java.util.Optional;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.nodes.Node;

/** A YAML file is not usable. The message starts with the file and line, or with the variable. */
public final class ConfigException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public ConfigException(Node node, String message) {
    this(node.getStartMark(), message);
  }

  ConfigException(Optional<Mark> mark, String message) {
    super(mark.map(ConfigException::formatMark).orElse("") + message);
  }

  private static String formatMark(Mark mark) {
    return mark.getName() + (mark.getLine() < 0 ? "" : ":" + (mark.getLine() + 1)) + ": ";
  }
}
