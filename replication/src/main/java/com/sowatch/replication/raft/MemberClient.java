package com.sowatch.replication.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Message;
import com.sowatch.replication.ReplicationException;
import com.sowatch.replication.transport.Lane;
import com.sowatch.replication.transport.Transport;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The requests that this module adds to Raft's, sent to the replicas of one group. Blocks. */
final class MemberClient {
  static final String QUERY_STATE = "query-state";
  static final String SURVEY = "survey";
  static final String SHARE_INCARNATIONS = "share-incarnations";
  static final String STORE_INCARNATIONS = "store-incarnations";
  static final String END_INCARNATION = "end-incarnation";
  static final String READ_DIGEST = "read-digest";
  static final String DISCARD_REPLICA = "discard-replica";
  static final String FORCE_MEMBERS = "force-members";
  static final String PREPARE_TO_LEAD = "prepare-to-lead";

  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration FORCE_TIMEOUT = Duration.ofSeconds(10);

  private final String groupId;
  private final Transport transport;
  private final IncarnationGuard incarnations;

  /** The states of the nodes that answered, and why each other one did not, by node id. */
  record Survey(Map<Integer, MemberState> states, Map<Integer, String> failures) {
    MemberState requireState(int nodeId) {
      MemberState state = states.get(nodeId);
      if (state == null) {
        throw new ReplicationException(String.valueOf(failures.get(nodeId)));
      }
      return state;
    }
  }

  /** Encoded as the group id's length (1 byte), the group id and the node ids. */
  record ForceRequest(String groupId, Set<Integer> memberIds) {
    static ForceRequest decode(byte[] bytes) {
      ByteBuffer buffer = ByteBuffer.wrap(bytes);
      return new ForceRequest(readGroupId(buffer), MemberState.readNodeIds(buffer));
    }

    byte[] encode() {
      ByteBuffer ids = ByteBuffer.allocate(memberIds.size() * Integer.BYTES);
      memberIds.forEach(ids::putInt);
      return startRequest(groupId, ids.capacity()).put(ids.flip()).array();
    }
  }

  /** Encoded as the incarnation and the group id. */
  record IncarnationRequest(long incarnation, String groupId) {
    static IncarnationRequest decode(byte[] bytes) {
      ByteBuffer buffer = ByteBuffer.wrap(bytes);
      return new IncarnationRequest(buffer.getLong(), UTF_8.decode(buffer).toString());
    }

    byte[] encode() {
      byte[] name = groupId.getBytes(UTF_8);
      return ByteBuffer.allocate(Long.BYTES + name.length).putLong(incarnation).put(name).array();
    }
  }

  /** Encoded as the group id's length (1 byte), the group id and the guard's entries. */
  record ShareRequest(String groupId, ByteBuffer entries) {
    static ShareRequest decode(byte[] bytes) {
      ByteBuffer buffer = ByteBuffer.wrap(bytes);
      return new ShareRequest(readGroupId(buffer), buffer);
    }

    byte[] encode() {
      return startRequest(groupId, entries.remaining()).put(entries).array();
    }
  }

  /** Encoded as the group id's length (1 byte), the group id and the index. */
  record DigestRequest(String groupId, long maxIndex) {
    static DigestRequest decode(byte[] bytes) {
      ByteBuffer buffer = ByteBuffer.wrap(bytes);
      return new DigestRequest(readGroupId(buffer), buffer.getLong());
    }

    byte[] encode() {
      return startRequest(groupId, Long.BYTES).putLong(maxIndex).array();
    }
  }

  MemberClient(String groupId, Transport transport) {
    this.groupId = groupId;
    this.transport = transport;
    incarnations = new IncarnationGuard(transport.createIncarnation());
  }

  IncarnationGuard getIncarnations() {
    return incarnations;
  }

  boolean ownsNodeId() {
    return transport.ownsNodeId();
  }

