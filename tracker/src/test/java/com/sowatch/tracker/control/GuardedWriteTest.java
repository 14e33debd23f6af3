package com.sowatch.tracker.control;

import static com.sowatch.admin.TitleRecord.State.AVAILABLE;
import static com.sowatch.admin.TitleRecord.State.DELETED;
import static com.sowatch.admin.TitleRecord.State.WITHDRAWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleRecord;
import com.sowatch.http.HttpError;
import com.sowatch.replication.ReplicationException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Requests that run late or twice, and reads from a stale copy. */
class GuardedWriteTest {
  @TempDir Path directory;
  private MockControlGroup group;
  private MockControlGroup.Node node;

  @BeforeEach
  void startGroup() throws IOException {
    group = new MockControlGroup(directory);
    node = group.addNode();
  }

  @AfterEach
  void stopGroup() throws IOException {
    group.close();
  }

  @Test
  void lostResponseDoesNotDeleteALaterTitle() throws Exception {
    MockControlGroup.Node other = group.addNode();
    node.publishTitle("film", 1);
    node.loseNextResponse(() -> other.publishTitle("film", 2));

    node.changeState("film", DELETED);

    assertThat(node.readStates("film")).containsExactly(DELETED, AVAILABLE);
  }

  @Test
  void repeatedReplacementReturnsItsFirstResult() throws Exception {
    WriteGuard guard = node.createGuard();
    CatalogueEntry first = node.publishTitle(guard, "film", 1);
    CatalogueEntry second = node.publishTitle("film", 2);

    assertThat(node.publishTitle(guard, "film", 1)).isEqualTo(first);
    assertThat(node.catalogue.findTitle("film")).isEqualTo(second);
  }

  @Test
  void abandonedWithdrawalDoesNotReverseAnUndoThatChangedNothing() throws Exception {
    node.publishTitle("film", 1);
    WriteGuard abandoned = node.createGuard();
    node.changeState("film", AVAILABLE);

    assertConflict(() -> node.catalogue.changeState(abandoned, "film", WITHDRAWN), true);
    assertThat(node.readStates("film")).containsExactly(AVAILABLE);
  }

  @Test
  void refusedRequestDoesNotSucceedWhenItIsRepeated() throws Exception {
    WriteGuard withdrawal = node.createGuard();
    assertThat(node.catalogue.changeState(withdrawal, "film", WITHDRAWN)).isFalse();
    node.publishTitle("film", 1);
    CatalogueEntry current = node.publishTitle("film", 2);
    WriteGuard registration = node.createGuard();
    var replacedContent = List.of(MockControlGroup.createRegistration("film", 1));

    assertConflict(() -> node.catalogue.changeState(withdrawal, "film", WITHDRAWN), true);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(node.catalogue.registerTitles(registration, replacedContent, null))
          .containsExactly(current);
    }
  }

  @Test
  void undoIsRecentByTheLocalClockOnly() throws Exception {
    CatalogueEntry entry = node.publishTitle("film", 1);
    node.changeState("film", WITHDRAWN);
    assertThat(node.catalogue.hasRecentUndo(0, Duration.ofMinutes(1))).isFalse();
    long skewedMs = Instant.now().plusSeconds(3_600).toEpochMilli();

    node.catalogue.runEdit(edit -> {
      edit.putRecord(new TitleRecord(entry, AVAILABLE, 0, skewedMs), List.of("undo"));
      return true;
    });

    assertThat(node.catalogue.hasRecentUndo(0, Duration.ofMinutes(1))).isTrue();
    MockControlGroup.Node restarted = group.addNode();
    restarted.store.confirmCopy();
    assertThat(restarted.catalogue.hasRecentUndo(0, Duration.ofMinutes(1))).isFalse();
  }

  @Test
  void undoOfAnAvailableTitleWritesANewVersionWithoutAHold() throws Exception {
    node.publishTitle("film", 1);

    node.changeState("film", AVAILABLE);

    assertThat(node.catalogue.findRecord(0).version()).isPositive();
    assertThat(node.catalogue.hasRecentUndo(0, Duration.ofMinutes(1))).isFalse();
  }

  @Test
  void lateRegistrationOfAnEquivalentNameDoesNotReverseADeletion() throws Exception {
    WriteGuard abandoned = node.createGuard();
    node.publishTitle("caf\u00e9", 1);
    node.changeState("caf\u00e9", DELETED);

    assertConflict(() -> node.publishTitle(abandoned, "cafe\u0301", 1), true);
  }

  @Test
  void repeatedReplacementUnderAnEquivalentNameReturnsItsResultAfterADeletion() throws Exception {
    node.publishTitle("caf\u00e9", 1);
    WriteGuard guard = node.createGuard();
    CatalogueEntry first = node.publishTitle(guard, "cafe\u0301", 2);
    node.changeState("caf\u00e9", DELETED);

    assertThat(node.publishTitle(guard, "cafe\u0301", 2)).isEqualTo(first);
    assertThat(node.readStates("caf\u00e9")).containsOnly(DELETED);
  }

  @Test
  void writesToOtherSubjectsDoNotConflict() throws Exception {
    WriteGuard guard = node.createGuard();
    node.publishTitle("series", 1);

    assertThat(node.publishTitle(guard, "film", 2).title().id()).isEqualTo(1);
  }

  @Test
  void requestWhoseClaimWasEvictedIsNotRetryable() throws Exception {
    WriteGuard guard = node.createGuard();
    node.publishTitle(guard, "film", 0);
    for (int digit = 1; digit <= 8; digit++) {
      node.publishTitle("film", digit);
    }
    WriteGuard recent = node.createGuard();
    node.publishTitle("film", 9);

    assertConflict(() -> node.publishTitle(guard, "film", 0), false);
    assertConflict(() -> node.publishTitle(recent, "film", 0), true);
  }

  @Test
  void registrationFromBeforeARecoveryTakesNoId() throws Exception {
    WriteGuard guard = node.createGuard();
    group.forceRecovery();

    assertConflict(() -> node.publishTitle(guard, "film", 1), true);
    assertThat(node.publishTitle("film", 1).title().id()).isGreaterThan(60_000);
  }

  @Test
  void partitionedCopyServesItsTitlesAndDeniesNone() throws Exception {
    CatalogueEntry known = node.publishTitle("series", 1);
    node.isPartitioned = true;
    CatalogueEntry missed = group.addNode().publishTitle("film", 2);

    assertThat(node.catalogue.findTitle("series")).isEqualTo(known);
    assertThatThrownBy(() -> node.catalogue.findTitle("film"))
        .isInstanceOf(ReplicationException.class);
    node.isPartitioned = false;
    assertThat(node.catalogue.findTitle("film")).isEqualTo(missed);
    assertThat(node.catalogue.findTitle("unknown")).isNull();
  }

  static void assertConflict(ThrowingCallable write, boolean isRetryable) {
    assertThatThrownBy(write)
        .cause()
        .isInstanceOfSatisfying(
            HttpError.class,
            error -> {
              assertThat(error.getStatus()).isEqualTo(409);
              assertThat(error.isRetryable()).isEqualTo(isRetryable);
            });
  }
}
