package com.sowatch.lab.report;

import com.sowatch.lab.baseline.Policy;
import com.sowatch.lab.check.Measurements;
import com.sowatch.lab.check.Metric;
import com.sowatch.lab.check.Promise;
import com.sowatch.lab.check.RecorderSettings;
import com.sowatch.lab.check.Violation;
import com.sowatch.protocol.io.Json;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A run's JSON report. */
public record Report(JsonNode json) {
  private static final String FORMAT = "sowatch-lab-report/1";
  private static final String PROTOCOL_VIEWER_MODEL =
      "Protocol viewers computed their transfers, at a mean rate and without"
          + " taking a slot. Figures of pieces and bytes are those of the full viewers.";

  /** Scores a run whose checks are complete. */
  public static Report createReport(RunDescription run, RunResult result) {
    Measurements measurements = result.measurements();
    ObjectNode json = Json.MAPPER.createObjectNode().put("format", FORMAT).putPOJO("run", run);
    Scores.putScores(json, measurements);
    json.put("model", describeModel(run, measurements));
    ObjectNode violations = json.putObject("violations");
    for (Promise promise : Promise.values()) {
      violations.put(promise.getKey(), measurements.getViolationCount(promise));
    }
    json.put("violation_count", violations.valueStream().mapToLong(JsonNode::asLong).sum());
    ArrayNode examples = json.putArray("violation_examples");
    for (Violation violation : measurements.getViolationExamples()) {
      examples
          .addObject()
          .put("promise", violation.promise().getKey())
          .put("run_time_ms", violation.timeMs())
          .put("description", violation.description());
    }
    RecorderSettings settings = measurements.getSettings();
    json.putObject("checker")
        .put("source_share", settings.export() == null ? 1 : settings.export().sourceShare())
        .put("clock_tolerance_ms", settings.getClockToleranceMs())
        .put("audited_source_share", settings.auditShare());
    List<String> voidReasons = new ArrayList<>(result.voidReasons());
    if (measurements.getTotal(Metric.PIECES) == 0) {
      voidReasons.add("no piece was due while scoring");
    }
    if (measurements.getTotal(Metric.STARTED_AUDITS) > 0
        && measurements.getTotal(Metric.AUDITS) == 0) {
      voidReasons.add("no audit of holdings was answered");
    }
    if (run.policy().equals(Policy.SOWATCH.getName()) && measurements.getTotal(Metric.LISTS) == 0) {
      voidReasons.add("no list was received while scoring");
    }
    json.putPOJO("void_reasons", voidReasons);
    // Gate replaces both. They are added here so that they precede the long series.
    json.putObject("stability");
    json.putObject("gate");
    new TreeMap<>(result.extras()).forEach(json::putPOJO);
    Scores.putSeries(json.putObject("series"), measurements);
    var tree = (ObjectNode) Json.MAPPER.readTree(Json.toBytes(json));
    Gate.putVerdict(tree, run, null);
    return new Report(tree);
  }

  /**
   * Returns this report with its server share judged against {@code reference}, a run of the same
   * workload without faults.
   */
  public Report withReference(Report reference) {
    RunDescription run = Json.MAPPER.treeToValue(json.path("run"), RunDescription.class);
    reference.checkReferenceOf(run);
    ObjectNode copy = ((ObjectNode) json).deepCopy();
    Gate.putVerdict(copy, run, reference.json.path("series"));
    return new Report(copy);
  }

  /** Throws {@link IllegalArgumentException} unless this is {@code run} without its faults. */
  public void checkReferenceOf(RunDescription run) {
    JsonNode expected = Json.MAPPER.readTree(Json.toBytes(run));
    for (String key :
        List.of("scenario", "policy", "scale", "seed", "warm_up_seconds", "scored_seconds")) {
      if (!expected.path(key).equals(json.path("run").path(key))) {
        throw new IllegalArgumentException(
            "the reference's %s is %s; expected %s"
                .formatted(key, json.path("run").path(key), expected.path(key)));
      }
    }
    if (!json.at("/run/faults").isArray() || !json.at("/run/faults").isEmpty() || !isClean()) {
      throw new IllegalArgumentException(
          "the reference has faults or violations, or is void; run it with --without-faults");
    }
  }

