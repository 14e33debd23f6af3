package com.sowatch.replication.raft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.Message;
import com.sowatch.replication.ReplicationException;
import com.sowatch.replication.transport.Lane;
import com.sowatch.replication.transport.Transport;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Sends one replica's JRaft requests through the host's transport. */
final class ReplicaRpcClient implements RpcClient {
  /** Within this distance of the commit index, a follower's next entries are still cached. */
  private static final int MAX_CACHED_LAG_ENTRIES = 16;

  private final HostContext host;
  private final RecoveryGate gate;
  private final PreVoteFilter preVotes;
  private final ElectionBackoff backoff;
  private final Snapshots snapshots;
  private final MemberClient members;
  private final VoteConfirmation votes = new VoteConfirmation();
  private final Map<Integer, FollowerTraffic> traffic = new ConcurrentHashMap<>();
  private final Map<Integer, AppendQueue> appendQueues = new ConcurrentHashMap<>();

  /** JRaft sets this while the node starts, before it sends any request. */
  private volatile @Nullable ReplicatorGroup replicators;

  private volatile long downloadOffset;

  /** {@code idleNanos}: see {@link Transport.Callback#getIdleNanos}. */
  private record Call(
      int nodeId,
      Message request,
      InvokeCallback callback,
      Duration timeout,
      LongSupplier idleNanos) {
    Call(int nodeId, Message request, InvokeCallback callback, Duration timeout) {
      this(nodeId, request, callback, timeout, () -> Long.MAX_VALUE);
    }
  }

  ReplicaRpcClient(
      HostContext host,
      RecoveryGate gate,
      PreVoteFilter preVotes,
      ElectionBackoff backoff,
      Snapshots snapshots,
      MemberClient members) {
    this.members = members;
    this.host = host;
    this.gate = gate;
    this.preVotes = preVotes;
    this.backoff = backoff;
    this.snapshots = snapshots;
  }

  @Override
  public void invokeAsync(
      Endpoint endpoint,
      Object request,
      InvokeContext context,
      InvokeCallback callback,
      long timeoutMillis)
      throws RemotingException {
    var call =
        new Call(endpoint.getPort(), (Message) request, callback, Duration.ofMillis(timeoutMillis));
    Executor workers = host.workers();
    try {
      switch (request) {
        case AppendEntriesRequest append when append.getEntriesCount() == 0 ->
            sendHeartbeat(call, append);
        case AppendEntriesRequest append -> sendEntries(call, append);
        case RequestVoteRequest vote -> {
          gate.checkRecovered();
          if (vote.getPreVote()) {
            workers.execute(() -> sendPreVote(call, vote));
          } else {
            Duration timeout = backoff.recordElection(vote.getTerm());
            sendVote(new Call(call.nodeId(), vote, callback, timeout), vote);
          }
        }
        case TimeoutNowRequest _ -> sendCall(call, RaftMethod.TIMEOUT_NOW, Lane.CONTROL, workers);
        case GetFileRequest chunk -> {
          downloadOffset = chunk.getOffset();
          sendCall(call, RaftMethod.GET_FILE, Lane.SNAPSHOT, workers);
        }
        case InstallSnapshotRequest install -> workers.execute(() -> offerSnapshot(call, install));
        default -> throw new IllegalArgumentException("unsupported " + request.getClass());
      }
    } catch (ReplicationException e) {
      throw new RemotingException(e.getMessage(), e);
    }
  }

  /** Always true: otherwise JRaft connects, and waits for a silent peer, under the node's lock. */
  @Override
  public boolean checkConnection(Endpoint endpoint) {
    return true;
  }

