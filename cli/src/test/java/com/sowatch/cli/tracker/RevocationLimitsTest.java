package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sowatch.admin.RevocationStatus;
import com.sowatch.client.HttpAccountClient;
import com.sowatch.client.TitleWithdrawnException;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.RevokedSubjects;
import com.sowatch.testing.ExpectedFailure;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The open bugs of logins, revocations and confirmations. */
@Timeout(240)
@Execution(ExecutionMode.CONCURRENT)
class RevocationLimitsTest {
  @TempDir Path directory;

  @Test
  @ExpectedFailure("K22")
  void accountServiceThatReachesNobodyWhoKnowsRefusesARevokedUser() throws Exception {
    try (var fixture = new LoginFixture(directory)) {
      fixture.stopAccountService();
      fixture.single.runner.runCommand("subject", "revoke", "alice", "--wait=0");
      fixture.single.stopTracker();
      fixture.startAccountService();
      HttpAccountClient client = fixture.createClient(fixture.provider.issueToken("alice"));

      assertThat(catchThrowable(() -> client.fetchCredential(null))).isNotNull();
    }
  }

  @Test
  @ExpectedFailure("uncopied-write")
  void revocationThatNoFollowerHasSurvivesTheLossOfAllTrackers() throws Exception {
    try (var single = new SingleTracker(directory, false)) {
      Path backup = directory.resolve("backup.zip");
      single.runner.runCommand("backup", backup);
      single.runner.runCommand("subject", "revoke", "alice", "--wait=0");

      single.restoreBackup(backup);

      assertThat(single.client.getJson("/v1/revocations", RevocationStatus.class).subjects())
          .containsExactly("alice");
    }
  }

  @Test
  @ExpectedFailure("unknown-follower")
  void accountServiceThatTheBackupLacksIsNamed() throws Exception {
    try (var single = new SingleTracker(directory, false)) {
      Path backup = directory.resolve("backup.zip");
      single.runner.runCommand("backup", backup);
      single.client.pollCatalogue("account-late", null);
      single.restoreBackup(backup);

      assertThat(single.runner.tryCommand("subject", "revoke", "alice", "--wait=0").errors())
          .contains("account-late");
    }
  }

  @Test
  @ExpectedFailure("released-viewer-withdrawal")
  void renewalWithoutADigestShowsAWithdrawalAfterARestart() throws Exception {
    try (var fixture = new LoginFixture(directory)) {
      HttpAccountClient client = fixture.createClient(fixture.provider.issueToken("alice"));
      Credential credential = client.fetchCredential(null).credential();
      int titleId = client.fetchDescriptor("film", credential).title().id();
      fixture.single.runner.runCommand("policy", "withdraw-title", "film", "--wait=90");
      fixture.stopAccountService();
      fixture.startAccountService();
      var request =
          HttpRequest.newBuilder(
                  fixture.service.getUri().resolve("/v1/descriptor?title=film&id=" + titleId))
              .header("Authorization", "Bearer " + credential.toText());

      try (var http = HttpClient.newHttpClient()) {
        assertThat(http.send(request.build(), BodyHandlers.discarding()).statusCode())
            .isEqualTo(410);
      }
    }
  }

  @Test
  @ExpectedFailure("peers-5")
  void titleOpensAfterAnUndoThatNobodyWithinReachHasSeen() throws Exception {
    try (var fixture = new LoginFixture(directory)) {
      fixture.single.runner.runCommand("policy", "withdraw-title", "film", "--wait=90");
      fixture.stopAccountService();
      fixture.stopServer();
      fixture.single.runner.runCommand("policy", "withdraw-title", "film", "--undo");
      fixture.single.stopTracker();
      fixture.startAccountService();
      HttpAccountClient client = fixture.createClient(fixture.provider.issueToken("alice"));
      Credential credential = client.fetchCredential(null).credential();

      Throwable failure = catchThrowable(() -> client.fetchDescriptor("film", credential));

      assertThat(failure instanceof TitleWithdrawnException).isFalse();
    }
  }

  @Test
  @ExpectedFailure("subject-hash")
  void peerIdDoesNotConfirmAGuessedSubject() throws Exception {
    try (var fixture = new LoginFixture(directory)) {
      Credential credential =
          fixture
              .createClient(fixture.provider.issueToken("alice"))
              .fetchCredential(null)
              .credential();

      assertThat(new RevokedSubjects(List.of("alice")).containsPeer(credential.token().peerId()))
          .isFalse();
    }
  }
}
