package com.sowatch.cli.tracker;

import static com.sowatch.cli.CommandRunner.runLocal;
import static com.sowatch.cli.tracker.LoginFixture.TIMEOUT;
import static com.sowatch.cli.tracker.ServerOperationTest.fetchPieceStatus;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.client.AccessRefusedException;
import com.sowatch.client.HttpAccountClient;
import com.sowatch.configuration.ConfigLoader;
import com.sowatch.launcher.PortBlock;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.SecretFiles;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.tracker.Tracker;
import com.sowatch.tracker.TrackerConfig;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Revocations and their undos reach the processes that cannot poll for them. */
@Timeout(240)
@Execution(ExecutionMode.CONCURRENT)
class RevocationPathsTest {
  @TempDir Path directory;

  @Test
  void serverWithARejectedCredentialFollowsRevocations() throws Exception {
    try (var fixture = new LoginFixture(directory)) {
      TitleDescriptor early = fixture.awaitDescriptor(fixture.provider.issueToken("early"), "film");
      TitleDescriptor late = fixture.awaitDescriptor(fixture.provider.issueToken("late"), "film");
      fixture.single.runner.runCommand("subject", "revoke", "early", "--wait=0");
      awaitPieceStatus(early, 403);
      Instant expiry = Instant.now().plusSeconds(3_600);
      SecretFiles.writeSecret(
          directory.resolve("server.credential"),
          KeyRing.generate().issueCredential(Role.SERVER, 1, expiry, null).toText());

      fixture.single.runner.runCommand("subject", "revoke", "late", "--wait=0");
      fixture.single.runner.runCommand("subject", "revoke", "early", "--undo");

      awaitPieceStatus(late, 403);
      awaitPieceStatus(early, 200);
    }
  }

  @Test
  void datagramsReachTheServerAndItsAnswersTheAccountService() throws Exception {
    try (var fixture = new LoginFixture(directory)) {
      String token = fixture.provider.issueToken("alice");
      TitleDescriptor film = fixture.awaitDescriptor(token, "film");
      HttpAccountClient client = fixture.createClient(token);
      Credential credential = client.fetchCredential(null).credential();
      Endpoint adminAddress = fixture.resources.push(PortBlock.reserve()).getAddress(0);
      fixture.single.stopTracker();
      fixture.resources.push(
          Tracker.start(
              ConfigLoader.loadConfig(
                  directory.resolve("tracker.yaml"),
                  TrackerConfig.ROLE,
                  TrackerConfig.class,
                  Map.of("SOWATCH_TRACKER_ADMIN_ADDRESS", adminAddress.toString()))));
      String trackers = "--trackers=http://" + adminAddress;
      String operator = "--credential-file=" + fixture.single.runner.credentialFile();

      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> runLocal("subject", "revoke", "alice", "--wait=0", trackers, operator));

      awaitPieceStatus(film, 403);
      await()
          .atMost(TIMEOUT)
          .untilAsserted(() ->
              assertThatThrownBy(() -> client.renewDescriptor(film, credential))
                  .isInstanceOf(AccessRefusedException.class)
                  .hasMessageContaining("revoked"));
      assertThat(fixture.awaitDescriptor(fixture.provider.issueToken("bob"), "film")).isNotNull();

      runLocal("subject", "revoke", "alice", "--undo", trackers, operator);

      awaitPieceStatus(film, 200);
      await()
          .atMost(TIMEOUT)
          .ignoreExceptions()
          .until(() -> client.renewDescriptor(film, credential) != null);
    }
  }

  private static void awaitPieceStatus(TitleDescriptor descriptor, int expectedStatus) {
    await()
        .atMost(TIMEOUT)
        .until(() ->
            fetchPieceStatus(descriptor.servers().getFirst(), descriptor.accessPass())
                == expectedStatus);
  }
}
