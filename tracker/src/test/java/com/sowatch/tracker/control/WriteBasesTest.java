package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.io.Json;
import com.sowatch.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A copy of the table that goes on without a new term is a rollback of the trackers' memory. */
class WriteBasesTest {
  private final ControlTable table = new ControlTable();
  private int requestCount;

  @BeforeEach
  void openTerm() {
    table.applyTransaction(TermOpening.createTransaction(table, 1, null));
    table.applyTransaction(new Transaction(Map.of(), Map.of(WriteBases.TAGS_KEY, "")));
  }

  @Test
  void baseOfALostHistoryIsUnknownAfterARollbackWithinATerm() {
    ControlTable rolledBack = copyTable();
    long commonBase = WriteBases.createBase(table);
    long commonRevision = table.getRevision();
    claimSubject(table, "a");
    claimSubject(table, "b");
    long lostBase = WriteBases.createBase(table);

    for (String subject : List.of("a", "b", "c", "b", "a")) {
      claimSubject(rolledBack, subject);
      assertThat(WriteBases.findRevision(rolledBack, lostBase)).isNull();
    }
    assertThat(WriteBases.findRevision(rolledBack, commonBase)).isEqualTo(commonRevision);
  }

  @Test
  void lostBaseWithoutALostWriteIsUnknownOnceItWouldHideAWrite() {
    ControlTable rolledBack = copyTable();
    writeLayout(table);
    writeLayout(table);

    claimSubject(rolledBack, "a");
    writeLayout(rolledBack);

    assertThat(WriteBases.findRevision(rolledBack, WriteBases.createBase(table))).isNull();
  }

  @Test
  @ExpectedFailure("memory-rollback")
  void baseOfALostHistoryIsUnknownAfterClaimsWereEvicted() {
    ControlTable rolledBack = copyTable();
    claimSubject(table, "a");
    claimSubject(table, "a");

    claimSubject(rolledBack, "a");
    for (int count = 0; count < 9; count++) {
      claimSubject(rolledBack, "b");
    }

    assertThat(WriteBases.findRevision(rolledBack, WriteBases.createBase(table))).isNull();
  }

  @Test
  void everyBaseOfTheEpochStaysValid() {
    var random = new SplittableRandom(1);
    Map<Long, Long> revisionsByBase = new HashMap<>();
    for (int step = 1; step <= 200; step++) {
      revisionsByBase.put(WriteBases.createBase(table), table.getRevision());
      revisionsByBase.put(TermHistory.fromTable(table).getPosition(), table.getRevision());
      if (step % 20 == 0) {
        table.applyTransaction(TermOpening.createTransaction(table, step, null));
      } else if (step % 70 == 0) {
        table.applyTransaction(Transaction.createEpochStart(0));
      } else if (random.nextInt(4) == 0) {
        writeLayout(table);
      } else {
        claimSubject(table, "subject-" + random.nextInt(1 + step / 10));
      }

      long firstRevision =
          ControlTable.getFirstRevision(ControlTable.getEpoch(table.getRevision()));
      // A base of an earlier epoch permits no write, whether it is known or not.
      revisionsByBase.forEach((base, revision) ->
          assertThat(WriteBases.findRevision(table, base))
              .isIn(revision, revision < firstRevision ? null : revision));
    }
    assertThat(revisionsByBase.keySet()).allMatch(base -> base >= 0 && base < 1L << 53);
  }

  @Test
  void baseIsAPositionDuringAnUpgrade() {
    var upgrading = new ControlTable();
    upgrading.applyTransaction(TermOpening.createTransaction(upgrading, 1, null));
    claimSubject(upgrading, "a");

    assertThat(WriteBases.createBase(upgrading))
        .isEqualTo(TermHistory.fromTable(upgrading).getPosition());
  }

  private ControlTable copyTable() {
    var copy = new ControlTable();
    copy.applyPage(table.readAll(), true);
    return copy;
  }

  private void claimSubject(ControlTable target, String subject) {
    ControlTable.Entry entry = target.getEntry(WriteGuard.KEY_PREFIX + subject);
    List<Object> claims = new ArrayList<>();
    claims.add(
        Map.of("request_id", "request-" + requestCount++, "previous_revision", entry.revision()));
    if (entry.value() != null) {
      claims.addAll(List.of(Json.MAPPER.readValue(entry.value(), Object[].class)));
    }
    String text = Json.toText(claims.stream().limit(8).toList());
    target.applyTransaction(new Transaction(Map.of(), Map.of(entry.key(), text)));
  }

  private static void writeLayout(ControlTable target) {
    target.applyTransaction(new Transaction(Map.of(), Map.of(ControlPlane.LAYOUT_KEY, "")));
  }
}
