package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.replication.Messenger;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LeaderReachabilityTest extends ModelCluster {
  private final Map<Integer, Messenger.Handler> handlers = new HashMap<>();

  @Test
  void leadershipMovesOnlyToReplicaThatReachesStrictlyMore() throws InterruptedException {
    assertThat(findBetterLeader(Set.of(1, 2, 3, 5), Set.of(1, 2, 3, 4, 5))).contains(3);
    assertThat(findBetterLeader(Set.of(1, 2, 3, 5), Set.of(1, 2, 3, 5))).isEmpty();
    assertThat(findBetterLeader(Set.of(1), Set.of(2, 3))).contains(3);
    assertThat(findBetterLeader(Set.of(1, 2, 3), Set.of(1, 3, 4, 5))).isEmpty();
  }

  @Test
  void followersRelayTransferOnlyToLeaderWithoutReport() {
    foundCluster(3, 1);
    ClusterView view = createView();
    Placement shard = layout.getShards().getFirst();
    assertThat(view.findRelayIds(shard)).isEmpty();

    view.reports().remove(view.findLeaderId(shard));

    assertThat(view.findRelayIds(shard)).containsExactly(1, 2);
  }

  private Optional<Integer> findBetterLeader(Set<Integer> leaderReach, Set<Integer> node3Reach)
      throws InterruptedException {
    startNode(2, leaderReach);
    startNode(3, node3Reach);
    return startNode(1, leaderReach).findBetterLeader(1, List.of(2, 3), List.of(1, 2, 3, 4, 5));
  }

  private LeaderReachability startNode(int selfId, Set<Integer> reachedIds) {
    var messenger =
        new Messenger() {
          @Override
          public void registerHandler(String name, Handler handler) {
            handlers.put(selfId, handler);
          }

          @Override
          public CompletableFuture<byte[]> sendRequest(
              int nodeId, String name, byte[] request, Duration timeout) {
            return handlers.get(nodeId).handleRequest(selfId, request);
          }
        };
    return new LeaderReachability(new NodeRpc(messenger), _ -> reachedIds);
  }
}