  /** Throws {@link ReplicationException} if the sender of {@code message} is superseded. */
  void checkSender(int nodeId, Message message) {
    IncarnationGuard.findIncarnation(message).ifPresent(each -> checkIncarnation(nodeId, each));
  }

  void checkIncarnation(int nodeId, long incarnation) {
    if (!incarnations.admitIncarnation(nodeId, incarnation)) {
      // If the node's address leads to that replica again, it must restart to take part.
      endIncarnation(nodeId, incarnation);
      throw new ReplicationException("another replica has since started as node " + nodeId);
    }
  }

  /** Makes the running replica of {@code nodeId} restart without its watermark. Does not block. */
  void stopReplica(int nodeId) {
    byte[] request = new DigestRequest(groupId, 0).encode();
    var _ =
        transport
            .sendRequest(nodeId, Lane.CONTROL, READ_DIGEST, request, QUERY_TIMEOUT)
            .thenAccept(bytes -> endIncarnation(nodeId, LogDigest.decode(bytes).incarnation()));
  }

  private void endIncarnation(int nodeId, long incarnation) {
    byte[] request = new IncarnationRequest(incarnation, groupId).encode();
    var _ = transport.sendRequest(nodeId, Lane.CONTROL, END_INCARNATION, request, QUERY_TIMEOUT);
  }

  /** Queries all of {@code nodeIds} at once. They may include this node. */
  Survey queryStates(Set<Integer> nodeIds) {
    return collectStates(nodeIds, this::queryState);
  }

  /** Like {@link #queryStates}. Each node that answers refuses this one's earlier incarnations. */
  Survey surveyNodes(Set<Integer> nodeIds) {
    byte[] request = new IncarnationRequest(incarnations.getOwnIncarnation(), groupId).encode();
    return collectStates(
        nodeIds,
        nodeId ->
            transport
                .sendRequest(nodeId, Lane.CONTROL, SURVEY, request, QUERY_TIMEOUT)
                .thenApply(bytes -> {
                  ByteBuffer buffer = ByteBuffer.wrap(bytes);
                  incarnations.mergeEntries(buffer);
                  return MemberState.decode(buffer);
                }));
  }

  /**
   * Sends the known incarnations to each of {@code nodeIds}, and returns the failures. A node that
   * was not a voter has missed the surveys of that time.
   */
  List<String> shareIncarnations(Set<Integer> nodeIds) {
    byte[] request =
        new ShareRequest(groupId, ByteBuffer.wrap(incarnations.encodeEntries())).encode();
    List<CompletableFuture<String>> failures =
        nodeIds.stream()
            .map(nodeId ->
                transport
                    .sendRequest(nodeId, Lane.CONTROL, SHARE_INCARNATIONS, request, QUERY_TIMEOUT)
                    .thenApply(_ -> "")
                    .exceptionally(Transport::describeFailure))
            .toList();
    return failures.stream()
        .map(CompletableFuture::join)
        .filter(failure -> !failure.isEmpty())
        // Release dc6fd203 has no such request, and must be able to vote during its upgrade.
        .filter(failure -> !failure.endsWith(Transport.NO_HANDLER_PREFIX + SHARE_INCARNATIONS))
        .toList();
  }

  /**
   * Returns whether {@code nodeIds} refuse this node's earlier incarnations even after a power
   * loss. One durable copy suffices, since a restarted member surveys all others. See
   * model/incarnations.pml.
   */
  boolean persistIncarnations(Set<Integer> nodeIds) {
    byte[] request =
        new ShareRequest(groupId, ByteBuffer.wrap(incarnations.encodeEntries())).encode();
    var isStored = new CompletableFuture<Boolean>();
    var _ =
        CompletableFuture.allOf(
                nodeIds.stream()
                    .map(nodeId ->
                        transport
                            .sendRequest(
                                nodeId, Lane.CONTROL, STORE_INCARNATIONS, request, QUERY_TIMEOUT)
                            // Earlier releases have no such request, and store in the background.
                            .handle((_, failure) ->
                                failure == null
                                    || Transport.describeFailure(failure)
                                        .endsWith(Transport.NO_HANDLER_PREFIX + STORE_INCARNATIONS))
                            .thenApply(isAccepted -> isAccepted && isStored.complete(true)))
                    .toArray(CompletableFuture[]::new))
            .thenRun(() -> isStored.complete(nodeIds.isEmpty()));
    return isStored.join() && shareIncarnations(nodeIds).isEmpty();
  }

