package com.sowatch.tracker.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.admin.SavingsReport;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SavingsReportsTest {
  @Test
  void csvHasNoNameThatASpreadsheetEvaluates() {
    List<SavingsReport.Row> rows =
        Stream.of("=1+1", "@other", "-2", "+2", "a=b").map(new Sums()::createRow).toList();
    SavingsReport.Row total = new Sums().createRow("(total)");
    var report =
        new SavingsReport(
            "title", Instant.EPOCH, Instant.EPOCH, total, rows, List.of(), null, List.of());

    String csv = new String(SavingsReports.formatCsv(report), UTF_8).replace("\"", "");

    assertThat(csv).startsWith("name,peer_bytes,");
    assertThat(csv.lines().skip(1).map(line -> line.substring(0, line.indexOf(",0,"))))
        .containsExactly("'=1+1", "'@other", "'-2", "'+2", "a=b", "(total)");
  }
}
