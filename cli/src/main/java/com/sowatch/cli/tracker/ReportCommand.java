package com.sowatch.cli.tracker;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.SavingsReport;
import com.sowatch.cli.AdminOptions;
import com.sowatch.cli.OutputOptions;
import com.sowatch.http.IdleWatchdog;
import com.sowatch.protocol.io.Json;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Reports on what viewers have received. */
@Command(name = "report", description = "Report on delivery, from the history in Prometheus.")
public final class ReportCommand {
  /** The tracker runs several queries, of which one can take 30 s. */
  private static final Duration TIMEOUT = Duration.ofSeconds(100);

  private static final Pattern PERIOD = Pattern.compile("([0-9]{1,8})([smhd])");

  @Command(
      name = "savings",
      description = "Show bytes by source, offload, cross-ISP share, startup and rebuffering.")
  void reportSavings(
      @Option(
              names = "--by",
              paramLabel = "isp|title|cohort",
              defaultValue = "cohort",
              description = "Default: cohort.")
          String by,
      @Option(
              names = "--period",
              paramLabel = "DURATION",
              defaultValue = "1h",
              description = "Such as 90s, 10m, 24h or 7d. Default: 1h.")
          String period,
      @Option(
              names = "--end",
              paramLabel = "TIME",
              description = "Such as 2027-01-31T00:00:00Z. Default: now.")
          @Nullable String end,
      @Option(names = "--csv", description = "Print the rows as CSV.") boolean isCsv,
      @Mixin AdminOptions admin,
      @Mixin OutputOptions output)
      throws IOException {
    if (isCsv && output.isJson()) {
      throw new IllegalArgumentException("--csv and --json exclude each other");
    }
    String query =
        "?by=" + AdminClient.encodeText(by) + "&period_seconds=" + parsePeriodSeconds(period);
    try (AdminClient client = admin.createClient()) {
      String endQuery = end == null ? "" : "&end=" + AdminClient.encodeText(end);
      SavingsReport report =
          Json.MAPPER.readValue(
              fetchText(client, "/v1/reports/savings" + query + endQuery), SavingsReport.class);
      output.printResult(
          report,
          isCsv
              ? fetchText(client, "/v1/reports/savings.csv" + query + "&end=" + report.end())
              : formatReport(report));
      for (SavingsReport.Gap gap : report.gaps()) {
        output.printWarning(
            "the data has a gap between %s and %s: %s"
                .formatted(gap.start(), gap.end(), gap.cause()));
      }
      SavingsReport.PossibleDuplicates duplicates = report.possibleDuplicates();
      if (duplicates != null) {
        output.printWarning(
            "up to %s, in %d of the viewers' reports, may be counted twice: a tracker could not say whether it had counted them"
                .formatted(formatBytes(duplicates.byteCount()), duplicates.reportCount()));
      }
    }
  }

  private static String fetchText(AdminClient client, String path) throws IOException {
    try (InputStream body =
        IdleWatchdog.guardInput(
            client.sendRequest(path, request -> request.timeout(TIMEOUT)).body(),
            IdleWatchdog.DEFAULT_TIMEOUT)) {
      return new String(body.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private static long parsePeriodSeconds(String text) {
    Matcher matcher = PERIOD.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "--period is \"" + text + "\"; expected a whole number and s, m, h or d");
    }
    return Long.parseLong(matcher.group(1))
        * switch (matcher.group(2)) {
          case "d" -> 86_400;
          case "h" -> 3_600;
          case "m" -> 60;
          default -> 1;
        };
  }

  private static String formatReport(SavingsReport report) {
    var table =
        new TextTable(
            report.by().toUpperCase(Locale.ROOT),
            "PEERS",
            "SERVERS",
            "ORIGINS",
            "OFFLOAD",
            "CROSS-ISP",
            "HOURS",
            "STARTS",
            "STARTUP",
            "STALLS",
            "REBUFFERING");
    Stream.concat(report.rows().stream(), Stream.of(report.total()))
        .forEach(row ->
            table.addRow(
                row.name(),
                formatBytes(row.peerBytes()),
                formatBytes(row.serverBytes()),
                formatBytes(row.originBytes()),
                formatNumber("%.1f%%", row.offload(), 100),
                formatNumber("%.1f%%", row.crossIspShare(), 100),
                formatNumber("%,.2f", row.viewingSeconds(), 1 / 3_600.0),
                row.startupCount(),
                formatNumber("%.2f s", row.meanStartupSeconds(), 1),
                row.stallCount(),
                formatNumber("%.3f%%", row.rebufferingShare(), 100)));
    return "From %s to %s:\n\n%s".formatted(report.start(), report.end(), table);
  }

  private static String formatBytes(long byteCount) {
    return byteCount < 1e10
        ? formatNumber("%,.1f MB", (double) byteCount, 1e-6)
        : formatNumber("%,.1f GB", (double) byteCount, 1e-9);
  }

  private static String formatNumber(String format, @Nullable Double value, double factor) {
    return value == null ? "-" : String.format(Locale.ROOT, format, value * factor);
  }
}