  /** Reads what {@link #writeFiles} wrote. */
  public static Report readReport(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      JsonNode json = Json.MAPPER.readTree(input);
      if (!json.path("format").asString("").equals(FORMAT)) {
        throw new IOException(
            "%s: format is '%s'; expected %s"
                .formatted(file, json.path("format").asString(""), FORMAT));
      }
      return new Report(json);
    } catch (JacksonException e) {
      throw new IOException(file + ": not a lab report: " + Json.describeError(e), e);
    }
  }

  /** Writes the JSON to {@code file} and the HTML page beside it. Returns the page's path. */
  public Path writeFiles(Path file) throws IOException {
    Files.writeString(file, Json.toPrettyText(json) + "\n");
    Path page =
        file.resolveSibling(file.getFileName().toString().replaceFirst("\\.json$", "") + ".html");
    Files.writeString(page, HtmlPage.renderPage(List.of(this)));
    return page;
  }

  /** Returns whether the run is valid and kept every promise. It may still miss the gate. */
  public boolean isClean() {
    return json.path("violation_count").asLong() == 0 && json.path("void_reasons").isEmpty();
  }

  /** Returns the main figures, the verdict and the first violations, for a terminal. */
  public String formatSummary() {
    var text = new StringBuilder(formatTitle()).append('\n');
    for (Figure figure : Figure.ALL) {
      String value = figure.formatValue(json);
      if (value != null) {
        text.append("  %-34s %s%n".formatted(figure.label(), value));
      }
    }
    text.append(formatVerdict()).append('\n');
    listNotes().forEach(note -> text.append("  ").append(note).append('\n'));
    return text.toString().replaceAll("[\\p{Cntrl}&&[^\\n]]", " ");
  }

  String formatTitle() {
    JsonNode run = json.path("run");
    return "%s: %s, %s mode, scale %s, seed %s"
        .formatted(
            run.path("scenario").asString(""),
            run.path("policy").asString(""),
            run.path("mode").asString(""),
            Figure.formatNumber(run.path("scale").asDouble(0)),
            run.path("seed").asString(""));
  }

  boolean isGateMet() {
    return json.path("gate").path("is_met").asBoolean(false);
  }

  String formatVerdict() {
    if (!json.path("void_reasons").isEmpty()) {
      return "Void run";
    }
    return isGateMet() ? "Gate met" : "Gate missed";
  }

  /** Returns the reasons for the verdict, the first violations, and what limits the run's scope. */
  List<String> listNotes() {
    List<String> notes = new ArrayList<>();
    json.path("void_reasons").forEach(reason -> notes.add(reason.asString("")));
    json.path("gate").path("misses").forEach(miss -> notes.add(miss.asString("")));
    for (JsonNode example : json.path("violation_examples")) {
      notes.add(
          "%s at %s ms of the run: %s"
              .formatted(
                  example.path("promise").asString(""),
                  example.path("run_time_ms").asString(""),
                  example.path("description").asString("")));
    }
    json.path("run")
        .path("overrides")
        .forEach(option -> notes.add("run with " + option.asString("")));
    if (json.at("/clients/protocol_viewer").isObject()) {
      notes.add("figures of pieces and bytes are those of the full viewers");
    }
    double sourceShare = json.path("checker").path("source_share").asDouble(1);
    if (sourceShare < 1) {
      notes.add(
          "lists were checked against a sample of "
              + Figure.formatShare(sourceShare)
              + " of the sources");
    }
    return notes;
  }

  /** Says what was real and what was modelled. */
  private static String describeModel(RunDescription run, Measurements measurements) {
    return describeMode(run.mode())
        + (measurements.getMeanProtocolViewerCount() == 0 ? "" : " " + PROTOCOL_VIEWER_MODEL);
  }

  private static String describeMode(String mode) {
    return switch (mode) {
      case "cluster" ->
          "Trackers, datagrams and disks were real; delay, loss and transfers were modelled.";
      case "bytes" -> "Processes, pieces and transfers were real, on shaped links.";
      default -> "The logic was the product's; time, the network and replication were modelled.";
    };
  }
}
