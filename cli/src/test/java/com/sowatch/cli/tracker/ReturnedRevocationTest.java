package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.Revocation;
import com.sowatch.admin.RevocationPoll;
import com.sowatch.admin.RevocationStatus;
import com.sowatch.admin.RevocationUpdate;
import com.sowatch.protocol.auth.DocumentSigner;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.server.catalogue.RevocationFollower;
import com.sowatch.testing.ExpectedFailure;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class ReturnedRevocationTest {
  @Test
  void lostRevocationYieldsOnlyToAnUndoAfterTheRestore(@TempDir Path directory) throws Exception {
    try (var single = new SingleTracker(directory, false)) {
      Path backup = directory.resolve("backup.zip");
      single.runner.runCommand("subject", "revoke", "kept", "--wait=0");
      single.runner.runCommand("subject", "revoke", "kept", "--undo");
      single.runner.runCommand("backup", backup);
      single.runner.runCommand("subject", "revoke", "kept", "--wait=0");
      single.runner.runCommand("subject", "revoke", "undone", "--wait=0");
      List<Revocation> lost =
          single.client.pollRevocations(new RevocationPoll("", false, List.of())).revocations();
      single.restoreBackup(backup);
      single.runner.runCommand("subject", "revoke", "undone", "--undo");

      var update = single.client.pollRevocations(new RevocationPoll("", false, lost));

      assertThat(update.revocations()).extracting(Revocation::subject).containsExactly("kept");
    }
  }

  @Test
  void writeAfterARestoreHasAHigherSequenceThanTheLostOnes(@TempDir Path directory)
      throws Exception {
    try (var single = new SingleTracker(directory, false)) {
      Path backup = directory.resolve("backup.zip");
      single.runner.runCommand("backup", backup);
      single.runner.runCommand("subject", "revoke", "alice", "--wait=0");
      single.runner.runCommand("subject", "revoke", "alice", "--undo");
      long lostSequence =
          single.client.getJson("/v1/revocations", RevocationStatus.class).sequence();
      single.restoreBackup(backup);

      single.runner.runCommand("subject", "revoke", "alice", "--wait=0");

      assertThat(single.client.getJson("/v1/revocations", RevocationStatus.class).sequence())
          .isGreaterThan(lostSequence);
    }
  }

  @Test
  void revocationAfterAnUndoAndARestartReturns(@TempDir Path directory) throws Exception {
    try (var single = new SingleTracker(directory, false)) {
      Path backup = directory.resolve("backup.zip");
      single.runner.runCommand("subject", "revoke", "alice", "--undo");
      single.runner.runCommand("backup", backup);
      single.stopTracker();
      single.startTracker();
      single.waitUntilReady();
      single.runner.runCommand("subject", "revoke", "alice", "--wait=0");
      List<Revocation> lost =
          single.client.pollRevocations(new RevocationPoll("", false, List.of())).revocations();
      single.restoreBackup(backup);

      var update = single.client.pollRevocations(new RevocationPoll("", false, lost));

      assertThat(update.revocations()).extracting(Revocation::subject).containsExactly("alice");
    }
  }

  @Test
  void followerKeepsARevocationOfARemovedKeyUntilTheOperatorDecides(@TempDir Path directory)
      throws Exception {
    Path file = directory.resolve("copy.gz");
    try (var lost = new SingleTracker(Files.createDirectory(directory.resolve("lost")), false)) {
      for (String subject : List.of("repeated", "undone", "discarded")) {
        lost.runner.runCommand("subject", "revoke", subject, "--wait=0");
      }
      try (var follower = RevocationFollower.start(lost.client, file)) {
        await().atMost(LoginFixture.TIMEOUT).until(follower::isCurrent);
      }
    }
    try (var single = new SingleTracker(directory, false);
        var follower = RevocationFollower.start(single.client, file)) {
      await().atMost(LoginFixture.TIMEOUT).until(follower::isCurrent);
      assertThat(follower.getSubjects().containsSubject("discarded")).isTrue();
      assertThat(single.runner.runCommand("policy", "diff"))
          .contains("sowatch subject revoke -- discarded");
      assertThat(single.client.getStatus().warnings())
          .anyMatch(text -> text.contains("revocations"));
      assertThat(single.client.getJson("/v1/revocations", RevocationStatus.class).subjects())
          .isEmpty();

      single.runner.runCommand("subject", "revoke", "repeated", "--wait=0");
      single.runner.runCommand("subject", "revoke", "undone", "--undo");
      await()
          .atMost(LoginFixture.TIMEOUT)
          .until(() -> !follower.getSubjects().containsSubject("undone"));
      assertThat(follower.getSubjects().containsSubject("discarded")).isTrue();
      single.runner.runCommand("policy", "discard");

      await()
          .atMost(LoginFixture.TIMEOUT)
          .until(() -> !follower.getSubjects().containsSubject("discarded"));
      assertThat(follower.getSubjects().containsSubject("repeated")).isTrue();
      assertThat(single.client.getStatus().warnings())
          .noneMatch(text -> text.contains("revocations"));
    }
  }

  @Test
  void undoOutlastsARestartOfAllTrackers(@TempDir Path directory) throws Exception {
    try (var single = new SingleTracker(directory, false)) {
      Path backup = directory.resolve("backup.zip");
      single.runner.runCommand("backup", backup);
      single.runner.runCommand("subject", "revoke", "undone", "--wait=0");
      List<Revocation> lost =
          single.client.pollRevocations(new RevocationPoll("", false, List.of())).revocations();
      single.restoreBackup(backup);

      assertThat(returnAfterUndoAndRestart(single, lost).revocations()).isEmpty();
    }
  }

  @Test
  @ExpectedFailure("returned-revocation")
  void undoAndARestartOutlastARevocationOfTheEarlierRelease(@TempDir Path directory)
      throws Exception {
    try (var single = new SingleTracker(directory, false)) {
      KeyRing keyRing = KeyRing.parse(Files.readString(single.getKeyFile()));
      String id = UUID.randomUUID().toString();
      String signature =
          new DocumentSigner(keyRing, "revocations of sowatch").signText(id + "\nundone");
      List<Revocation> lost = List.of(new Revocation(id, "undone", signature));

      assertThat(returnAfterUndoAndRestart(single, lost).revocations()).isEmpty();
    }
  }

  private static RevocationUpdate returnAfterUndoAndRestart(
      SingleTracker single, List<Revocation> lost) throws Exception {
    single.runner.runCommand("subject", "revoke", "undone", "--undo");
    single.stopTracker();
    single.startTracker();
    return await()
        .atMost(LoginFixture.TIMEOUT)
        .ignoreExceptions()
        .until(
            () -> single.client.pollRevocations(new RevocationPoll("", false, lost)),
            RevocationUpdate::isCurrent);
  }
}
