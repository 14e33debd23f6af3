package com.sowatch.tracker.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.http.HttpError;
import com.sowatch.protocol.Endpoint;
import com.sowatch.replication.Messenger;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Interleavings of two foundings. No seed fetches a table, as if the links failed each time. */
class SeedsTest {
  private static final Set<Integer> SEED_IDS = Set.of(1, 2, 3);

  @TempDir Path directory;
  private final Map<Integer, Node> nodes = new ConcurrentHashMap<>();

  private final class Node implements Messenger {
    final Map<String, Handler> handlers = new ConcurrentHashMap<>();
    final NodeRpc rpc = new NodeRpc(this);

    /** Runs once the last seed has accepted this node's reservation. */
    final AtomicReference<Callable<?>> pause = new AtomicReference<>();

    final ControlStore store;
    final Seeds seeds;

    Node(int nodeId) throws IOException {
      Endpoint address = Endpoint.parse("127.0.0.1:" + nodeId);
      var self =
          new TrackerNode(
              nodeId,
              TrackerNode.State.ACTIVE,
              null,
              address,
              List.of(address),
              null,
              URI.create("http://" + address));
      Path file = directory.resolve(nodeId + ".gz");
      var settings = new ControlSettings(self, SEED_IDS, file, 1, Duration.ZERO, Duration.ZERO);
      store = new ControlStore(file, rpc, List::of);
      seeds = new Seeds(settings, store, rpc, () -> hasTable() ? "has a table" : null);
    }

    boolean hasTable() {
      return store.getCopy().getRevision() > 0;
    }

    void foundCluster(List<Seeds.State> states) throws IOException, InterruptedException {
      List<TrackerNode> founders = states.stream().map(Seeds.State::node).toList();
      seeds.commitTable(
          states, FirstTable.createEmpty(Layout.foundCluster(founders, 1), "request"));
    }

    @Override
    public void registerHandler(String name, Handler handler) {
      handlers.put(name, handler);
    }

    @Override
    public CompletableFuture<byte[]> sendRequest(
        int nodeId, String name, byte[] request, Duration timeout) {
      CompletableFuture<byte[]> response =
          nodes.get(nodeId).handlers.get(name).handleRequest(0, request);
      Callable<?> action =
          nodeId == 3 && name.equals("seed.reserve") ? pause.getAndSet(null) : null;
      if (action != null) {
        response.join();
        try {
          action.call();
        } catch (Exception e) {
          throw new AssertionError(e);
        }
      }
      return response;
    }
  }

  @BeforeEach
  void startSeeds() throws IOException {
    for (int nodeId : SEED_IDS) {
      nodes.put(nodeId, new Node(nodeId));
    }
  }

  @AfterEach
  void stopSeeds() {
    nodes.values().forEach(node -> node.rpc.close());
  }

  @Test
  void reservationOfAnEarlierReleaseExcludesNoTable() throws Exception {
    String nonce = nodes.get(2).seeds.collectStates().get(1).nonce();
    String request = "{\"expected_nonce\": \"%s\", \"new_nonce\": \"random\"}".formatted(nonce);

    assertThat(
            nodes
                .get(1)
                .sendRequest(2, "seed.reserve", request.getBytes(UTF_8), Duration.ZERO)
                .get())
        .asString(UTF_8)
        .isEqualTo("true");
    assertThat(nodes.get(2).store.getReservation().allowsFounding("founding")).isTrue();
  }

  @Test
  void reservationEndsOnceItsFounderHasAbandonedIt() throws Exception {
    List<Seeds.State> states = nodes.get(1).seeds.collectStates();
    nodes.put(3, new Node(3)).rpc.close();
    assertRefused(1, states);
    assertThat(nodes.get(2).store.getReservation().allowsFounding("other")).isFalse();

    nodes.get(2).seeds.releaseReservations();

    nodes.put(2, new Node(2)).rpc.close();
    assertThat(nodes.get(2).store.getReservation().allowsFounding("other")).isTrue();
  }

  @Test
  void onlyOneOfTwoFoundingsFromTheSameStatesCommits() throws Exception {
    List<Seeds.State> states = nodes.get(1).seeds.collectStates();
    nodes.get(3).pause.set(() -> assertRefused(1, states));

    nodes.get(3).foundCluster(states);

    assertThat(listFounderIds()).containsExactly(3);
  }

  @Test
  void laterFoundingCancelsOneThatHasReservedEverySeed() throws Exception {
    nodes
        .get(1)
        .pause
        .set(() -> {
          nodes.get(2).foundCluster(nodes.get(2).seeds.collectStates());
          return true;
        });

    assertRefused(1, nodes.get(1).seeds.collectStates());

    assertThat(listFounderIds()).containsExactly(2);
  }

  @Test
  void restartOfASeedCancelsAFoundingAndARepetitionSucceeds() throws Exception {
    List<Seeds.State> states = nodes.get(1).seeds.collectStates();
    nodes.put(3, new Node(3)).rpc.close();

    assertRefused(1, states);
    assertThat(listFounderIds()).isEmpty();
    nodes.get(2).foundCluster(nodes.get(2).seeds.collectStates());

    nodes.put(2, new Node(2)).rpc.close();
    assertThat(listFounderIds()).containsExactly(2);
    assertThat(nodes.get(1).seeds.collectStates()).anyMatch(state -> state.data() != null);
  }

  @Test
  void reservedSeedTakesNoLeftoverTable() throws Exception {
    assertLeftoverTableIsRefused(false);
  }

  @Test
  void restartedSeedTakesNoLeftoverTable() throws Exception {
    assertLeftoverTableIsRefused(true);
  }

  private void assertLeftoverTableIsRefused(boolean restartsSeed) throws Exception {
    var leftover = new Node(4);
    nodes.put(4, leftover);
    List<Seeds.State> states = nodes.get(1).seeds.collectStates();
    Layout layout = Layout.foundCluster(states.stream().map(Seeds.State::node).toList(), 1);
    leftover.store.createCopy(FirstTable.createEmpty(layout, "earlier"));
    nodes.get(1).foundCluster(states);

    if (restartsSeed) {
      nodes.put(2, new Node(2)).rpc.close();
    }
    assertThatThrownBy(nodes.get(2).seeds::releaseReservations).hasMessageContaining("nodes [1]");
    nodes.get(2).store.fetchChanges(4, false);
    nodes.get(2).store.fetchChanges(1, false);

    assertThat(nodes.get(2).store.getServer().findFoundingId())
        .isEqualTo(nodes.get(1).store.getServer().findFoundingId());
  }

  private boolean assertRefused(int nodeId, List<Seeds.State> states) {
    assertThatThrownBy(() -> nodes.get(nodeId).foundCluster(states))
        .isInstanceOfSatisfying(HttpError.class, error -> assertThat(error.isRetryable()).isTrue());
    return true;
  }

  private List<Integer> listFounderIds() {
    return SEED_IDS.stream().filter(nodeId -> nodes.get(nodeId).hasTable()).toList();
  }
}
