package com.sowatch.lab.report;

import com.google.common.html.HtmlEscapers;
import java.util.List;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Renders reports side by side, as one page without scripts or external resources. */
public final class HtmlPage {
  private static final String HEAD =
      """
      <!DOCTYPE html>
      <html lang="en"><head><meta charset="utf-8">
      <meta name="viewport" content="width=device-width, initial-scale=1">
      <meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
      <style>
      :root { color-scheme: light dark; }
      body { font: 14px/1.45 system-ui, sans-serif; margin: 24px auto; padding: 0 24px; max-width: 1500px;
             overflow-wrap: anywhere; }
      h1 { font-size: 22px; } h2 { font-size: 16px; margin: 24px 0 4px; } h3 { font-size: 13px; margin: 4px 0; }
      table { border-collapse: collapse; font-variant-numeric: tabular-nums; }
      th, td { padding: 3px 14px; border-bottom: 1px solid #8884; text-align: right; }
      th:first-child { text-align: left; padding-left: 0; } tbody th { font-weight: normal; }
      .met { color: #00875a; font-weight: 600; } .missed { color: #d43f00; font-weight: 600; }
      .columns { display: grid; gap: 0 24px; grid-template-columns: repeat(auto-fit, minmax(min(400px, 100%), 1fr)); }
      svg { width: 100%; max-width: 760px; } svg text { font-size: 12px; fill: currentColor; }
      .grid { stroke: #8884; } .event path { stroke: #888; stroke-dasharray: 3 3; }
      .line { fill: none; stroke-width: 1.6; stroke-linejoin: round; stroke-linecap: round; }
      .legend { margin: 0; font-size: 12px; } .legend span { margin-right: 10px; white-space: nowrap; }
      .legend i { display: inline-block; width: 10px; height: 10px; margin-right: 4px; }
      </style>
      """;

  private final StringBuilder html = new StringBuilder(HEAD);
  private final List<Report> reports;

  private HtmlPage(List<Report> reports) {
    this.reports = reports;
  }

  public static String renderPage(List<Report> reports) {
    var page = new HtmlPage(reports);
    String title =
        reports.stream()
            .map(report -> report.json().at("/run/scenario").asString(""))
            .distinct()
            .collect(Collectors.joining(", ", "Sowatch lab: ", ""));
    page.appendElement("title", title);
    page.html.append("</head><body>");
    page.appendElement("h1", title);
    page.html.append("<div class=\"columns\">");
    page.appendTable();
    page.appendNotes();
    page.html.append(reports.size() == 1 ? "</div><div class=\"columns\">" : "</div><div>");
    Chart.ALL.forEach(page::appendChart);
    return page.html.append("</div></body></html>\n").toString();
  }

  static String escapeText(String text) {
    return HtmlEscapers.htmlEscaper().escape(text);
  }

  /** Returns the labels of the events, joined for each distinct second. */
  static SortedMap<Double, String> groupEvents(JsonNode events) {
    SortedMap<Double, String> labels = new TreeMap<>();
    for (JsonNode event : events) {
      labels.merge(
          event.path("second").asDouble(0),
          event.path("label").asString(""),
          (a, b) -> a + ", " + b);
    }
    return labels;
  }

  private void appendTable() {
    html.append("<div><table><thead><tr><th></th>");
    reports.forEach(report -> appendElement("th", getColumnName(report)));
    html.append("</tr></thead><tbody><tr><th>Verdict</th>");
    for (Report report : reports) {
      html.append(report.isGateMet() ? "<td class=\"met\">" : "<td class=\"missed\">");
      html.append(report.formatVerdict()).append("</td>");
    }
    html.append("</tr>\n");
    for (Figure figure : Figure.ALL) {
      if (reports.stream().anyMatch(report -> figure.formatValue(report.json()) != null)) {
        html.append("<tr>");
        appendElement("th", figure.label());
        for (Report report : reports) {
          appendElement("td", Objects.requireNonNullElse(figure.formatValue(report.json()), "–"));
        }
        html.append("</tr>\n");
      }
    }
    html.append("</tbody></table></div>");
  }

  private void appendNotes() {
    html.append("<div>");
    for (Report report : reports) {
      appendElement("h3", report.formatTitle());
      html.append("<ul>");
      appendElement("li", report.json().path("model").asString(""));
      report.listNotes().forEach(note -> appendElement("li", note));
      html.append("</ul>\n");
    }
    for (JsonNode events :
        reports.stream().map(report -> report.json().at("/run/events")).distinct().toList()) {
      if (!events.isEmpty()) {
        html.append("<h3>Events</h3><ol>");
        groupEvents(events)
            .forEach((second, labels) ->
                appendElement("li", Figure.formatCount(second) + " s: " + labels));
        html.append("</ol>\n");
      }
    }
    html.append("</div>");
  }

  private void appendChart(Chart chart) {
    List<List<Chart.Line>> columns =
        reports.stream()
            .map(report -> chart.lineReader().apply(report.json().path("series")))
            .toList();
    OptionalDouble highestValue =
        columns.stream()
            .flatMap(List::stream)
            .flatMap(line -> line.values().stream())
            .mapToDouble(Double::doubleValue)
            .filter(Double::isFinite)
            .max();
    if (highestValue.isEmpty()) {
      return;
    }
    html.append("<section>");
    appendElement("h2", chart.title());
    html.append("<div class=\"columns\">");
    for (int i = 0; i < reports.size(); i++) {
      html.append("<div>");
      if (reports.size() > 1) {
        appendElement("h3", getColumnName(reports.get(i)));
      }
      html.append(
          SvgChart.renderChart(
              chart.title(),
              columns.get(i),
              reports.get(i).json().path("run"),
              highestValue.getAsDouble()));
      html.append("</div>\n");
    }
    html.append("</div></section>");
  }

  /** Names a report by its policy, and by whatever else differs between the reports. */
  private String getColumnName(Report report) {
    return Stream.of("scenario", "policy", "mode", "scale", "seed")
        .filter(key ->
            key.equals("policy")
                || reports.stream()
                        .map(other -> other.json().path("run").path(key))
                        .distinct()
                        .count()
                    > 1)
        .map(key -> report.json().path("run").path(key).asString(""))
        .collect(Collectors.joining(", "));
  }

  private void appendElement(String tag, String text) {
    html.append("<%s>%s</%s>".formatted(tag, escapeText(text), tag));
  }
}
