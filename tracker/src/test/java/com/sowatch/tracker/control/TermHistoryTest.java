package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TermHistoryTest {
  private final ControlTable table = new ControlTable();
  private long term;

  @Test
  void positionGivesItsRevisionForSixteenTermsAndAcrossEpochs() {
    openTerm(table);
    writeValues(table, 3);
    TermHistory first = TermHistory.fromTable(table);
    table.applyTransaction(Transaction.createEpochStart(0));
    TermHistory second = TermHistory.fromTable(table);
    for (int count = 1; count < 16; count++) {
      openTerm(table);
    }

    TermHistory history = TermHistory.fromTable(table);
    assertThat(history.findRevision(first.getPosition())).isEqualTo(first.revision());
    assertThat(history.findRevision(second.getPosition())).isEqualTo(second.revision());
    assertThat(history.findRevision(history.getPosition() + 1)).isNull();
    openTerm(table);
    assertThat(TermHistory.fromTable(table).findRevision(first.getPosition())).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 40})
  void earlierCopyHasNotDiverged(int termCount) {
    writeValues(table, 2); // As an earlier release does, without terms or a founding id.
    TermHistory released = TermHistory.fromTable(table);
    openTerm(table);
    TermHistory earlier = TermHistory.fromTable(table);
    for (int count = 0; count < termCount; count++) {
      openTerm(table);
    }
    writeValues(table, 2);

    assertThat(TermHistory.fromTable(table).divergesFrom(earlier)).isFalse();
    assertThat(released.divergesFrom(TermHistory.fromTable(table))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4, 9})
  void tableThatWasRolledBackDivergesWithItsNextTerm(int laterWriteCount) {
    openTerm(table);
    ControlTable rolledBack = copyTable(table);
    writeValues(table, 5);
    assertThat(TermOpening.hasDiverged(rolledBack, table)).isFalse();

    openTerm(rolledBack);
    writeValues(rolledBack, laterWriteCount);

    assertThat(TermOpening.hasDiverged(rolledBack, table)).isTrue();
    assertThat(TermOpening.hasDiverged(table, rolledBack)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {15, 16, 17, 40})
  void forkIsDetectedAfterAnyNumberOfTerms(int termCount) {
    openTerm(table);
    ControlTable forked = copyTable(table);
    openTerm(forked);
    writeValues(forked, 1);
    writeValues(table, 5);
    for (int count = 0; count < termCount; count++) {
      openTerm(table);
    }

    assertThat(TermOpening.hasDiverged(forked, table)).isTrue();
    assertThat(TermOpening.hasDiverged(table, forked)).isTrue();
    assertThat(isExcludedByFetch(forked)).isTrue();
  }

  @Test
  @ExpectedFailure("memory-rollback")
  void positionOfALostHistoryIsUnknownAfterARollbackWithinATerm() {
    openTerm(table);
    ControlTable rolledBack = copyTable(table);
    writeValues(table, 2);

    writeValues(rolledBack, 5);

    long lostPosition = TermHistory.fromTable(table).getPosition();
    assertThat(TermHistory.fromTable(rolledBack).findRevision(lostPosition)).isNull();
  }

  @Test
  void copyOfAnyEarlierRevisionIsIncluded() {
    List<ControlTable> copies = new ArrayList<>();
    for (int count = 0; count < 40; count++) {
      openTerm(table);
      copies.add(copyTable(table));
      writeValues(table, count % 3);
      if (count % 7 == 0) {
        table.applyTransaction(Transaction.createEpochStart(0));
      }
      copies.add(copyTable(table));
    }

    assertThat(copies)
        .noneMatch(copy -> TermOpening.hasDiverged(copy, table) || isExcludedByFetch(copy));
  }

  @Test
  void adoptedCopyIsIncludedButALaterOneIsNot() {
    openTerm(table);
    ControlTable rolledBack = copyTable(table);
    writeValues(table, 5);
    ControlTable adopted = copyTable(table);
    writeValues(table, 5);

    for (ControlTable.Page page : TermOpening.planAdoption(rolledBack, adopted, 1)) {
      assertThat(TermOpening.hasDiverged(rolledBack, adopted)).isFalse();
      rolledBack.applyPage(page, false);
    }
    openTerm(rolledBack);

    assertThat(TermOpening.hasDiverged(rolledBack, adopted)).isFalse();
    assertThat(TermOpening.hasDiverged(rolledBack, table)).isTrue();
  }

  private boolean isExcludedByFetch(ControlTable copy) {
    return ControlServer.FetchResponse.fromTable(true, table, copy.getRevision())
        .excludes(TermHistory.fromTable(copy));
  }

  private void openTerm(ControlTable target) {
    target.applyTransaction(TermOpening.createTransaction(target, ++term, null));
  }

  private static void writeValues(ControlTable target, int count) {
    for (int index = 0; index < count; index++) {
      target.applyTransaction(new Transaction(Map.of(), Map.of("key" + index, "")));
    }
  }

  private static ControlTable copyTable(ControlTable source) {
    var copy = new ControlTable();
    copy.applyPage(source.readAll(), true);
    return copy;
  }
}
