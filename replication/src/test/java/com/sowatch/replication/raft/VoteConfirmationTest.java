package com.sowatch.replication.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.sowatch.replication.ClusterIdentity;
import com.sowatch.replication.HostSettings;
import com.sowatch.replication.transport.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 4 is a candidate that only its own log adds. It needs the votes of nodes 2 and 3. */
class VoteConfirmationTest {
  private final Map<Integer, Transport> transports = new ConcurrentHashMap<>();
  private final Set<Integer> refusingIds = ConcurrentHashMap.newKeySet();
  private final ExecutorService workers = Executors.newCachedThreadPool();
  private ReplicaRpcClient candidate;

  @BeforeEach
  void startNodes() throws IOException {
    for (int nodeId : List.of(2, 3, 4)) {
      var transport = new Transport(createSettings(nodeId));
      transports.put(nodeId, transport);
      transport.registerHandler(
          RaftMethod.REQUEST_VOTE.name(),
          (_, request) ->
              completedFuture(
                  RequestVoteResponse.newBuilder()
                      .setTerm(RaftMethod.REQUEST_VOTE.parseRequest(request).getTerm())
                      .setGranted(!refusingIds.contains(nodeId))
                      .build()
                      .toByteArray()));
    }
    var gate = new RecoveryGate();
    gate.markRecovered();
    var host =
        new HostContext(createSettings(4), transports.get(4), workers, workers, null, null, null);
    candidate =
        new ReplicaRpcClient(
            host,
            gate,
            null,
            new ElectionBackoff(Duration.ofSeconds(30), () -> Duration.ZERO, _ -> {}),
            null,
            new MemberClient("shard", host.transport()));
  }

  @AfterEach
  void stopNodes() {
    transports.values().forEach(Transport::close);
    workers.close();
  }

  @Test
  void forgottenVoteFormsNoQuorumWithLaterOne() throws Exception {
    assertThat(requestVote(3, 6)).isTrue();

    // Node 3 restarts from an old disk. Its survey lets it vote for node 1 in term 6.
    var state = new MemberState(5, new LogId(10, 5), true, Set.of(1, 2, 3));
    assertThat(RecoveryRule.evaluateStates(3, Map.of(1, state, 2, state, 3, state), null, false))
        .isEqualTo(new RecoveryRule.Bounds(5, state.lastLogId()));
    refusingIds.add(3);

    assertThat(requestVote(2, 6)).isFalse();
    assertThat(requestVote(2, 7)).isTrue();
  }

  @Test
  void votesCombineOnlyWhileEachVoterAnswers() throws Exception {
    assertThat(requestVote(3, 6)).isTrue();
    assertThat(requestVote(2, 6)).isTrue();
    assertThat(requestVote(3, 7)).isTrue();

    transports.get(3).close();

    assertThat(requestVote(2, 7)).isFalse();
  }

  /** Returns whether JRaft would count the vote. */
  private boolean requestVote(int nodeId, long term) throws Exception {
    RequestVoteRequest request =
        RequestVoteRequest.newBuilder()
            .setGroupId("shard")
            .setServerId(Peers.toPeer(4).toString())
            .setPeerId(Peers.toPeer(nodeId).toString())
            .setTerm(term)
            .setLastLogIndex(11)
            .setLastLogTerm(5)
            .setPreVote(false)
            .build();
    var result = new CompletableFuture<Boolean>();
    candidate.invokeAsync(
        Peers.toPeer(nodeId).getEndpoint(),
        request,
        null,
        (response, _) ->
            result.complete(response instanceof RequestVoteResponse vote && vote.getGranted()),
        30_000);
    return result.get();
  }

  private HostSettings createSettings(int nodeId) {
    return new HostSettings(
        "test",
        nodeId,
        Path.of("unused"),
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        ClusterIdentity.deriveFromSecrets(List.of(new byte[32])),
        id -> transports.get(id).getLocalAddress(),
        Duration.ofMinutes(1),
        HostSettings.DEFAULT_SNAPSHOT_THRESHOLD_BYTES);
  }
}
