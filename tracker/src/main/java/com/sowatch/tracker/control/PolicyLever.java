package com.sowatch.tracker.control;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A field of the policy that the operator writes: one value, or the elements of a set. */
public enum PolicyLever {
  SERVER_PRICE("server_price", false),
  TRAVERSAL("traversal", false),
  COPY_BUDGET("copy_budget_percent", false),
  PEERS("peers/is_enabled", false),
  ROLLOUT("peers/rollout_percent", false),
  SERVER_ONLY_TITLES("peers/server_only_titles", true),
  SERVER_ONLY_ISPS("server_only_isps", true),
  EXCLUDED_SOURCES("excluded_source_ids", true),
  DRAINED_GROUPS("drained_group_names", true);

  /** The path in the policy's JSON. */
  public final String field;

  final boolean isSet;

  PolicyLever(String field, boolean isSet) {
    this.field = field;
    this.isSet = isSet;
  }

  /** Returns the subject of a write to {@code element} of this set. */
  public String formatSubject(String element) {
    return field + "/" + element;
  }

  static @Nullable PolicyLever findLever(String subject) {
    return Arrays.stream(values())
        .filter(
            each -> each.isSet ? subject.startsWith(each.field + "/") : subject.equals(each.field))
        .findAny()
        .orElse(null);
  }

  String parseElement(String subject) {
    return subject.substring(field.length() + 1);
  }

  /** Returns whether {@code value} allows less peer traffic than {@code otherValue}. */
  boolean restrictsPeers(String value, String otherValue) {
    return switch (this) {
      case PEERS -> value.equals("false") && otherValue.equals("true");
      case ROLLOUT -> Integer.parseInt(value) < Integer.parseInt(otherValue);
      case SERVER_ONLY_TITLES, SERVER_ONLY_ISPS ->
          value.equals("true") && otherValue.equals("false");
      default -> false;
    };
  }

  /** Returns the shell command that writes {@code value} to {@code subject}. */
  String formatCommand(String subject, String value) {
    String argument =
        ConflictAdvice.quoteArgument(isSet ? parseElement(subject) : value.replace("\"", ""));
    boolean isTrue = value.equals("true");
    String undoOption = isTrue ? "" : " --undo";
    return "sowatch policy "
        + switch (this) {
          case SERVER_PRICE -> "server-price " + argument;
          case TRAVERSAL -> "traversal " + argument;
          case COPY_BUDGET -> "copy-budget " + argument;
          case PEERS -> isTrue ? "peers on" : "peers off";
          case ROLLOUT -> "rollout " + argument;
          case SERVER_ONLY_TITLES -> (isTrue ? "peers off" : "peers on") + " --title=" + argument;
          case SERVER_ONLY_ISPS -> (isTrue ? "peers off" : "peers on") + " --isp=" + argument;
          case EXCLUDED_SOURCES -> "drain-server --force" + undoOption + " -- " + argument;
          case DRAINED_GROUPS -> "drain-cluster" + undoOption + " -- " + argument;
        };
  }
}
