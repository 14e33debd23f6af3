package com.sowatch.replication.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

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

/** The requests that this module adds to Raft's, sent to the replicas of one group. Blocks. */
final class MemberClient {
  static final String QUERY_STATE = "query-state";
  static final String FORCE_MEMBERS = "force-members";
  static final String PREPARE_TO_LEAD = "prepare-to-lead";

  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration FORCE_TIMEOUT = Duration.ofSeconds(10);

  private final String groupId;
  private final Transport transport;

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
      byte[] name = new byte[buffer.get()];
      buffer.get(name);
      return new ForceRequest(new String(name, UTF_8), MemberState.readNodeIds(buffer));
    }

    byte[] encode() {
      byte[] name = groupId.getBytes(UTF_8);
      ByteBuffer buffer = ByteBuffer.allocate(1 + name.length + memberIds.size() * Integer.BYTES);
      buffer.put((byte) name.length).put(name);
      memberIds.forEach(buffer::putInt);
      return buffer.array();
    }
  }

  MemberClient(String groupId, Transport transport) {
    this.groupId = groupId;
    this.transport = transport;
  }

  /** Queries all of {@code nodeIds} at once. They may include this node. */
  Survey queryStates(Set<Integer> nodeIds) {
    byte[] request = groupId.getBytes(UTF_8);
    Map<Integer, CompletableFuture<byte[]>> responses = new TreeMap<>();
    for (int nodeId : nodeIds) {
      responses.put(
          nodeId, transport.sendRequest(nodeId, Lane.CONTROL, QUERY_STATE, request, QUERY_TIMEOUT));
    }
    var survey = new Survey(new TreeMap<>(), new TreeMap<>());
    responses.forEach((nodeId, response) -> {
      try {
        survey.states().put(nodeId, MemberState.decode(response.join()));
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
}