  /** Returns null if {@code nodeId} runs release dc6fd203, which has no such request. */
  @Nullable LogDigest fetchDigest(int nodeId, long maxIndex) {
    byte[] request = new DigestRequest(groupId, maxIndex).encode();
    try {
      return LogDigest.decode(
          transport.sendRequest(nodeId, Lane.CONTROL, READ_DIGEST, request, QUERY_TIMEOUT).join());
    } catch (CompletionException e) {
      String failure = Transport.describeFailure(e);
      if (failure.endsWith(Transport.NO_HANDLER_PREFIX + READ_DIGEST)) {
        return null;
      }
      throw new ReplicationException(failure, e);
    }
  }

  /** Does not wait for the outcome: the next check of that replica would repeat the request. */
  void discardReplica(int nodeId, long incarnation) {
    byte[] request = new IncarnationRequest(incarnation, groupId).encode();
    var _ = transport.sendRequest(nodeId, Lane.CONTROL, DISCARD_REPLICA, request, QUERY_TIMEOUT);
  }

  private CompletableFuture<MemberState> queryState(int nodeId) {
    return transport
        .sendRequest(nodeId, Lane.CONTROL, QUERY_STATE, groupId.getBytes(UTF_8), QUERY_TIMEOUT)
        .thenApply(bytes -> MemberState.decode(ByteBuffer.wrap(bytes)));
  }

  private static Survey collectStates(
      Set<Integer> nodeIds, IntFunction<CompletableFuture<MemberState>> query) {
    Map<Integer, CompletableFuture<MemberState>> responses = new TreeMap<>();
    nodeIds.forEach(nodeId -> responses.put(nodeId, query.apply(nodeId)));
    var survey = new Survey(new TreeMap<>(), new TreeMap<>());
    responses.forEach((nodeId, response) -> {
      try {
        survey.states().put(nodeId, response.join());
      } catch (CompletionException e) {
        survey.failures().put(nodeId, Transport.describeFailure(e));
      }
    });
    return survey;
  }

  /**
   * Opens the connections that a leader needs, whose TLS handshakes would delay its first commit.
   */
  void openConnections(Set<Integer> nodeIds) {
    byte[] request = groupId.getBytes(UTF_8);
    for (int nodeId : nodeIds) {
      for (Lane lane : List.of(Lane.CONTROL, Lane.LOG)) {
        var _ = transport.sendRequest(nodeId, lane, QUERY_STATE, request, QUERY_TIMEOUT);
      }
    }
  }

  /** Ignores a failure, which only makes the start of the term slower. */
  void prepareToLead(int nodeId) {
    transport
        .sendRequest(nodeId, Lane.CONTROL, PREPARE_TO_LEAD, groupId.getBytes(UTF_8), QUERY_TIMEOUT)
        .handle((_, _) -> true)
        .join();
  }

  void forceMembers(int nodeId, Set<Integer> memberIds) {
    byte[] request = new ForceRequest(groupId, memberIds).encode();
    transport.sendRequest(nodeId, Lane.CONTROL, FORCE_MEMBERS, request, FORCE_TIMEOUT).join();
  }

  private static ByteBuffer startRequest(String groupId, int bodyBytes) {
    byte[] name = groupId.getBytes(UTF_8);
    return ByteBuffer.allocate(1 + name.length + bodyBytes).put((byte) name.length).put(name);
  }

  private static String readGroupId(ByteBuffer buffer) {
    byte[] name = new byte[buffer.get()];
    buffer.get(name);
    return new String(name, UTF_8);
  }
}
