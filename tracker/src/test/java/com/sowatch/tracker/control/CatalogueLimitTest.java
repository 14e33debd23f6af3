package com.sowatch.tracker.control;

import static com.sowatch.tracker.control.MockControlGroup.createRegistration;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.Endpoint;
import com.sowatch.tracker.heap.HeapBudget;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogueLimitTest {
  @Test
  void fullCatalogueRefusesOnlyNewTitles(@TempDir Path directory) throws Exception {
    try (var group = new MockControlGroup(directory)) {
      MockControlGroup.Node node = group.addNode();
      var first = List.of(createRegistration("first", 1));
      node.catalogue.registerTitles(node.createGuard(), first, null);
      var budget = new HeapBudget(2 * node.store.estimateHeapBytes());
      var catalogue = new Catalogue(node.store, InstantSource.system(), budget);

      for (var registration :
          List.of(createRegistration("second", 1), createRegistration("first", 2))) {
        assertThatThrownBy(() ->
                catalogue.registerTitles(node.createGuard(), List.of(registration), Duration.ZERO))
            .hasMessageContaining("the catalogue is full");
      }

      assertThat(catalogue.listRecords()).hasSize(1);
      assertThat(catalogue.registerTitles(node.createGuard(), first, null)).hasSize(1);
      assertThat(catalogue.changeState(node.createGuard(), "first", TitleRecord.State.WITHDRAWN))
          .isTrue();
    }
  }

  @Test
  void shardsWhoseServersTitlesExceedHalfOfTheHeapAreRefused(@TempDir Path directory)
      throws Exception {
    try (var group = new MockControlGroup(directory)) {
      MockControlGroup.Node node = group.addNode();
      IntStream.range(0, 100)
          .forEach(id -> group.writeValue(ControlPlane.SERVER_KEY_PREFIX + id, "{}"));
      node.publishTitle("film", 1);
      Endpoint address = Endpoint.fromIpv4(1, 1);
      var members =
          List.of(
              new TrackerNode(
                  1,
                  TrackerNode.State.ACTIVE,
                  null,
                  address,
                  List.of(address),
                  null,
                  URI.create("x")));
      // A replica takes 100 times 144 bytes.
      var limit = new CatalogueLimit(node.store, new HeapBudget(2 * 8 * 14_400));

      limit.checkShards(Layout.foundCluster(members, 8), 2 * 8 * 14_400);
      assertThatThrownBy(() -> limit.checkShards(Layout.foundCluster(members, 9), 2 * 8 * 14_400))
          .hasMessageContaining("-Xmx");
      // Beside a large map, the shards would refuse servers sooner.
      assertThatThrownBy(() -> limit.checkShards(Layout.foundCluster(members, 8), 10 * 14_400))
          .hasMessageContaining("holds 7");
    }
  }
}
