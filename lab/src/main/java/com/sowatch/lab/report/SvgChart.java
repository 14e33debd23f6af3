package com.sowatch.lab.report;

import com.google.errorprone.annotations.FormatMethod;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Draws lines over the scored time, with the run's events marked. */
final class SvgChart {
  private static final int WIDTH = 640;
  private static final int LEFT = 62;
  private static final int RIGHT = WIDTH - 16;
  private static final int TOP = 20;
  private static final int BOTTOM = 180;
  private static final int MAX_LEGEND_ENTRIES = 16;

  /** Okabe and Ito's colours, which remain distinct with colour blindness. */
  private static final List<String> COLOURS =
      List.of("#0072b2", "#e69f00", "#009e73", "#d55e00", "#cc79a7", "#56b4e9", "#888888");

  private final StringBuilder html = new StringBuilder();
  private final double seconds;
  private final double valueStep;
  private final double maxValue;

  private SvgChart(double seconds, double highestValue) {
    this.seconds = Math.max(1, seconds);
    valueStep = chooseStep(highestValue > 0 ? highestValue / 5 : 0.25);
    maxValue = highestValue > 0 ? valueStep * Math.ceil(highestValue / valueStep) : 1;
  }

  /** Returns the chart and its legend. Charts with the same {@code highestValue} share an axis. */
  static String renderChart(
      String title, List<Chart.Line> lines, JsonNode run, double highestValue) {
    var chart = new SvgChart(run.path("scored_seconds").asDouble(1), highestValue);
    chart.append(
        "<svg viewBox=\"0 0 %d %d\" role=\"img\" aria-label=\"%s\">",
        WIDTH, BOTTOM + 24, HtmlPage.escapeText(title));
    chart.drawAxes();
    chart.drawEvents(run.path("events"));
    for (int i = 0; i < lines.size(); i++) {
      chart.drawLine(lines.get(i), COLOURS.get(i % COLOURS.size()));
    }
    chart.append("</svg><p class=\"legend\">");
    for (int i = 0;
        i < lines.size() && lines.size() > 1 && lines.size() <= MAX_LEGEND_ENTRIES;
        i++) {
      chart.append(
          "<span><i style=\"background:%s\"></i>%s</span> ",
          COLOURS.get(i % COLOURS.size()), HtmlPage.escapeText(lines.get(i).name()));
    }
    return chart.html.append("</p>").toString();
  }

  private void drawAxes() {
    for (int tick = 0; tick <= Math.round(maxValue / valueStep); tick++) {
      double value = tick * valueStep;
      append(
          "<path class=\"grid\" d=\"M%d %.1fH%d\"/><text x=\"%d\" y=\"%.1f\""
              + " text-anchor=\"end\">%s</text>",
          LEFT,
          getY(value),
          RIGHT,
          LEFT - 6,
          getY(value) + 4,
          valueStep >= 1 ? Figure.formatCount(value) : Figure.formatNumber(value));
    }
    int stepSeconds =
        (int)
            (seconds > 240 ? 60 * Math.ceil(seconds / 480) : chooseStep(Math.max(1, seconds / 8)));
    for (int second = 0; second <= seconds; second += stepSeconds) {
      append(
          "<text x=\"%.1f\" y=\"%d\" text-anchor=\"middle\">%d:%02d</text>",
          getX(second), BOTTOM + 16, second / 60, second % 60);
    }
  }

  /** Markers are numbered as in the page's list of events. */
  private void drawEvents(JsonNode events) {
    int number = 0;
    for (var entry : HtmlPage.groupEvents(events).entrySet()) {
      double x = getX(entry.getKey());
      append(
          "<g class=\"event\"><title>%s</title><path d=\"M%.1f %dV%d\"/>"
              + "<text x=\"%.1f\" y=\"%d\" text-anchor=\"middle\">%d</text></g>",
          HtmlPage.escapeText(entry.getValue()), x, TOP - 4, BOTTOM, x, TOP - 8, ++number);
    }
  }

  private void drawLine(Chart.Line line, String colour) {
    append("<path class=\"line\" stroke=\"%s\" d=\"", colour);
    boolean isConnected = false;
    for (int i = 0; i < line.values().size(); i++) {
      double value = line.values().get(i);
      if (Double.isFinite(value)) {
        // The zero-length segment makes an isolated value visible.
        append(
            "%s%.1f %.1f%s",
            isConnected ? "L" : "M",
            getX(Math.min(seconds, (i + 0.5) * line.stepSeconds())),
            getY(value),
            isConnected ? "" : "h0");
      }
      isConnected = Double.isFinite(value);
    }
    append("\"><title>%s</title></path>", HtmlPage.escapeText(line.name()));
  }

  private double getX(double second) {
    return LEFT + (RIGHT - LEFT) * second / seconds;
  }

  private double getY(double value) {
    return BOTTOM - (BOTTOM - TOP) * value / maxValue;
  }

  @FormatMethod
  private void append(String format, Object... arguments) {
    html.append(String.format(Locale.ROOT, format, arguments));
  }

  /** Returns the smallest of 1, 2 and 5 times a power of ten that is at least {@code minimum}. */
  private static double chooseStep(double minimum) {
    double power = Math.pow(10, Math.floor(Math.log10(minimum)));
    return power * IntStream.of(1, 2, 5).filter(m -> m * power >= minimum).findFirst().orElse(10);
  }
}
