package com.sowatch.replication.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.alipay.sofa.jraft.rpc.Connection;
import com.alipay.sofa.jraft.rpc.RpcContext;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.storage.FileService;
import com.google.protobuf.Message;
import com.sowatch.replication.ReplicationException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.commons.lang3.ArrayUtils;
import org.jspecify.annotations.Nullable;

/** Passes inbound requests to the replica that they name, if its {@link RecoveryGate} allows. */
public final class RaftRequestRouter {
  /** Bounds the threads that a stalled disk can tie up. A snapshot download holds one. */
  private static final int MAX_BLOCKING_REQUESTS = 256;

  private static final int STOP_INTERVAL_SECONDS = 1;

  private final HostContext host;
  private final Map<String, RaftReplica> replicas;
  private final Semaphore blockingPermits = new Semaphore(MAX_BLOCKING_REQUESTS);

  /** The retired nodes whose replicas were stopped in the last {@link #STOP_INTERVAL_SECONDS}. */
  private final Set<Integer> stoppedIds = ConcurrentHashMap.newKeySet();

  private RaftRequestRouter(HostContext host, Map<String, RaftReplica> replicas) {
    this.host = host;
    this.replicas = replicas;
  }

  /** Starts routing to {@code replicas}, a live and thread-safe map by group id. */
  public static void registerHandlers(HostContext host, Map<String, RaftReplica> replicas) {
    var router = new RaftRequestRouter(host, replicas);
    router.registerMethod(RaftMethod.APPEND_ENTRIES, router::handleAppendEntries);
    router.registerMethod(RaftMethod.REQUEST_VOTE, router::handleRequestVote);
    router.registerMethod(RaftMethod.TIMEOUT_NOW, router::handleTimeoutNow);
    router.registerMethod(RaftMethod.INSTALL_SNAPSHOT, router::handleInstallSnapshot);
    router.registerMethod(RaftMethod.GET_FILE, router::handleGetFile);
    host.transport().registerHandler(MemberClient.QUERY_STATE, router::handleQueryState);
    host.transport().registerHandler(MemberClient.SURVEY, router::handleSurvey);
    host.transport().registerHandler(MemberClient.SHARE_INCARNATIONS, router::handleShare);
    host.transport().registerHandler(MemberClient.STORE_INCARNATIONS, router::handleStore);
    host.transport().registerHandler(MemberClient.END_INCARNATION, router::handleEndIncarnation);
    host.transport().registerHandler(MemberClient.READ_DIGEST, router::handleReadDigest);
    host.transport().registerHandler(MemberClient.DISCARD_REPLICA, router::handleDiscardReplica);
    host.transport().registerHandler(MemberClient.FORCE_MEMBERS, router::handleForceMembers);
    host.transport().registerHandler(MemberClient.PREPARE_TO_LEAD, router::handlePrepareToLead);
    host.transport().setRetiredSenderListener(router::stopRetiredReplicas);
  }

  /** A retired quorum may have dropped this node too, and then sends it no request of a group. */
  private void stopRetiredReplicas(int nodeId) {
    if (stoppedIds.add(nodeId)) {
      CompletableFuture.delayedExecutor(STOP_INTERVAL_SECONDS, TimeUnit.SECONDS)
          .execute(() -> stoppedIds.remove(nodeId));
      replicas.values().stream()
          .filter(replica -> replica.isLeaderWithout(nodeId))
          .forEach(replica -> replica.getMembers().stopReplica(nodeId));
    }
  }

  private <T extends Message> void registerMethod(
      RaftMethod<T> method, BiFunction<Integer, T, CompletableFuture<byte[]>> handler) {
    host.transport()
        .registerHandler(
            method.name(),
            (senderId, bytes) -> handler.apply(senderId, method.parseRequest(bytes)));
  }

  /** A survey that superseded the sender meanwhile may have missed what the request changed. */
  private static CompletableFuture<byte[]> recheckSender(
      RaftReplica replica, int senderId, Message request, CompletableFuture<byte[]> response) {
    return response.thenApply(bytes -> {
      replica.getMembers().checkSender(senderId, request);
      return bytes;
    });
  }

