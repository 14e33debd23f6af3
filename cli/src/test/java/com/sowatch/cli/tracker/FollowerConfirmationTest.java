package com.sowatch.cli.tracker;

import static com.sowatch.cli.tracker.LoginFixture.TIMEOUT;
import static com.sowatch.cli.tracker.ServerOperationTest.fetchPieceStatus;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueStatus.UnconfirmedFollower;
import com.sowatch.client.HttpAccountClient;
import com.sowatch.client.TitleWithdrawnException;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.SecretFiles;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.server.account.AccountService;
import com.sowatch.server.catalogue.CatalogueFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Which followers the trackers name as unconfirmed. */
@Timeout(240)
class FollowerConfirmationTest {
  @TempDir Path directory;
  private LoginFixture fixture;
  private SingleTracker single;

  @BeforeEach
  void startCluster() throws Exception {
    fixture = new LoginFixture(directory);
    single = fixture.single;
  }

  @AfterEach
  void stopCluster() {
    fixture.close();
  }

  @Test
  void credentialCannotPollForAnotherServer() throws IOException {
    KeyRing keyRing = SecretFiles.readSecret(single.getKeyFile(), KeyRing::parse);
    for (Role role : List.of(Role.SERVER, Role.ACCOUNT)) {
      String credential =
          keyRing.issueCredential(role, 2, Instant.now().plusSeconds(600), null).toText();
      try (var client = new AdminClient(single.settings, () -> credential)) {
        assertThatThrownBy(() -> client.pollCatalogue("server-1", null))
            .hasMessageContaining("follower_id");
      }
    }
  }

  @Test
  void revocationNamesAStoppedAccountServiceUntilItReturns() throws IOException {
    awaitRegistrations();
    fixture.stopAccountService();

    assertThat(single.runner.tryCommand("subject", "revoke", "alice", "--wait=0").errors())
        .containsPattern("account-\\S+ has not confirmed the latest revocation");

    await().atMost(TIMEOUT).until(this::listUnconfirmedIds, ids -> ids.size() == 1);
    fixture.startAccountService();
    await().atMost(TIMEOUT).until(this::listUnconfirmedIds, List::isEmpty);
  }

  @Test
  void accountServiceDoesNotConfirmForAnotherWithItsId() throws IOException {
    awaitRegistrations();
    // Both have the port 0 in their ids.
    fixture.resources.push(startPolledAccountService());
    startPolledAccountService().close();
    TitleDescriptor film = fixture.awaitDescriptor(fixture.provider.issueToken("alice"), "film");

    withdrawFilm(film);

    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> assertThat(listUnconfirmedIds()).singleElement().asString().endsWith(":0"));
  }

  @Test
  void restoreLeavesNoEarlierStartOfARunningAccountService() throws Exception {
    awaitRegistrations();
    Path backup = directory.resolve("backup.zip");
    single.runner.runCommand("backup", backup);
    fixture.stopAccountService();
    fixture.startAccountService();
    single.runner.runCommand("subject", "revoke", "alice", "--wait=90");
    single.restoreBackup(backup);

    single.runner.runCommand("subject", "revoke", "bob", "--wait=0");

    await().atMost(TIMEOUT).until(this::listUnconfirmedIds, List::isEmpty);
  }

  @Test
  void withdrawalIsConfirmedOnlyOnceItIsStored() throws IOException {
    TitleDescriptor film = fixture.awaitDescriptor(fixture.provider.issueToken("alice"), "film");
    awaitRegistrations();
    Path temporaryPath =
        Path.of(CatalogueFile.resolvePath(directory.resolve("content"), 1) + ".tmp");
    Files.createDirectory(temporaryPath);

    withdrawFilm(film);

    assertThat(listUnconfirmedIds()).contains("server-1");
    Files.delete(temporaryPath);
    await().atMost(TIMEOUT).until(this::listUnconfirmedIds, List::isEmpty);
  }

  /** A service knows the id of series/1, which is withdrawn, only from a poll. */
  private AccountService startPolledAccountService() throws IOException {
    AccountService service =
        new SingleTrackerRoles(single).startAccountService("grants_copies: true");
    int titleId = single.client.getTitle("series/1").title().id();
    var client = new HttpAccountClient(service.getUri());
    Credential credential = client.fetchCredential(null).credential();
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() ->
            assertThatThrownBy(() -> client.fetchCopyDescriptor(titleId, credential))
                .isInstanceOf(TitleWithdrawnException.class));
    return service;
  }

  private void withdrawFilm(TitleDescriptor film) {
    single.runner.runCommand("policy", "withdraw-title", "film", "--wait=10");
    await()
        .atMost(TIMEOUT)
        .until(() -> fetchPieceStatus(film.servers().getFirst(), film.accessPass()) == 410);
  }

  /** A follower that has confirmed a withdrawal is registered. */
  private void awaitRegistrations() {
    single.runner.runCommand("policy", "withdraw-title", "series/1", "--wait=90");
  }

  private List<String> listUnconfirmedIds() throws IOException {
    return single.client.getStatus().catalogue().unconfirmedFollowers().stream()
        .map(UnconfirmedFollower::followerId)
        .toList();
  }
}
