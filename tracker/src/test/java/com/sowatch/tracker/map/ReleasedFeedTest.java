package com.sowatch.tracker.map;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReleasedFeedTest {
  /** Written by ec8b68cd: two PIDs at the cost 10, and then a feed with 1, 11 and 21. */
  private static final List<String> DELTAS =
      List.of(
          """
          U1dNUAAAAAIAAAAAAAAAAc5+e5s9Pbl+AAAAAAAAAAAYcXOO/63djAAAAaL7JDjBAA9wdXNoIChvcGVyYXRvcikA
          AAAAAQAKKG9wZXJhdG9yKQEAAAACe30AAABDeyJjb3N0LXR5cGUiOnsiY29zdC1tb2RlIjoibnVtZXJpY2FsIiwi
          Y29zdC1tZXRyaWMiOiJyb3V0aW5nY29zdCJ9fQAJbnVtZXJpY2FsAAtyb3V0aW5nY29zdAEAAAACAAVpc3A6YQAF
          aXNwOmIAAAACAAVpc3A6YQAAAAEAAAAAAAAAAAAA//8KAQAAcAAAAAAABWlzcDpiAAAAAQAAAAAAAAAAAAD//woC
          AABwAAAAAAAAAAIAAAAAAAAAAQAAAAFBIAAAAAAAAAAAAAEAAAABAAAAAEEgAAAAAAAAAAMAAAAAgAAAAMAAAADi
          dnUJ
          """,
          """
          U1dNUAAAAAIAAAAAAAAAArXG0+u/ea1lzn57mz09uX4VclKYvx6VGgAAAaL7JEK1AAhwdXNoIGlzcAAAAAACAAoo
          b3BlcmF0b3IpAAADaXNwAQAAAAJ7fQAAAEN7ImNvc3QtdHlwZSI6eyJjb3N0LW1vZGUiOiJudW1lcmljYWwiLCJj
          b3N0LW1ldHJpYyI6InJvdXRpbmdjb3N0In19AAludW1lcmljYWwAC3JvdXRpbmdjb3N0AQAAAAIABWlzcDphAAVp
          c3A6YgAAAAIABWlzcDphAAAAAQAAAAAAAAAAAAD//woBAABwAAAAAAAFaXNwOmIAAAABAAAAAAAAAAAAAP//CgIA
          AHAAAAAAAAAAAgAAAAAAAAACAAAAAD+AAABBqAAAAAAAAAAAAAEAAAABAAAAAEEwAAAAAAAAAADrW2RH
          """);

  @TempDir Path directory;
  private MapVersion version;

  @BeforeEach
  void loadVersion() throws IOException {
    for (String nodeName : List.of("node0", "node1", "node2")) {
      Path nodeDirectory = Files.createDirectory(directory.resolve(nodeName));
      for (int index = 0; index < DELTAS.size(); index++) {
        Files.write(
            nodeDirectory.resolve((index + 1) + ".delta"),
            Base64.getMimeDecoder().decode(DELTAS.get(index)));
      }
    }
    version = new MapStore(directory.resolve("node0")).recoverLatestVersion();
  }

  @Test
  void feedKeepsItsOwnCosts() {
    assertThat(version.sources().getSource("isp").maps().costs().getCost(0, 1)).isEqualTo(11);
  }

  /** That release served the combined cost 10 under the stored tag. */
  @Test
  void changedCostsAreServedOnlyUnderOneNewVersion() throws Exception {
    float cost = version.topology().getCost(0, 1);
    String oldTag = version.info().formatTag();
    assertThat(cost).isNotEqualTo(10);

    try (var cluster = new TestCluster(directory, 3, Map.of(MapPublisher.HEAD_KEY, oldTag))) {
      for (TestCluster.Node node : cluster.nodes) {
        assertThat(node.admin.getJson("/alto/cost-map", Map.class).toString())
            .contains("tag=3-")
            .doesNotContain(oldTag);
        node.stopNode();
        node.startNode();
      }

      cluster.assertConverges(3, cost);
    }
  }
}
