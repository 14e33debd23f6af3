package com.sowatch.replication.raft;

import static org.awaitility.Awaitility.await;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.Replicator;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.util.ThreadId;
import com.sowatch.replication.Replica;
import com.sowatch.replication.internal.JraftInternals;
import com.sowatch.replication.transport.Lane;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.lang3.ThreadUtils;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.commons.lang3.reflect.MethodUtils;

/** Produces situations that the public API reaches only through a race or a full queue. */
public final class RaftReplicas {
  private RaftReplicas() {}

  /** Returns the nodes that the next survey of a recovering replica asks. */
  public static Set<?> getSurveyedIds(Replica replica) {
    return (Set<?>)
        Failable.get(() ->
            FieldUtils.readField(
                FieldUtils.readField(replica, "recovery", true), "knownMemberIds", true));
  }

  /** Makes each write of a recovered replica's term or vote take {@code delay}. */
  public static void delayVoteWrites(Replica replica, Duration delay) {
    ((RaftReplica) replica)
        .getStorage()
        .setVoteFilter(_ -> {
          ThreadUtils.sleepQuietly(delay);
          return true;
        });
  }

  /** Makes each write of a recovered replica's term or vote last until {@code end} completes. */
  public static void blockVoteWrites(Replica replica, CompletableFuture<Boolean> end) {
    ((RaftReplica) replica).getStorage().setVoteFilter(_ -> end.join());
  }

  /** Blocks the host's log thread in an append of {@code replica}, until {@code end} completes. */
  public static void blockLogThread(Replica replica, CompletableFuture<Boolean> end) {
    var isBlocked = new CompletableFuture<Boolean>();
    var closure =
        new LogManager.StableClosure() {
          @Override
          public void run(Status status) {
            isBlocked.complete(true);
            end.join();
          }
        };
    var entry = new LogEntry(EntryType.ENTRY_TYPE_NO_OP);
    entry.setId(new LogId(0, ((RaftReplica) replica).getTerm()));
    JraftInternals.getLogManager(((RaftReplica) replica).getNode())
        .appendEntries(new ArrayList<>(List.of(entry)), closure);
    isBlocked.join();
  }

  /**
   * Sends an append in a new term from {@code sender}. While {@code receiver} stores the term, a
   * survey supersedes the request's incarnation.
   */
  public static CompletableFuture<byte[]> sendAppendDuringSurvey(
      Replica sender, int senderId, Replica receiver, int receiverId) {
    var target = (RaftReplica) receiver;
    long incarnation = 1;
    target
        .getStorage()
        .setVoteFilter(_ -> {
          target.getMembers().getIncarnations().supersedeOthers(senderId, incarnation + 1);
          return true;
        });
    AppendEntriesRequest request =
        AppendEntriesRequest.newBuilder()
            .setGroupId(target.getNode().getGroupId())
            .setServerId(Peers.toPeer(senderId).toString())
            .setPeerId(Peers.toPeer(receiverId).toString())
            .setTerm(target.getTerm() + 100)
            .setPrevLogIndex(0)
            .setPrevLogTerm(0)
            .setCommittedIndex(0)
            .build();
    var host = (HostContext) Failable.get(() -> FieldUtils.readField(sender, "host", true));
    return host.transport()
        .sendRequest(
            receiverId,
            Lane.LOG,
            RaftMethod.APPEND_ENTRIES.name(),
            new IncarnationGuard(incarnation).encodeMessage(request),
            Duration.ofSeconds(30));
  }

  /** Returns whether {@code replica} has won an election, even if it has committed nothing yet. */
  public static boolean isElected(Replica replica) {
    return ((RaftReplica) replica).getNode().isLeader(false);
  }

  /** Starts a transfer without checking that the target is reachable. */
  public static void transferUnchecked(Replica leader, int nodeId) {
    GroupOperations.checkStatus(
        ((RaftReplica) leader).getNode().transferLeadershipTo(Peers.toPeer(nodeId)));
  }

  /**
   * Leaves the replicator of {@code nodeId} as a rejection that follows a snapshot offer does.
   * Returns false if {@code leader} no longer leads.
   */
  public static boolean discardSnapshotOffer(Replica leader, int nodeId, long nextIndex) {
    ThreadId lock = getReplicators(leader).getReplicator(Peers.toPeer(nodeId));
    Object replicator = lock == null ? null : lock.lock();
    if (replicator == null) {
      return false;
    }
    try {
      MethodUtils.invokeMethod(replicator, true, "setState", Replicator.State.Snapshot);
      MethodUtils.invokeMethod(replicator, true, "resetInflights");
      FieldUtils.writeField(replicator, "nextIndex", nextIndex, true);
      return true;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot change JRaft's replicator", e);
    } finally {
      lock.unlock();
    }
  }

  /** Replicates to {@code nodeId} before a change of members begins to wait for that node. */
  public static void addReplicator(Replica leader, int nodeId) {
    getReplicators(leader).addReplicator(Peers.toPeer(nodeId));
  }

  /** Starts a change of members without checking that they are reachable. */
  public static void changeMembersUnchecked(Replica leader, Set<Integer> memberIds) {
    ((RaftReplica) leader).getNode().changePeers(Peers.toConfiguration(memberIds), _ -> {});
  }

  /** Commits {@code entry} as if the proposals before it had been dropped. */
  public static void commitAfterGap(Replica leader, byte[] entry) throws InterruptedException {
    NodeImpl node = ((RaftReplica) leader).getNode();
    long index = node.getLastLogIndex() + 1;
    ByteBuffer data = ByteBuffer.allocate(Long.BYTES + entry.length).putLong(1000).put(entry);
    node.apply(new Task(data.flip(), null));
    await().atMost(Duration.ofMinutes(2)).until(() -> node.getLastAppliedLogIndex() >= index);
  }

  private static ReplicatorGroup getReplicators(Replica leader) {
    NodeImpl node = ((RaftReplica) leader).getNode();
    return (ReplicatorGroup)
        Failable.get(() -> FieldUtils.readField(node, "replicatorGroup", true));
  }
}