  private CompletableFuture<byte[]> handleAppendEntries(
      int senderId, AppendEntriesRequest request) {
    RaftReplica replica = admitRequest(request.getGroupId(), senderId, request);
    replica.getGate().checkTermKnown();
    if (request.getTerm() >= replica.getTerm()) {
      replica.recordLeaderContact(senderId, request.getTerm());
    }
    AppendEntriesRequest trimmed = replica.trimAppliedPrefix(request);
    Supplier<CompletableFuture<byte[]>> handler =
        () ->
            invokeJraft(
                replica, done -> replica.getNode().handleAppendEntriesRequest(trimmed, done));
    // A new term is synced to disk under the node's lock; entries are only queued.
    boolean mayBlock = request.getTerm() > replica.getTerm() || replica.isLockHeld();
    return recheckSender(
        replica, senderId, request, mayBlock ? runBlocking(handler) : handler.get());
  }

  private CompletableFuture<byte[]> handleRequestVote(int senderId, RequestVoteRequest request) {
    RaftReplica replica = admitRequest(request.getGroupId(), senderId, request);
    return invokeJraftBlocking(
        replica,
        _ -> {
          if (!replica.getGate().isVoteAllowed(request)
              || (request.getPreVote() && !replica.allowPreVote(senderId, request))
              || replica.getLostHistoryFilter().isLostCandidate(senderId, request)) {
            return createVoteResponse(replica, false);
          }
          if (!request.getPreVote()) {
            return replica.handleVote(request);
          }
          return replica.isUnknownCandidateElectable(senderId, request)
              ? createVoteResponse(replica, true)
              : replica.getNode().handlePreVoteRequest(request);
        });
  }

  private static RequestVoteResponse createVoteResponse(RaftReplica replica, boolean isGranted) {
    return RequestVoteResponse.newBuilder()
        .setTerm(replica.getTerm())
        .setGranted(isGranted)
        .build();
  }

  private CompletableFuture<byte[]> handleTimeoutNow(int senderId, TimeoutNowRequest request) {
    RaftReplica replica = admitRequest(request.getGroupId(), senderId, request);
    replica.getGate().checkRecovered();
    replica.getBackoff().recordTransfer();
    return invokeJraftBlocking(
        replica, done -> replica.getNode().handleTimeoutNowRequest(request, done));
  }

  private CompletableFuture<byte[]> handleInstallSnapshot(
      int senderId, InstallSnapshotRequest request) {
    RaftReplica replica = admitRequest(request.getGroupId(), senderId, request);
    replica.getGate().checkTermKnown();
    InstallSnapshotRequest trimmed = replica.trimAppliedPrefix(request);
    return invokeJraftBlocking(
        replica, done -> replica.getNode().handleInstallSnapshot(trimmed, done));
  }

  private CompletableFuture<byte[]> handleGetFile(int senderId, GetFileRequest request) {
    host.snapshotUploads().recordRequest(request.getReaderId());
    return runBlocking(() ->
        invokeJraft(done -> FileService.getInstance().handleGetFile(request, done))
            .thenApply(response -> {
              host.catchUpThrottle().awaitSendTime(response.getSerializedSize());
              return response.toByteArray();
            }));
  }

  private CompletableFuture<byte[]> handleQueryState(int senderId, byte[] request) {
    RaftReplica replica = findReplica(new String(request, UTF_8), senderId);
    return runBlocking(() -> completedFuture(replica.readMemberState().encode()));
  }

  private CompletableFuture<byte[]> handleSurvey(int senderId, byte[] bytes) {
    var request = MemberClient.IncarnationRequest.decode(bytes);
    RaftReplica replica = findReplica(request.groupId(), senderId);
    IncarnationGuard incarnations = replica.getMembers().getIncarnations();
    replica.getMembers().checkIncarnation(senderId, request.incarnation());
    incarnations.supersedeOthers(senderId, request.incarnation());
    return runBlocking(() ->
        completedFuture(
            ArrayUtils.addAll(incarnations.encodeEntries(), replica.readMemberState().encode())));
  }

  private CompletableFuture<byte[]> handleShare(int senderId, byte[] bytes) {
    var request = MemberClient.ShareRequest.decode(bytes);
    findReplica(request.groupId(), senderId)
        .getMembers()
        .getIncarnations()
        .mergeEntries(request.entries());
    return completedFuture(new byte[0]);
  }

  private CompletableFuture<byte[]> handleStore(int senderId, byte[] bytes) {
    var request = MemberClient.ShareRequest.decode(bytes);
    RaftReplica replica = findReplica(request.groupId(), senderId);
    replica.getMembers().getIncarnations().mergeEntries(request.entries());
    return replica.getIncarnationWrite().thenApply(_ -> new byte[0]);
  }