  @Override
  public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
    return true;
  }

  @Override
  public Object invokeSync(
      Endpoint endpoint, Object request, InvokeContext context, long timeoutMillis) {
    throw new UnsupportedOperationException("JRaft only blocks when checkConnection is false");
  }

  @Override
  public void closeConnection(Endpoint endpoint) {}

  @Override
  public void registerConnectEventListener(ReplicatorGroup replicatorGroup) {
    replicators = replicatorGroup;
  }

  @Override
  public boolean init(RpcOptions options) {
    return true;
  }

  @Override
  public void shutdown() {}

  /** See {@link com.sowatch.replication.Replica#getQuorumAgeMs}. */
  long getQuorumAgeMs(Set<Integer> voterIds) {
    long[] agesNanos =
        voterIds.stream()
            .mapToLong(id ->
                id == host.settings().nodeId() ? 0 : getTraffic(id).getAcknowledgementAgeNanos())
            .sorted()
            .toArray();
    return TimeUnit.NANOSECONDS.toMillis(
        agesNanos.length == 0 ? Long.MAX_VALUE / 2 : agesNanos[agesNanos.length / 2]);
  }

  long getDownloadOffset() {
    return downloadOffset;
  }

  private FollowerTraffic getTraffic(int nodeId) {
    return traffic.computeIfAbsent(
        nodeId,
        _ ->
            new FollowerTraffic(
                host.settings().electionTimeout(),
                host.transport().getRaftLoop(),
                System::nanoTime));
  }

  private void sendEntries(Call call, AppendEntriesRequest request) {
    FollowerTraffic follower = getTraffic(call.nodeId());
    long sendNanos = System.nanoTime();
    long term = request.getTerm();
    InvokeCallback jraftCallback = call.callback();
    var completion = new CompletableFuture<Boolean>();
    InvokeCallback callback =
        (response, failure) -> {
          completion.complete(true);
          if (isAccepted(response)) {
            follower.recordAcceptedAppend(term, sendNanos);
          }
          jraftCallback.complete(response, failure);
        };
    // The callback sends the next entries. It stays on the event loop, which saves a thread
    // wake-up for each entry, unless it may have to read them from the disk.
    boolean isLagging =
        request.getCommittedIndex() - request.getPrevLogIndex() > MAX_CACHED_LAG_ENTRIES;
    Runnable send =
        prepareCall(
            new Call(call.nodeId(), follower.limitCommitRate(request), callback, call.timeout()),
            RaftMethod.APPEND_ENTRIES,
            Lane.LOG,
            isLagging ? host.workers() : Runnable::run);
    appendQueues
        .computeIfAbsent(
            call.nodeId(), _ -> new AppendQueue(host.catchUpThrottle(), host.workers()))
        .submitAppend(
            request.getData().size(),
            isLagging,
            send,
            completion,
            failure -> callback.complete(null, failure));
  }

  /** Also sends probes, which have no entries either, but empty data. */
  private void sendHeartbeat(Call call, AppendEntriesRequest request) {
    long term = request.getTerm();
    // JRaft only restarts its timer, under the replicator's lock. No lease depends on the response.
    Runnable restartTimer =
        () ->
            call.callback()
                .complete(
                    AppendEntriesResponse.newBuilder().setTerm(term).setSuccess(true).build(),
                    null);
    if (!request.hasData()
        && getTraffic(call.nodeId())
            .trySuspendHeartbeats(term, () -> host.workers().execute(restartTimer))) {
      return;
    }
    Executor responseExecutor =
        handleResponse ->
            host.workers()
                .execute(() -> {
                  handleResponse.run();
                  ReplicatorWatchdog.resumeIfStalled(
                      Objects.requireNonNull(replicators), call.nodeId());
                });
    long sendNanos = System.nanoTime();
    InvokeCallback callback =
        (response, failure) -> {
          if (isAccepted(response)) {
            getTraffic(call.nodeId()).recordAcknowledgement(sendNanos);
          }
          call.callback().complete(response, failure);
        };
    sendCall(
        new Call(call.nodeId(), request, callback, call.timeout()),
        RaftMethod.APPEND_ENTRIES,
        Lane.CONTROL,
        responseExecutor);
  }

  private static boolean isAccepted(@Nullable Object response) {
    return response instanceof AppendEntriesResponse result && result.getSuccess();
  }

  private void sendVote(Call call, RequestVoteRequest request) {
    InvokeCallback callback =
        (response, failure) -> {
          if (!isGranted(response)) {
            call.callback().complete(response, failure);
            return;
          }
          var _ =
              votes
                  .confirmVote(request.getTerm(), call.nodeId(), id -> repeatVote(call, id))
                  .thenAcceptAsync(
                      isConfirmed -> {
                        if (isConfirmed) {
                          call.callback().complete(response, null);
                        } else {
                          call.callback()
                              .complete(null, new ReplicationException("a vote was not repeated"));
                        }
                      },
                      host.workers());
        };
    sendCall(
        new Call(call.nodeId(), request, callback, call.timeout()),
        RaftMethod.REQUEST_VOTE,
        Lane.CONTROL,
        host.workers());
  }

  private CompletableFuture<Boolean> repeatVote(Call call, int nodeId) {
    var result = new CompletableFuture<Boolean>();
    InvokeCallback callback = (response, _) -> result.complete(isGranted(response));
    try {
      sendCall(
          new Call(nodeId, call.request(), callback, call.timeout()),
          RaftMethod.REQUEST_VOTE,
          Lane.CONTROL,
          Runnable::run);
    } catch (ReplicationException _) {
      result.complete(false);
    }
    return result;
  }

  private static boolean isGranted(@Nullable Object response) {
    return response instanceof RequestVoteResponse vote && vote.getGranted();
  }

  private void sendPreVote(Call call, RequestVoteRequest request) {
    try {
      if (!preVotes.allowOutbound(request)) {
        throw new ReplicationException("the pre-vote is deferred");
      }
      sendCall(call, RaftMethod.REQUEST_VOTE, Lane.CONTROL, host.workers());
    } catch (ReplicationException e) {
      call.callback().complete(null, e);
    }
  }

  /** Verifies first, so that a leader's corrupt snapshot does not replace a follower's data. */
  private void offerSnapshot(Call call, InstallSnapshotRequest request) {
    SnapshotUploads uploads = host.snapshotUploads();
    long readerId = uploads.addUpload(request.getUri());
    InvokeCallback callback =
        (response, failure) -> {
          uploads.removeUpload(readerId);
          call.callback().complete(response, failure);
        };
    try {
      snapshots.verifyBeforeSending(request.getMeta());
      sendCall(
          new Call(
              call.nodeId(),
              request,
              callback,
              call.timeout(),
              () -> uploads.getIdleNanos(readerId)),
          RaftMethod.INSTALL_SNAPSHOT,
          Lane.SNAPSHOT,
          host.workers());
    } catch (ReplicationException e) {
      callback.complete(null, e);
    }
  }

  private void sendCall(Call call, RaftMethod<?> method, Lane lane, Executor responseExecutor) {
    prepareCall(call, method, lane, responseExecutor).run();
  }

  /** Returns the action that sends {@code call}. */
  private Runnable prepareCall(
      Call call, RaftMethod<?> method, Lane lane, Executor responseExecutor) {
    var callback =
        new Transport.Callback() {
          @Override
          public void onResponse(byte[] bytes) {
            try {
              Message response = method.parseResponse(bytes);
              members.checkSender(call.nodeId(), response);
              responseExecutor.execute(() -> call.callback().complete(response, null));
            } catch (ReplicationException e) {
              onFailure(e);
            }
          }

          @Override
          public long getIdleNanos() {
            return call.idleNanos().getAsLong();
          }

          @Override
          public void onFailure(ReplicationException failure) {
            call.callback().complete(null, failure);
          }
        };
    // Serialized before returning, because JRaft recycles the request's buffer after a timeout.
    byte[] bytes = members.getIncarnations().encodeMessage(call.request());
    return () ->
        host.transport()
            .sendRequest(call.nodeId(), lane, method.name(), bytes, call.timeout(), callback);
  }
}
