package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.Relay;
import com.sowatch.protocol.SourceFailure;
import com.sowatch.protocol.Ticket;
import org.junit.jupiter.api.Test;

class FailureReportsTest {
  private static final Ticket TICKET = new Ticket(1, 10_000, Relay.VIEWER_END, 1, 30_000, 0, 0);

  @Test
  void failedCircuitAccusesNobodyAndAvoidsTheSourceOnlyBehindAThirdRelay() {
    var reports = new FailureReports();

    reports.addCircuitFailure(0, 7, new Relay(1, TICKET), 0);
    reports.addCircuitFailure(0, 7, new Relay(2, TICKET), 0);
    assertThat(reports.getFailures(0))
        .containsExactly(
            new SourceFailure(1, FailureKind.SUSPECTED),
            new SourceFailure(2, FailureKind.SUSPECTED));

    reports.addCircuitFailure(0, 7, new Relay(3, TICKET), 0);
    assertThat(reports.getFailures(0))
        .allMatch(failure -> failure.kind() == FailureKind.SUSPECTED)
        .extracting(SourceFailure::sourceId)
        .containsExactly(1L, 2L, 3L, 7L);
  }

  @Test
  void repeatedFailureOfOneRelayDoesNotReportTheSource() {
    var reports = new FailureReports();

    reports.addCircuitFailure(0, 7, new Relay(1, TICKET), 0);
    reports.addCircuitFailure(0, 7, new Relay(1, TICKET), 35_000);
    reports.addCircuitFailure(0, 7, new Relay(1, TICKET), 70_000);

    assertThat(reports.getFailures(0)).extracting(SourceFailure::sourceId).containsOnly(1L);
  }
}
