package com.sowatch.tracker.admin;

import com.sowatch.admin.SavingsReport;
import com.sowatch.http.Access;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.tracker.control.ControlPlane;
import com.sowatch.tracker.control.NodeRpc;
import com.sowatch.tracker.control.RepeatingTask;
import com.sowatch.tracker.report.ReportDeduplicator;
import com.sowatch.tracker.report.ReportDeduplicator.Answer;
import com.sowatch.tracker.report.ReportDeduplicator.Query;
import com.sowatch.tracker.report.SavingsReports;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The savings report, as JSON or CSV. */
public final class ReportRoutes {
  private static final NodeRpc.Method<Query, Answer> FIND_REPORTS =
      new NodeRpc.Method<>("reports.find", Query.class, Answer.class, Duration.ofSeconds(2));

  private ReportRoutes() {}

  /** Answers the other trackers' queries from now on, and returns the task that asks them. */
  public static RepeatingTask createDeduplicationTask(
      ControlPlane control, ReportDeduplicator deduplicator) {
    control.getRpc().registerHandler(FIND_REPORTS, deduplicator::answerQuery);
    return new RepeatingTask(
        "report-deduplication",
        ReportDeduplicator.RESOLUTION_INTERVAL,
        () -> {
          if (control.getLayout().hasValue()) {
            deduplicator.resolveReports(
                control.getLayout().getValue().getMemberIds(),
                (nodeIds, query) -> control.getRpc().callNodes(nodeIds, FIND_REPORTS, query));
          }
        });
  }

  public static void addRoutes(HttpService http, SavingsReports reports) {
    Routes.addJsonRoute(
        http, "GET", "/v1/reports/savings", Access.OPERATOR, call -> buildReport(reports, call));
    http.addRoute(
        "GET",
        "/v1/reports/savings.csv",
        Access.OPERATOR,
        call ->
            call.sendBytes(
                200,
                "text/csv; charset=utf-8",
                SavingsReports.formatCsv(buildReport(reports, call))));
  }

  private static SavingsReport buildReport(SavingsReports reports, HttpCall call)
      throws HttpError, InterruptedException {
    call.checkQueryNames(List.of("by", "period_seconds", "end", "timeline"));
    return reports.buildReport(
        Objects.requireNonNullElse(call.getQueryParameter("by"), "cohort"),
        parseEnd(call.getQueryParameter("end")),
        Routes.parseNumber(
            "period_seconds",
            Objects.requireNonNullElse(call.getQueryParameter("period_seconds"), "3600"),
            SavingsReports.MIN_PERIOD_SECONDS,
            SavingsReports.MAX_PERIOD_SECONDS),
        Routes.parseFlag(call, "timeline"));
  }

  private static Instant parseEnd(@Nullable String text) {
    Instant now = Instant.now();
    try {
      Instant end = text == null ? now : Instant.parse(text);
      if (end.isAfter(now.plusSeconds(60)) || end.isBefore(Instant.EPOCH)) {
        throw new IllegalArgumentException("end is " + text + "; expected a time from 1970 to now");
      }
      return end;
    } catch (DateTimeParseException _) {
      throw new IllegalArgumentException(
          "end is \"" + text + "\"; expected a time such as 2027-01-31T00:00:00Z");
    }
  }
}
