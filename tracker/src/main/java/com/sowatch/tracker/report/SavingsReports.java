package com.sowatch.tracker.report;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.sowatch.admin.SavingsReport;
import com.sowatch.http.HttpError;
import java.net.URI;
import java.time.Instant;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.dataformat.csv.CsvMapper;

/** Answers requests for savings reports. */
public final class SavingsReports {
  public static final int MIN_PERIOD_SECONDS = 10;
  public static final int MAX_PERIOD_SECONDS = 400 * 86_400;

  private static final CsvMapper CSV =
      CsvMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  private final @Nullable URI prometheusUrl;
  private final String clusterId;
  private final IntFunction<@Nullable String> titleNames;

  public SavingsReports(
      @Nullable URI prometheusUrl, String clusterId, IntFunction<@Nullable String> titleNames) {
    this.prometheusUrl = prometheusUrl;
    this.clusterId = clusterId;
    this.titleNames = titleNames;
  }

  public SavingsReport buildReport(String by, Instant end, long periodSeconds, boolean hasTimeline)
      throws HttpError, InterruptedException {
    if (!by.matches("isp|title|cohort")) {
      throw new IllegalArgumentException("by is \"" + by + "\"; expected isp, title or cohort");
    }
    if (prometheusUrl == null) {
      throw new HttpError(
          501,
          "reports need a Prometheus that scrapes the trackers: set prometheus_url in tracker.yaml."
              + " For `cluster up`, install prometheus on the PATH and start it again");
    }
    try (var prometheus = new PrometheusClient(prometheusUrl)) {
      return new SavingsQuery(prometheus, clusterId, by, Period.divide(end, periodSeconds))
          .buildReport(
              by.equals("title") ? this::findTitleName : UnaryOperator.identity(), hasTimeline);
    }
  }

  /** Returns the rows and then the total. Each has the period and the whole report's caveats. */
  public static byte[] formatCsv(SavingsReport report) {
    SavingsReport.PossibleDuplicates duplicates = report.possibleDuplicates();
    return CSV.writer(CSV.schemaFor(CsvRow.class).withHeader())
        .writeValueAsBytes(
            Stream.concat(report.rows().stream(), Stream.of(report.total()))
                .map(row ->
                    new CsvRow(
                        row.withName(escapeFormula(row.name())),
                        report.start().toString(),
                        report.end().toString(),
                        !report.gaps().isEmpty(),
                        duplicates == null ? 0 : duplicates.byteCount()))
                .toList());
  }

  private record CsvRow(
      @JsonUnwrapped SavingsReport.Row row,
      String start,
      String end,
      boolean hasGap,
      long totalPossibleDuplicateBytes) {}

  /** A spreadsheet evaluates a cell with such a first character, even if it is quoted. */
  private static String escapeFormula(String name) {
    return name.replaceFirst("^[=+@-]", "'$0");
  }

  private String findTitleName(String label) {
    return label.matches("[0-9]{1,7}")
        ? Objects.requireNonNullElse(titleNames.apply(Integer.parseInt(label)), "#" + label)
        : label;
  }
}
