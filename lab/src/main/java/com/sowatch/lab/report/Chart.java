package com.sowatch.lab.report;

import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** One kind of chart: its title, and how to get its lines from a report's series. */
record Chart(String title, Function<JsonNode, List<Line>> lineReader) {
  /** Values at a fixed step from the start of scoring. NaN was not measured. */
  record Line(String name, int stepSeconds, List<Double> values) {}

  static final List<Chart> ALL =
      List.of(
          new Chart("Late pieces, % of pieces due in each second", Chart::readLateShares),
          new Chart("Bytes by source, Gbit/s", Chart::readBytes),
          new Chart("List latency, ms", Chart::readLatencies),
          new Chart(
              "Load per tracker, exchanges/s",
              series -> readLines(series.path("tracker_exchanges"), 1)),
          new Chart(
              "CPU per tracker, cores", series -> readLines(series.path("tracker_cpu_ms"), 0.001)),
          new Chart(
              "Refusals/s",
              series ->
                  List.of(
                      readLine("lists refused", series.path("refused_list_requests"), 1, 1),
                      readLine("lists deferred", series.path("deferred_list_requests"), 1, 1),
                      readLine("transfers refused", series.path("refused_transfers"), 1, 1))),
          new Chart(
              "Viewers", series -> List.of(readLine("viewers", series.path("viewers"), 1, 1))));

  private static List<Line> readLateShares(JsonNode series) {
    JsonNode due = series.path("pieces");
    JsonNode late = series.path("late_pieces");
    return List.of(
        new Line(
            "late",
            1,
            IntStream.range(0, due.size())
                .mapToObj(
                    second -> 100 * late.path(second).asDouble(0) / due.path(second).asDouble(0))
                .toList()));
  }

  private static List<Line> readBytes(JsonNode series) {
    return List.of(
        readLine("peer, same ISP", series.path("local_peer_bytes"), 1, 8e-9),
        readLine("peer, other ISP", series.path("cross_isp_peer_bytes"), 1, 8e-9),
        readLine("server, same ISP", series.path("local_server_bytes"), 1, 8e-9),
        readLine("server, other ISP", series.path("cross_isp_server_bytes"), 1, 8e-9));
  }

  private static List<Line> readLatencies(JsonNode series) {
    int stepSeconds = series.path("latency_interval_seconds").asInt(1);
    return List.of(
        readLine("p50", series.path("list_p50_ms"), stepSeconds, 1),
        readLine("p99", series.path("list_p99_ms"), stepSeconds, 1));
  }

  private static List<Line> readLines(JsonNode seriesByName, double factor) {
    return seriesByName
        .propertyStream()
        .map(entry -> readLine(entry.getKey(), entry.getValue(), 1, factor))
        .toList();
  }

  private static Line readLine(String name, JsonNode values, int stepSeconds, double factor) {
    return new Line(
        name,
        stepSeconds,
        values
            .valueStream()
            .map(value -> value.isNumber() ? factor * value.asDouble() : Double.NaN)
            .toList());
  }
}
