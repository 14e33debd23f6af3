package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.admin.TitleRecord;
import com.sowatch.alto.MapTopology;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.io.Json;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a founding from a backup guarantees before any follower has reached the trackers. */
class FirstTableTest {
  private static final Endpoint ADDRESS = Endpoint.fromIpv4(1, 1);
  private static final Layout LAYOUT =
      Layout.foundCluster(
          List.of(
              new TrackerNode(
                  1,
                  TrackerNode.State.ACTIVE,
                  null,
                  ADDRESS,
                  List.of(ADDRESS),
                  null,
                  URI.create("http://127.0.0.1:1"))),
          1);

  @TempDir Path directory;
  private MockControlGroup group;
  private MockControlGroup.Node node;

  @BeforeEach
  void startGroup() throws IOException {
    group = new MockControlGroup(directory);
    group.writeValue(ControlPlane.LAYOUT_KEY, Json.toText(LAYOUT));
    node = group.addNode();
  }

  @AfterEach
  void stopGroup() throws IOException {
    group.close();
  }

  @Test
  void restoreWithASlowClockRaisesTheRoutingVersion() throws Exception {
    long lostVersion = restoreBackup(node.createBackup(), Instant.now());

    assertThat(restoreBackup(node.createBackup(), Instant.now().minusSeconds(3_600)))
        .isGreaterThan(lostVersion);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreSoonAfterARecoveryRaisesTheRoutingVersion(boolean isForced) throws Exception {
    ControlBackup backup = node.createBackup();
    long restoredVersion = restoreBackup(backup, Instant.now());
    if (isForced) {
      group.table.applyTransaction(TermOpening.createTransaction(group.table, 2, "recovery"));
    } else {
      new Setting<>(node.store, ControlPlane.LAYOUT_KEY, Object.class, null)
          .updateInNewEpoch(layout -> layout);
    }
    long lostVersion = readRoutingVersion();

    assertThat(lostVersion).isGreaterThan(restoredVersion + 1_000_000);
    assertThat(restoreBackup(backup, Instant.now().plusSeconds(5))).isGreaterThan(lostVersion);
  }

  @Test
  void restoreRaisesTheRoutingVersionAboveThoseOfTheSameHour() throws Exception {
    ControlBackup backup = node.createBackup();
    Instant time = Instant.now();
    long firstVersion = restoreBackup(backup, time);
    group.writeValue(ControlPlane.LAYOUT_KEY, Json.toText(LAYOUT));
    long lostVersion = readRoutingVersion();

    assertThat(lostVersion).isGreaterThan(firstVersion);
    assertThat(restoreBackup(backup, time.plusMillis(1)))
        .isGreaterThan(lostVersion)
        .isLessThan(1L << 53);
  }

  @Test
  void restoreKeepsTheRetentionOfAReplacedTitle() throws Exception {
    node.publishTitle("film", 1);
    node.publishTitle("film", 2);

    restoreBackup(node.createBackup(), Instant.now());

    assertThat(node.catalogue.findRetentionSeconds(0)).isEqualTo(86_400);
  }

  @Test
  void restoreKeepsEveryTitleOfANameWithMany() throws Exception {
    for (int count = 0; count < 3; count++) {
      node.catalogue.registerTitles(
          node.createGuard(),
          IntStream.range(0, 500)
              .mapToObj(index -> MockControlGroup.createRegistration("film", index % 2))
              .toList(),
          Duration.ofDays(1));
    }
    List<TitleRecord> expected = node.catalogue.listRecords("film");

    restoreBackup(node.createBackup(), Instant.now());

    assertThat(node.catalogue.listRecords("film")).hasSize(1_500).isEqualTo(expected);
  }

  @Test
  void firstRegistrationAfterARestoreSkipsABlockOfIds() throws Exception {
    group.forceRecovery();
    int filmId = node.publishTitle("film", 1).title().id();

    restoreBackup(node.createBackup(), Instant.now());

    assertThat(node.publishTitle("episode", 2).title().id()).isGreaterThan(filmId + 50_000);
  }

  /** Replaces the group with one that is founded at {@code time}. Returns its routing version. */
  private long restoreBackup(ControlBackup backup, Instant time) throws Exception {
    var maps = new FirstTable.StagedMaps(MapTopology.EMPTY, Map.of(), 0, 0);
    group.close();
    group =
        new MockControlGroup(
            directory,
            FirstTable.createFromBackup(LAYOUT, backup, maps, time.toEpochMilli(), "request"),
            false);
    node = group.addNode();
    node.store.confirmCopy();
    return readRoutingVersion();
  }

  private long readRoutingVersion() {
    return LostVersions.readVersions(group.table).routingVersion();
  }
}
