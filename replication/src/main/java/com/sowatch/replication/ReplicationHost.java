package com.sowatch.replication;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;

/** Hosts one node's replicas of many Raft groups. Methods may be called from any thread. */
@SuppressWarnings("DoNotCallSuggester")
public final class ReplicationHost implements AutoCloseable {
  private ReplicationHost() {}

  /** Locks the data directory and starts listening. No group runs until it is started. */
  public static ReplicationHost start(HostSettings settings) throws IOException {
    throw new UnsupportedOperationException("not implemented yet");
  }

  public InetSocketAddress getLocalAddress() {
    throw new UnsupportedOperationException("not implemented yet");
  }

  public Messenger getMessenger() {
    throw new UnsupportedOperationException("not implemented yet");
  }

  /**
   * Starts this node's replica of a group, with the same call at first start and at every restart.
   * Blocks while the local snapshot is restored, but does not wait for other nodes.
   *
   * @param groupId 1 to 64 letters, digits, '-' or '_', starting with a letter
   * @param initialMemberIds the members with which the group was or is to be <em>created</em>, not
   *     its current ones. The group is created once all of them run it and none has data. Pass an
   *     empty set on a node that joins through {@link Replica#changeMembers}.
   * @param stateMachine in its initial state
   */
  public Replica startGroup(
      String groupId, Set<Integer> initialMemberIds, StateMachine stateMachine) {
    throw new UnsupportedOperationException("not implemented yet");
  }

  /** Stops a replica and deletes its data. Remove this node from the members first. */
  public void removeGroup(String groupId) throws IOException {
    throw new UnsupportedOperationException("not implemented yet");
  }

  /** Returns the status of every started replica, ordered by group id. */
  public List<ReplicaStatus> getStatuses() {
    throw new UnsupportedOperationException("not implemented yet");
  }

  /** Stops every replica and keeps its data. */
  @Override
  public void close() {}
}
