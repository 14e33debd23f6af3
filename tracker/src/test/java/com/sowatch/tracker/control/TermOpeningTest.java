package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class TermOpeningTest {

  @Test
  void forcedLeaderReplacesItsUncommittedWritesEvenAfterInterruption() {
    var table = new ControlTable();
    table.applyTransaction(TermOpening.createTransaction(table, 1, null));
    var copy = new ControlTable();
    copy.applyPage(table.readAll(), true);
    copy.applyTransaction(TermOpening.createTransaction(copy, 2, null));
    copy.applyTransaction(new Transaction(Map.of(), Map.of("x/a", "acknowledged")));
    for (String key : new String[] {"x/a", "x/b", "x/c"}) {
      table.applyTransaction(new Transaction(Map.of(), Map.of(key, "uncommitted")));
    }

    TermOpening.planAdoption(table, copy, 1)
        .subList(0, 2)
        .forEach(page -> table.applyPage(page, false));
    TermOpening.planAdoption(table, copy, 1).forEach(page -> table.applyPage(page, false));
    table.applyTransaction(TermOpening.createTransaction(table, 2, "id"));

    assertThat(table.getValues("x/")).isEqualTo(Map.of("x/a", "acknowledged"));
    assertThat(ControlTable.getEpoch(table.getRevision())).isEqualTo(1);
  }

  @Test
  void onlyForcedLeaderStartsEpochWithoutBetterCopy() {
    var table = new ControlTable();
    table.applyTransaction(TermOpening.createTransaction(table, 1, null));
    assertThat(ControlTable.getEpoch(table.getRevision())).isZero();

    table.applyTransaction(TermOpening.createTransaction(table, 2, "id"));

    assertThat(ControlTable.getEpoch(table.getRevision())).isEqualTo(1);
    assertThat(TermOpening.hasRecovery(table, "id")).isTrue();
  }
}
