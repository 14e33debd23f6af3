package com.sowatch.cli.tracker;

import static com.sowatch.cli.tracker.LostVersionsTest.pollCatalogue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.LostWrite;
import com.sowatch.admin.LostWrite.Kind;
import com.sowatch.admin.PolicyUpdate;
import com.sowatch.admin.PolicyWrite;
import com.sowatch.core.PeerPolicy;
import com.sowatch.core.ShardPolicy;
import com.sowatch.launcher.Directories;
import com.sowatch.server.catalogue.CatalogueFollower;
import com.sowatch.testing.ExpectedFailure;
import com.sowatch.tracker.map.MapClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
@Execution(ExecutionMode.CONCURRENT)
class LostPolicyTest {
  @TempDir Path directory;
  private SingleTracker single;
  private Path backup;

  @BeforeEach
  void startCluster() throws Exception {
    single = new SingleTracker(directory, false);
    backup = directory.resolve("backup.zip");
    single.runner.runCommand("backup", backup);
  }

  @AfterEach
  void stopCluster() throws IOException {
    single.close();
  }

  /** The trackers are lost again after the report. The printed commands must do as the import. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyLeverOutlastsTwoRestores(boolean isImport) throws Exception {
    publishTitle("a/b");
    single.runner.runCommand("policy", "drain-server", "--force", 8);
    MapWriteTest.pushMaps(new MapClient(single.client), 50, false);
    Files.delete(backup);
    single.runner.runCommand("backup", backup);
    runPolicyCommands(
        "server-price 3",
        "traversal off",
        "copy-budget 5",
        "peers off",
        "rollout 10",
        "peers off --title=a/b",
        "peers off --isp=p0",
        "drain-server --force 7",
        "drain-server --undo 8",
        "drain-cluster p1");
    ShardPolicy expected = fetchPolicy();
    pollCatalogue(single);
    for (int count = 0; count < 2; count++) {
      single.restoreBackup(backup);
      pollCatalogue(single);
    }

    assertThat(fetchPolicy().peers()).isEqualTo(expected.peers());
    assertThat(fetchPolicy().serverOnlyIsps()).isEqualTo(expected.serverOnlyIsps());
    assertThat(fetchPolicy().serverPrice()).isEqualTo(ShardPolicy.DEFAULT.serverPrice());
    assertThat(fetchPolicy().excludedSourceIds()).containsExactly(8L);
    assertThat(fetchLostWrites()).hasSize(10);
    if (isImport) {
      assertThat(single.runner.runCommand("policy", "import")).contains("writes resolved: 10");
    } else {
      for (String line : single.runner.runCommand("policy", "diff").lines().toList()) {
        runPolicyCommands(
            line.substring("sowatch policy ".length(), line.indexOf("  #")).replace(" -- ", " "));
      }
    }
    pollCatalogue(single);

    assertThat(fetchPolicy()).isEqualTo(expected);
    assertThat(fetchLostWrites()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostRestrictionOfPeersReturnsUnlessTheOperatorHasDecidedSince(boolean isDecided)
      throws Exception {
    runPolicyCommands("peers off", "rollout 10");
    pollCatalogue(single);
    assertThat(single.restoreBackup(backup)).containsPattern("since \\d{4}-\\S+Z are lost");
    runPolicyCommands("server-price 3");
    if (isDecided) {
      runPolicyCommands("peers on");
    }

    pollCatalogue(single);

    assertThat(fetchPolicy().peers()).isEqualTo(new PeerPolicy(isDecided, 10));
    assertThat(hasLossWarning()).isTrue();
    runPolicyCommands("rollout 100");
    pollCatalogue(single);
    assertThat(fetchPolicy().peers()).isEqualTo(new PeerPolicy(isDecided, 100));
    assertThat(hasLossWarning()).isEqualTo(!isDecided);
    runPolicyCommands("discard");
    pollCatalogue(single);
    assertThat(fetchPolicy().peers()).isEqualTo(PeerPolicy.DEFAULT);
    assertThat(hasLossWarning()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterLostWriteReplacesAnEarlierOneThatReturnedFirst(boolean isImported) throws Exception {
    runPolicyCommands("rollout 10", "peers off");
    pollCatalogue(single, "server-2", "old-copy.gz");
    Files.copy(directory.resolve("old-copy.gz.policy"), directory.resolve("late-copy.gz.policy"));
    runPolicyCommands("rollout 50", "peers on");
    pollCatalogue(single);
    single.restoreBackup(backup);

    pollCatalogue(single, "server-2", "old-copy.gz");
    assertThat(fetchPolicy().peers()).isEqualTo(new PeerPolicy(false, 10));
    if (isImported) {
      runPolicyCommands("import");
    }
    pollCatalogue(single);
    if (isImported) {
      runPolicyCommands("import");
    }
    pollCatalogue(single, "server-3", "late-copy.gz");

    assertThat(fetchPolicy().peers()).isEqualTo(new PeerPolicy(true, 50));
  }

  @Test
  void lostWriteOfTheBackupsValueOutlastsTwoRestores() throws Exception {
    runPolicyCommands("peers off");
    pollCatalogue(single, "server-2", "old-copy.gz");
    runPolicyCommands("peers on");
    pollCatalogue(single);
    for (int count = 0; count < 2; count++) {
      single.restoreBackup(backup);
      pollCatalogue(single);
    }

    pollCatalogue(single, "server-2", "old-copy.gz");

    assertThat(fetchPolicy().peers().isEnabled()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"true, import", "false, discard"})
  void drillsLaterWriteLiftsNoLostRestrictionBeforeTheDecision(
      boolean isDrillReportedFirst, String decision) throws Exception {
    runPolicyCommands("rollout 10");
    pollCatalogue(single);
    single.restoreBackup(backup);
    runPolicyCommands("rollout 50");
    pollCatalogue(single, "server-2", "drill-copy.gz");
    single.restoreBackup(backup);

    if (isDrillReportedFirst) {
      pollCatalogue(single, "server-2", "drill-copy.gz");
    }
    pollCatalogue(single);
    pollCatalogue(single, "server-2", "drill-copy.gz");

    assertThat(fetchPolicy().peers().rolloutPercent()).isEqualTo(10);
    assertThat(fetchLostWrites())
        .containsExactly(
            new LostWrite("sowatch policy rollout 10", Kind.LOST, true),
            new LostWrite("sowatch policy rollout 50", Kind.LOST, false));
    runPolicyCommands(decision);
    pollCatalogue(single);
    assertThat(fetchPolicy().peers().rolloutPercent())
        .isEqualTo(decision.equals("import") ? 50 : 100);
    assertThat(fetchLostWrites()).isEmpty();
  }

  @Test
  void moreWritesThanOnePageAreImported() throws Exception {
    int writeCount = 1_050;
    for (int id = 1; id <= writeCount; id++) {
      String path = "/v1/policy/excluded-sources/" + id + "?force=true";
      single.client.sendJson("PUT", path, Map.of(), ShardPolicy.class);
    }
    pollCatalogue(single);
    single.restoreBackup(backup);
    try (var follower =
        new CatalogueFollower(single.client, "server-1", directory.resolve("copy.gz"))) {
      follower.startPolling(Duration.ZERO);
      await().atMost(Duration.ofSeconds(60)).until(() -> fetchLostWrites().size() == writeCount);
    }

    runPolicyCommands("import");

    assertThat(fetchPolicy().excludedSourceIds()).hasSize(writeCount);
  }

  @Test
  void writeThatARollbackHasLostIsReported() throws Exception {
    runPolicyCommands("server-price 3");
    single.stopTracker();
    Directories.copyTree(directory.resolve("data"), directory.resolve("saved"));
    restartTracker(null);
    runPolicyCommands("server-price 4");
    pollCatalogue(single);
    restartTracker("saved");
    runPolicyCommands("rollout 10");

    pollCatalogue(single);

    assertThat(fetchLostWrites())
        .containsExactly(new LostWrite("sowatch policy server-price 4.0", Kind.LOST, false));
  }

  @Test
  void followerOfATestClusterDoesNotTurnPeersOff() throws Exception {
    runPolicyCommands("peers on");
    single.stopTracker();
    Directories.copyTree(directory.resolve("data"), directory.resolve("production"));
    single.restoreBackup(backup);
    runPolicyCommands("peers off");
    pollCatalogue(single);
    restartTracker("production");

    pollCatalogue(single);

    assertOnlyReported();
  }

  @Test
  void followerOfAnOlderTestClusterDoesNotTurnPeersOff() throws Exception {
    runPolicyCommands("peers off");
    pollCatalogue(single);
    single.emptyDisk();
    single.foundCluster();
    single.waitUntilReady();

    pollCatalogue(single);

    assertOnlyReported();
  }

  @Test
  void followerOfADrillBeforeTheRestoredBackupDoesNotTurnPeersOff() throws Exception {
    single.stopTracker();
    Directories.copyTree(directory.resolve("data"), directory.resolve("production"));
    single.restoreBackup(backup);
    runPolicyCommands("peers off");
    pollCatalogue(single);
    restartTracker("production");
    Thread.sleep(1_000); // A backup's time has whole seconds.
    Path laterBackup = directory.resolve("later.zip");
    single.runner.runCommand("backup", laterBackup);
    single.restoreBackup(laterBackup);

    pollCatalogue(single);

    assertOnlyReported();
  }

  @Test
  @ExpectedFailure("drill-policy")
  void followerOfADrillFromTheRestoredBackupDoesNotTurnPeersOff() throws Exception {
    single.restoreBackup(backup);
    runPolicyCommands("peers off");
    pollCatalogue(single);
    single.restoreBackup(backup);

    pollCatalogue(single);

    assertThat(fetchPolicy().peers().isEnabled()).isTrue();
  }

  @Test
  void alteredWriteIsNeitherAppliedNorImported() throws Exception {
    runPolicyCommands("peers on");
    PolicyWrite write =
        single.client.getJson(PolicyUpdate.PATH, PolicyUpdate.class).writes().getFirst();
    var altered =
        new PolicyWrite(
            write.subject(),
            "false",
            write.version() + 1,
            write.foundingTimeMs(),
            write.firstFoundingTimeMs(),
            write.signature());

    single.client.sendUnguardedJson(
        "POST", PolicyUpdate.PATH, List.of(altered), PolicyWrite[].class);
    runPolicyCommands("import");

    assertThat(fetchPolicy().peers().isEnabled()).isTrue();
    assertThat(fetchLostWrites()).extracting(LostWrite::kind).containsExactly(Kind.UNVERIFIED);
  }

  @Test
  @ExpectedFailure("lost-policy")
  void mapPushAfterTheBackupOutlastsARestore() throws Exception {
    var maps = new MapClient(single.client);
    MapWriteTest.pushMaps(maps, 50, false);
    pollCatalogue(single);

    single.restoreBackup(backup);
    pollCatalogue(single);
    runPolicyCommands("import");

    single.runner.runCommand("map", "export", directory.resolve("maps"));
    assertThat(directory.resolve("maps/network-map.json")).content().contains("10.0.0.0/16");
  }

  private void assertOnlyReported() throws IOException {
    runPolicyCommands("import");
    assertThat(fetchPolicy().peers().isEnabled()).isTrue();
    assertThat(hasLossWarning()).isFalse();
    assertThat(fetchLostWrites())
        .extracting(LostWrite::command, LostWrite::kind)
        .containsExactly(tuple("sowatch policy peers off", Kind.OTHER_CLUSTER));
  }

  private void publishTitle(String name) throws IOException {
    single.runner.runCommand(
        "publish",
        Files.writeString(directory.resolve("video"), name),
        "--name=" + name,
        "--content-directory=" + Files.createDirectories(directory.resolve("content")));
  }

  /** Replaces the tracker's data by {@code savedDirectory}, if that is not null. */
  private void restartTracker(String savedDirectory) throws IOException {
    single.stopTracker();
    if (savedDirectory != null) {
      Directories.deleteTree(directory.resolve("data"));
      Files.move(directory.resolve(savedDirectory), directory.resolve("data"));
    }
    single.startTracker();
    single.waitUntilReady();
  }

  private void runPolicyCommands(String... commands) {
    for (String command : commands) {
      single.runner.runCommand(Arrays.stream(("policy " + command).split(" ")).toArray());
    }
  }

  private ShardPolicy fetchPolicy() throws IOException {
    return single.client.getJson("/v1/policy", ShardPolicy.class);
  }

  private List<LostWrite> fetchLostWrites() throws IOException {
    return List.of(single.client.getJson(LostWrite.PATH, LostWrite[].class));
  }

  private boolean hasLossWarning() throws IOException {
    return single.client.getStatus().warnings().stream()
        .anyMatch(text -> text.contains("lost writes to the policy"));
  }
}
