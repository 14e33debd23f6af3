package com.sowatch.tracker.map;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.sowatch.tracker.map.MapClient.ChangeOptions;
import com.sowatch.tracker.map.TestCluster.Node;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryRepairTest {
  private static final long SNAPSHOT_INTERVAL = 256;

  @TempDir Path directory;

  @Test
  void historySurvivesTheReplacementOfEveryDisk() throws Exception {
    try (var cluster = new TestCluster(directory, 3)) {
      Node first = cluster.nodes.getFirst();
      first.pushFullMaps(3);
      for (int cost = 4; cost <= 22; cost++) {
        first.pushCostPatch(cost);
      }
      cluster.assertConverges(20, 22);
      List<VersionInfo> history = first.client.listVersions();

      for (Node node : cluster.nodes) {
        replaceDisk(node);
        TestCluster.waitUntil(() -> node.client.listVersions().equals(history));
      }

      first.client.revertMaps(2, ChangeOptions.NONE);
      cluster.assertConverges(21, 4);
    }
  }

  @Test
  void snapshotOfACatchUpDisplacesNoneOfTheFourRetainedOnes() throws Exception {
    long lastVersion = 4 * SNAPSHOT_INTERVAL + 20;
    writeHistory(directory.resolve("node0"), lastVersion, 0);
    try (var cluster = new TestCluster(directory, 2, createTable(lastVersion))) {
      List<VersionInfo> history = cluster.nodes.getFirst().client.listVersions();

      TestCluster.waitUntil(() -> cluster.nodes.getLast().client.listVersions().equals(history));

      assertThat(history.getFirst().version()).isEqualTo(SNAPSHOT_INTERVAL);
    }
    assertThat(new MapStore(directory.resolve("node1")).listVersions().getFirst().version())
        .isEqualTo(SNAPSHOT_INTERVAL);
  }

  @Test
  void gapWaitsForASilentPeerUntilItHasFailedAndTakesNoOtherHistory() throws Exception {
    writeHistory(directory.resolve("node0"), 3, 0);
    Files.delete(directory.resolve("node0/1.delta"));
    writeVersion(directory.resolve("node0"), createInfo(3, 0), true);
    writeHistory(directory.resolve("node1"), 3, 1_000);
    writeHistory(directory.resolve("node2"), 3, 1_000);
    try (var cluster = new TestCluster(directory, 3, createTable(3))) {
      Node first = cluster.nodes.getFirst();
      first.historyRepair.close();
      cluster.nodes.getLast().stopNode();

      assertThat(first.service.copyHistory(Set.of(first.url))).contains("lacks map versions");
      assertThat(first.service.copyHistory(Set.of(cluster.nodes.getLast().url))).isEmpty();
      assertThatThrownBy(() -> first.client.revertMaps(1, ChangeOptions.NONE))
          .hasMessageContaining("not in this tracker's history");
    }
  }

  private static void replaceDisk(Node node) throws IOException {
    node.stopNode();
    MoreFiles.deleteRecursively(node.directory);
    node.topologies.clear();
    node.startNode();
  }

  private static Map<String, String> createTable(long headVersion) {
    return Map.of(MapPublisher.HEAD_KEY, createInfo(headVersion, 0).formatTag());
  }

  private static VersionInfo createInfo(long version, long idOffset) {
    long parentId = version == 1 ? 0 : idOffset + version - 1;
    return new VersionInfo(version, idOffset + version, parentId, version, 0, "test");
  }

  private static void writeHistory(Path path, long lastVersion, long idOffset) throws IOException {
    Files.createDirectories(path);
    for (long version = 1; version <= lastVersion; version++) {
      if (lastVersion < SNAPSHOT_INTERVAL || version >= SNAPSHOT_INTERVAL) {
        writeVersion(path, createInfo(version, idOffset), false);
      }
      if (version % SNAPSHOT_INTERVAL == 0) {
        writeVersion(path, createInfo(version, idOffset), true);
      }
    }
  }

  private static void writeVersion(Path path, VersionInfo info, boolean isSnapshot)
      throws IOException {
    String name = info.version() + (isSnapshot ? ".snapshot" : ".delta");
    try (OutputStream output = Files.newOutputStream(path.resolve(name))) {
      MapFile.writeVersion(info, isSnapshot ? null : MapContent.EMPTY, MapContent.EMPTY, output);
    }
  }
}
