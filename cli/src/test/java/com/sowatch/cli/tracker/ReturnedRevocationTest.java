package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.Revocation;
import com.sowatch.admin.RevocationPoll;
import com.sowatch.admin.RevocationStatus;
import com.sowatch.admin.RevocationUpdate;
import com.sowatch.testing.ExpectedFailure;
import java.nio.file.Path;
import java.util.List;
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
  @ExpectedFailure("returned-revocation")
  void undoOutlastsARestartOfAllTrackers(@TempDir Path directory) throws Exception {
    try (var single = new SingleTracker(directory, false)) {
      Path backup = directory.resolve("backup.zip");
      single.runner.runCommand("backup", backup);
      single.runner.runCommand("subject", "revoke", "undone", "--wait=0");
      List<Revocation> lost =
          single.client.pollRevocations(new RevocationPoll("", false, List.of())).revocations();
      single.restoreBackup(backup);
      single.runner.runCommand("subject", "revoke", "undone", "--undo");
      single.stopTracker();
      single.startTracker();

      var update =
          await()
              .atMost(LoginFixture.TIMEOUT)
              .ignoreExceptions()
              .until(
                  () -> single.client.pollRevocations(new RevocationPoll("", false, lost)),
                  RevocationUpdate::isCurrent);

      assertThat(update.revocations()).isEmpty();
    }
  }
}
