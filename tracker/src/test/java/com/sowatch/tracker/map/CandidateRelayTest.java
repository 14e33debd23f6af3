package com.sowatch.tracker.map;

import static com.sowatch.tracker.map.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.alto.MapPair;
import com.sowatch.alto.MapSources;
import com.sowatch.alto.MapTopology;
import com.sowatch.alto.SourceMaps;
import com.sowatch.alto.json.MapWriter;
import com.sowatch.tracker.map.MapClient.ChangeOptions;
import com.sowatch.tracker.map.MapClient.Document;
import com.sowatch.tracker.map.TestCluster.Node;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Node 0 publishes. Its children are 1 and 2, and theirs are 3 to 6. */
@Timeout(60)
class CandidateRelayTest {
  private static final VersionInfo INFO = new VersionInfo(1, 7, 0, 0, 0, "");

  private final ExecutorService executor = Executors.newCachedThreadPool();
  private TestCluster cluster;
  private ReplicaClient client;
  private Node parent;
  private Node child;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 7);
    client = new ReplicaClient(cluster.nodes.getFirst().admin, cluster.nodes.getFirst());
    parent = cluster.nodes.get(1);
    child = cluster.nodes.get(3);
  }

  @AfterEach
  void stopCluster() {
    executor.shutdownNow();
    cluster.close();
  }

  @Test
  void trackerOfAnotherFoundingGetsNoVersion() throws Exception {
    cluster.table.put(TestCluster.FOUNDING_ID_KEY, "first");
    parent.pushFullMaps(5);
    assertThat(client.offersUpdate(parent.url, 0)).isTrue();

    cluster.nodes.getFirst().staleTable = Map.of(TestCluster.FOUNDING_ID_KEY, "second");

    assertThat(client.offersUpdate(parent.url, 0)).isFalse();
    assertThat(client.isReachable(parent.url)).isFalse();
  }

  @Test
  void largeVersionIsPublishedWithoutTheInnerNodesOfTheTree() throws Exception {
    cluster.nodes.get(1).stopNode();
    cluster.nodes.get(2).stopNode();
    MapPair maps = createContent().sources().computeEffectiveMaps();
    var network = new ByteArrayOutputStream();
    var costs = new ByteArrayOutputStream();
    MapWriter.writeNetworkMap(
        MapWriter.createNetworkMeta(maps.network()), maps.network().getPids(), network);
    MapWriter.writeCostMap(MapWriter.createCostMeta(maps.network(), maps.costType()), maps, costs);

    cluster
        .nodes
        .getFirst()
        .client
        .pushMaps(
            new Document(BodyPublishers.ofByteArray(network.toByteArray()), false),
            new Document(BodyPublishers.ofByteArray(costs.toByteArray()), false),
            null,
            ChangeOptions.NONE);

    cluster.assertConverges(1, 3);
  }

  @Test
  void childStagesWhatItsParentIsReceiving() throws Exception {
    relayCandidate(INFO.formatTag(), 0).get();

    assertThat(child.directory.resolve(INFO.formatTag() + ".staged")).exists();
  }

  @Test
  void childStagesNoTruncatedOrOtherCandidate() throws Exception {
    assertThatThrownBy(relayCandidate(INFO.formatTag(), 1)::get).hasMessageContaining("EOF");
    assertThatThrownBy(relayCandidate("1-8", 0)::get).hasMessageContaining("expected 1-8");

    assertThat(child.directory).isEmptyDirectory();
  }

  @Test
  void parentMustBeAnotherTracker() {
    assertThatThrownBy(() -> client.stageRelayedCandidate(child.url, "1-7", child.url))
        .hasMessageContaining("not the admin URL of another tracker");
  }

  /** Sends the parent a candidate without its last {@code missingByteCount} bytes. */
  private Future<?> relayCandidate(String tag, int missingByteCount) throws Exception {
    var file = new ByteArrayOutputStream();
    MapFile.writeVersion(INFO, null, createContent(), file);
    Pipe pipe = Pipe.open();
    InputStream body = Channels.newInputStream(pipe.source());
    Future<?> _ =
        executor.submit(() ->
            parent.admin.sendRequest(
                ReplicaClient.CANDIDATE_PATH + "?tag=" + tag,
                request -> request.PUT(BodyPublishers.ofInputStream(() -> body))));
    Future<?> result =
        executor.submit(() -> {
          client.stageRelayedCandidate(child.url, tag, parent.url);
          return null;
        });
    try (var output = Channels.newOutputStream(pipe.sink())) {
      output.write(file.toByteArray(), 0, file.size() - missingByteCount);
      // The parent's upload ends only after the child has stored a part of it.
      waitUntil(() -> result.isDone() || hasStoredBytes(child));
    }
    return result;
  }

  /** Returns maps of 2.6 MB, which is several synced blocks. */
  private static MapContent createContent() {
    var builder = MapTopology.createBuilder();
    for (int group = 0; group < 800; group++) {
      builder.addPid("p" + group);
    }
    var source = new SourceMaps(builder.setCosts((_, _) -> 3).build(1).getMaps(), "{}", "{}");
    return MapVersion.EMPTY.deriveContent(MapSources.EMPTY.withSource(MapSources.OPERATOR, source));
  }

  private static boolean hasStoredBytes(Node node) {
    return Stream.of(node.directory.toFile().listFiles()).anyMatch(file -> file.length() > 0);
  }
}
