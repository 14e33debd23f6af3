package com.sowatch.cli.tracker;

import static com.sowatch.cli.tracker.LoginFixture.TIMEOUT;
import static com.sowatch.cli.tracker.LoginFixture.readTitle;
import static com.sowatch.cli.tracker.ServerOperationTest.fetchPieceStatus;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.Revocation;
import com.sowatch.admin.RevocationPoll;
import com.sowatch.admin.RevocationStatus;
import com.sowatch.client.AccessRefusedException;
import com.sowatch.client.OpenTitle;
import com.sowatch.protocol.content.TitleDescriptor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class RevocationTest {
  private static final String SUBJECT = "auth0|a/b c";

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
  void revocationStopsTheSubjectsPlayerAndPassUntilItIsUndone() throws Exception {
    String token = fixture.provider.issueToken(SUBJECT);
    TitleDescriptor film = fixture.awaitDescriptor(token, "film");
    OpenTitle title = openFilm(SUBJECT);
    OpenTitle otherTitle = openFilm("other");

    assertThat(single.runner.tryCommand("subject", "revoke", SUBJECT, "--wait=90").errors())
        .isEmpty();

    await()
        .atMost(TIMEOUT)
        .until(() -> fetchPieceStatus(film.servers().getFirst(), film.accessPass()) == 403);
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() ->
            assertThatThrownBy(() -> readTitle(title))
                .isInstanceOf(AccessRefusedException.class)
                .hasMessageContaining("the operator has revoked"));
    assertThatThrownBy(() -> fixture.createClient(token).fetchCredential(null))
        .hasMessageContaining("revoked");
    assertThat(readTitle(otherTitle)).isEqualTo("film");

    single.runner.runCommand("subject", "revoke", SUBJECT, "--undo");

    await().atMost(TIMEOUT).ignoreExceptions().until(() -> readTitle(title), "film"::equals);
    await()
        .atMost(TIMEOUT)
        .until(() -> fetchPieceStatus(film.servers().getFirst(), film.accessPass()) == 200);
    assertThat(fetchStatus().subjects()).isEmpty();
  }

  @Test
  void restoreKeepsRevocationsAndReportsThoseThatFollowersReturn() throws Exception {
    Path backup = directory.resolve("backup.zip");
    single.runner.runCommand("subject", "revoke", "early", "--wait=0");
    single.runner.runCommand("backup", backup);
    single.runner.runCommand("subject", "revoke", "late", "--wait=90");
    await().atMost(TIMEOUT).untilAsserted(() -> assertRevoked("late"));
    fixture.stopAccountService();
    single.stopTracker();
    fixture.startAccountService();
    assertRevoked("late");

    single.restoreBackup(backup);

    await().atMost(TIMEOUT).until(() -> fetchStatus().subjects(), List.of("early", "late")::equals);
    assertRevoked("late");
    assertThat(single.runner.runCommand("subject", "list").lines())
        .containsExactly("early", "late\t(restored)");
    assertThat(single.client.getStatus().warnings()).anyMatch(text -> text.contains("revocations"));
    single.runner.runCommand("subject", "revoke", "late", "--wait=0");
    assertThat(fetchStatus().restoredSubjects()).isEmpty();

    var forged = new RevocationPoll("", false, List.of(new Revocation("1", "other", "forged")));
    assertThat(single.client.pollRevocations(forged).pendingIds()).containsExactly("1");
    assertThat(fetchStatus().subjects()).containsExactly("early", "late");
  }

  @Test
  void restoreReportsALostUndo() throws Exception {
    Path backup = directory.resolve("backup.zip");
    String token = fixture.provider.issueToken("alice");
    single.runner.runCommand("subject", "revoke", "alice", "--wait=90");
    single.runner.runCommand("backup", backup);
    single.runner.runCommand("subject", "revoke", "alice", "--undo");
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() -> fixture.createClient(token).fetchCredential(null) != null);

    single.restoreBackup(backup);

    await().atMost(TIMEOUT).until(() -> fetchStatus().restoredSubjects(), List.of("alice")::equals);
    assertThat(single.client.getStatus().warnings()).anyMatch(text -> text.contains("revocations"));
  }

  private OpenTitle openFilm(String subject) throws IOException {
    OpenTitle title =
        fixture
            .startViewer(fixture.createClient(fixture.provider.issueToken(subject)))
            .openTitle("film");
    assertThat(readTitle(title)).isEqualTo("film");
    return title;
  }

  private void assertRevoked(String subject) {
    assertThatThrownBy(
            () -> fixture.createClient(fixture.provider.issueToken(subject)).fetchCredential(null))
        .hasMessageContaining("revoked");
  }

  private RevocationStatus fetchStatus() throws IOException {
    return single.client.getJson("/v1/revocations", RevocationStatus.class);
  }
}