  private CompletableFuture<byte[]> handleEndIncarnation(int senderId, byte[] bytes) {
    var request = MemberClient.IncarnationRequest.decode(bytes);
    findReplica(request.groupId(), senderId).endIncarnation(request.incarnation());
    return completedFuture(new byte[0]);
  }

  private CompletableFuture<byte[]> handleReadDigest(int senderId, byte[] bytes) {
    var request = MemberClient.DigestRequest.decode(bytes);
    ForkDetector forks = findReplica(request.groupId(), senderId).getForkDetector();
    return runBlocking(() -> completedFuture(forks.readDigest(request.maxIndex()).encode()));
  }

  private CompletableFuture<byte[]> handleDiscardReplica(int senderId, byte[] bytes) {
    var request = MemberClient.IncarnationRequest.decode(bytes);
    RaftReplica replica = findReplica(request.groupId(), senderId);
    return runBlocking(() -> {
      replica.discardForkedData(request.incarnation());
      return completedFuture(new byte[0]);
    });
  }

  private CompletableFuture<byte[]> handleForceMembers(int senderId, byte[] bytes) {
    MemberClient.ForceRequest request = MemberClient.ForceRequest.decode(bytes);
    RaftReplica replica = findReplica(request.groupId(), senderId);
    return runBlocking(() -> {
      replica.forceMembers(request.memberIds());
      return completedFuture(new byte[0]);
    });
  }

  private CompletableFuture<byte[]> handlePrepareToLead(int senderId, byte[] request) {
    RaftReplica replica = findReplica(new String(request, UTF_8), senderId);
    return runBlocking(() -> {
      replica.openConnections();
      return completedFuture(new byte[0]);
    });
  }

  private RaftReplica admitRequest(String groupId, int senderId, Message request) {
    RaftReplica replica = findReplica(groupId, senderId);
    replica.getMembers().checkSender(senderId, request);
    return replica;
  }

  private RaftReplica findReplica(String groupId, int senderId) {
    RaftReplica replica = replicas.get(groupId);
    if (replica == null) {
      throw new ReplicationException("group " + groupId + " is not started");
    }
    replica.checkRunning();
    if (host.transport().isRetired(senderId) && !replica.hasVoter(senderId)) {
      throw new ReplicationException("node " + senderId + " is retired");
    }
    replica.getGate().addContact(senderId);
    return replica;
  }

  private CompletableFuture<byte[]> runBlocking(Supplier<CompletableFuture<byte[]>> handler) {
    if (!blockingPermits.tryAcquire()) {
      throw new ReplicationException("too many requests are waiting for the disk");
    }
    return completedFuture(handler)
        .thenComposeAsync(Supplier::get, host.workers())
        .whenComplete((_, _) -> blockingPermits.release());
  }

  private CompletableFuture<byte[]> invokeJraftBlocking(
      RaftReplica replica, Function<RpcRequestClosure, @Nullable Message> handler) {
    return runBlocking(() -> invokeJraft(replica, handler));
  }

  private static CompletableFuture<byte[]> invokeJraft(
      RaftReplica replica, Function<RpcRequestClosure, @Nullable Message> handler) {
    return invokeJraft(handler).thenApply(replica.getMembers().getIncarnations()::encodeMessage);
  }

  /** A JRaft handler either returns its response, or returns null and completes the closure. */
  private static CompletableFuture<Message> invokeJraft(
      Function<RpcRequestClosure, @Nullable Message> handler) {
    var context = new ResponseContext(new CompletableFuture<>());
    Message response = handler.apply(new RpcRequestClosure(context));
    if (response != null) {
      context.sendResponse(response);
    }
    return context.result();
  }

  private record ResponseContext(CompletableFuture<Message> result) implements RpcContext {
    @Override
    public void sendResponse(Object response) {
      if (response instanceof ErrorResponse error) {
        // The code is dropped: JRaft would take a peer's I/O error for one of the local disk.
        result.completeExceptionally(new ReplicationException(error.getErrorMsg()));
      } else {
        result.complete((Message) response);
      }
    }

    @Override
    public Connection getConnection() {
      throw new UnsupportedOperationException("only JRaft's own request processors call this");
    }

    @Override
    public String getRemoteAddress() {
      return "a cluster node";
    }
  }
}
